package conn

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// An immediate reply may precede the end of the owner's step, which then starts the write itself.
func TestTakeoverWithoutLossEventDisarmsThatOfPredecessor(t *testing.T) {
	t.Run("immediate reply", func(t *testing.T) { checkTakeoverDisarmsEvent(t, "ROAM.ACQUIRE key") })
	t.Run("delayed reply", func(t *testing.T) { checkTakeoverDisarmsEvent(t, "ROAM.DEPARTURES 0 500", "ROAM.ACQUIRE key") })
}

func checkTakeoverDisarmsEvent(t *testing.T, commands ...string) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	holder, successor := resptest.ConnectClient(t, startServer(t, cluster, 0, Config{})), resptest.ConnectClient(t, startServer(t, cluster, 1, Config{}))
	holder.CallForString("ROAM.ACQUIRE key ONLOSS will")
	countCommits := func() uint64 { return cluster.Internal(1).Stats().Ownership.Commits }
	previousCount := countCommits()

	successor.SendCommands(commands...)
	var reply any
	for range commands {
		reply = successor.ReceiveReply()
	}
	require.IsType(t, "token", reply)

	require.Eventually(t, func() bool { return countCommits() == previousCount+2 }, testcluster.Timeout, testcluster.PollInterval)
}

func TestUnsentAcquireWithAutoReleaseKeepsEventOfHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	abandoned, holder := resptest.ConnectClient(t, startServer(t, cluster, 0, Config{})), resptest.ConnectClient(t, startServer(t, cluster, 1, Config{}))
	abandoned.RequireReply("SET large "+strings.Repeat("v", 1_000_000), resptest.OKReply)
	abandoned.CallCommand("STRLEN large")
	token := holder.CallForString("ROAM.ACQUIRE key GRACE 100 ONLOSS will")
	abandoned.SendCommands("GET large", "ROAM.ACQUIRE key AUTORELEASE", "HSET key field value")
	require.Eventually(t, func() bool { return holder.CallCommand("HGET key field") == "value" }, testcluster.Timeout, testcluster.PollInterval)

	require.NoError(t, abandoned.Close())

	require.Equal(t, []any{[]any{"key", token, "lost", "will"}}, holder.CallCommand("ROAM.EVENTS 0"))
}
