package admin

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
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

func TestDrainRequestAfterDepartureSucceedsOnlyIfNodeWasDecommissioned(t *testing.T) {
	for _, isDecommissioned := range []bool{false, true} {
		cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Settings: testcluster.LongLease, Configure: func(config *roamkv.Config) { config.DrainPeriod = time.Millisecond }})
		listening, _ := startServerWithSmallBudget(t, cluster)
		config := Config{Drain: cluster.Node(0).Drain, Logger: slog.New(slog.DiscardHandler)}
		server := &Server{config: config, node: listening.node, monitor: listening.monitor, controller: listening.controller}
		if isDecommissioned {
			cluster.Internal(0).Decommission()
		}
		require.NoError(t, cluster.Node(0).Drain(t.Context()))

		_, err := server.drainNode(httptest.NewRequest(http.MethodPost, "/v1/drain?force=true", nil))

		if isDecommissioned {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "may expect it back")
		}
		require.ErrorContains(t, server.checkDrain("", false), "already draining")
		cluster.StopAll()
	}
}
