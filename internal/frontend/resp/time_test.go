package resp

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// requireTrueTime checks the commands that return or take a time. The key "session"
// was set to last 30 minutes.
func requireTrueTime(t *testing.T, client *testClient) {
	const toleranceSeconds = 300
	seconds, err := strconv.ParseInt(client.callCommand("TIME").([]any)[0].(string), 10, 64)
	require.NoError(t, err)
	require.InDelta(t, time.Now().Unix(), seconds, toleranceSeconds)
	client.requireReply("KEYS session", []any{"session"})
	// The first read moves the record, and the second is local.
	for range 2 {
		require.InDelta(t, 1800, client.callCommand("TTL session"), toleranceSeconds)
	}
	client.requireReply("SET absolute value EXAT "+strconv.FormatInt(time.Now().Unix()+1000, 10), okReply)
	require.InDelta(t, 1000, client.callCommand("TTL absolute"), toleranceSeconds)
}

func TestCommandsIgnoreWrongWallClock(t *testing.T) {
	t.Parallel()
	cluster, servers := startThreeNodes(t)
	connectClient(t, servers[0]).requireReply("SET session value EX 1800", okReply)
	cluster.Internal(1).SetWallClockOffset(time.Hour)
	requireTrueTime(t, connectClient(t, servers[1]))
	cluster.Internal(2).SetWallClockOffset(-time.Hour)
	requireTrueTime(t, connectClient(t, servers[2]))

	// T6: all nodes restart, and the first has the wrong clock.
	cluster.RestartAllWithClockOffsets(5*time.Hour, 0, 0)
	requireTrueTime(t, connectClient(t, startServer(t, cluster, 0, Config{})))
}

func TestAbsoluteExpiryIsRefusedWhileClusterTimeIsAhead(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.RestartWithClusterTimeAhead(time.Hour)
	client := connectClient(t, startServer(t, cluster, 0, Config{}))
	setAbsolute := "ROAM.ONCE id SET key value EXAT " + strconv.FormatInt(time.Now().Unix()+1000, 10)
	client.requireError(setAbsolute, "TRYAGAIN")
	client.requireReply("SET relative value EX 1000", okReply)

	require.NoError(t, cluster.Internal(0).StepClusterTime(t.Context(), cluster.Internal(0).GetTimeStatus().MedianOffset))
	client.requireReply(setAbsolute, okReply)
	client.requireReply("GET key", "value")
}
