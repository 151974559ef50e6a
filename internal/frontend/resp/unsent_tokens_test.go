package resp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestTakeoverWithoutLossEventDisarmsThatOfPredecessor(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	holder, successor := connectClient(t, startServer(t, cluster, 0, Config{})), connectClient(t, startServer(t, cluster, 1, Config{}))
	holder.callForString("ROAM.ACQUIRE key ONLOSS will")
	countCommits := func() uint64 { return cluster.Internal(1).Stats().Ownership.Commits }
	previousCount := countCommits()

	successor.callForString("ROAM.ACQUIRE key")

	require.Eventually(t, func() bool { return countCommits() == previousCount+2 }, testcluster.Timeout, testcluster.PollInterval)
}
