package admin

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// nodeWithoutLease imitates a node whose renewal is late.
type nodeWithoutLease struct{ observedNode }

func (nodeWithoutLease) HasLease() bool { return false }

func TestForcedDrainWithoutLeaseCountsNodesInDrainDelay(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Configure: func(config *roamkv.Config) { config.DrainDelay = time.Hour }})
	listening, _ := startServerWithSmallBudget(t, cluster)
	server := &Server{config: Config{Drain: cluster.Node(0).Drain}, node: nodeWithoutLease{listening.node}, monitor: listening.monitor}
	for _, index := range []int{3, 2} {
		require.NoError(t, server.checkDrain("", true))
		go cluster.Node(index).Drain(context.Background()) //nolint:errcheck // It fails when the test closes the node.
		require.Eventually(t, cluster.Internal(index).IsDraining, testcluster.Timeout, testcluster.PollInterval)
	}

	// A report that misses its timeout is no evidence of a drain.
	var err error
	require.Eventually(t, func() bool {
		err = server.checkDrain("", true)
		return err != nil
	}, testcluster.Timeout, testcluster.PollInterval)

	require.ErrorContains(t, err, "too few other nodes remain")
	require.ErrorContains(t, err, "already leaving")
}
