package command

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// requireTrueTime checks the commands that return or take a time. The key "session"
// was set to last 30 minutes.
func requireTrueTime(t *testing.T, client *resptest.Client) {
	const toleranceSeconds = 300
	seconds, err := strconv.ParseInt(client.CallCommand("TIME").([]any)[0].(string), 10, 64)
	require.NoError(t, err)
	require.InDelta(t, time.Now().Unix(), seconds, toleranceSeconds)
	client.RequireReply("KEYS session", []any{"session"})
	// The first read moves the record, and the second is local.
	for range 2 {
		require.InDelta(t, 1800, client.CallCommand("TTL session"), toleranceSeconds)
	}
	client.RequireReply("SET absolute value EXAT "+strconv.FormatInt(time.Now().Unix()+1000, 10), resptest.OKReply)
	require.InDelta(t, 1000, client.CallCommand("TTL absolute"), toleranceSeconds)
}

func TestCommandsIgnoreWrongWallClock(t *testing.T) {
	t.Parallel()
	cluster, servers := startThreeNodes(t)
	resptest.ConnectClient(t, servers[0]).RequireReply("SET session value EX 1800", resptest.OKReply)
	cluster.Internal(1).SetWallClockOffset(time.Hour)
	requireTrueTime(t, resptest.ConnectClient(t, servers[1]))
	cluster.Internal(2).SetWallClockOffset(-time.Hour)
	requireTrueTime(t, resptest.ConnectClient(t, servers[2]))

	// T6: all nodes restart, and the first has the wrong clock.
	cluster.RestartAllWithClockOffsets(5*time.Hour, 0, 0)
	requireTrueTime(t, resptest.ConnectClient(t, startServer(t, cluster, 0, conn.Config{})))
}

func TestAbsoluteExpiryIsRefusedWhileClusterTimeIsAhead(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.RestartWithClusterTimeAhead(time.Hour)
	client := resptest.ConnectClient(t, startServer(t, cluster, 0, conn.Config{}))
	setAbsolute := "ROAM.ONCE id SET key value EXAT " + strconv.FormatInt(time.Now().Unix()+1000, 10)
	client.RequireError(setAbsolute, "TRYAGAIN")
	client.RequireReply("SET relative value EX 1000", resptest.OKReply)

	require.NoError(t, cluster.Internal(0).StepClusterTime(t.Context(), cluster.Internal(0).GetTimeStatus().MedianOffset))
	client.RequireReply(setAbsolute, resptest.OKReply)
	client.RequireReply("GET key", "value")
}
