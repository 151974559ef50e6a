package admin_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// startClusterWithDrainDelay returns a healthy cluster whose drains never get beyond their delay.
func startClusterWithDrainDelay(t *testing.T, nodeCount int, settings roamkv.ClusterSettings) *servedCluster {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{Nodes: nodeCount, Settings: settings, Configure: func(config *roamkv.Config) { config.DrainDelay = time.Hour }})
	c.waitForState(0, admin.StateHealthy)
	return c
}

func (c *servedCluster) beginDrainDelay(index int) {
	go c.Node(index).Drain(context.Background()) //nolint:errcheck // It fails when the test closes the node.
	require.Eventually(c.t, c.Internal(index).IsDraining, testcluster.Timeout, testcluster.PollInterval)
}

// requireUnsafeToStop fails at any approval. It asks again only after a refusal that lacks expectedReason.
func (c *servedCluster) requireUnsafeToStop(observer, stopped int, expectedReason string) {
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(testcluster.PollInterval) {
		safety, err := c.getClient(observer).CheckSafeToRestart(c.t.Context(), []string{c.Config(stopped).Name})
		require.NoError(c.t, err)
		require.False(c.t, safety.IsSafe)
		if strings.Contains(safety.Reason, expectedReason) {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "the reason %q lacks %q", safety.Reason, expectedReason)
	}
}

// requireDrainRefused limits the wait, because an accepted drain may never end.
func (c *servedCluster) requireDrainRefused(index int, isForced bool) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.Timeout)
	defer cancel()
	_, err := c.getClient(index).DrainNode(ctx, "", isForced)
	require.False(c.t, c.Internal(index).IsDraining())
	require.Error(c.t, err)
}

func TestNodeInDrainDelayCountsAsLeaving(t *testing.T) {
	// A node without a lease accepts a forced drain if the other nodes' reports are late.
	c := startClusterWithDrainDelay(t, 4, roamkv.ClusterSettings{LeaseDuration: 30 * time.Second})
	c.beginDrainDelay(3)

	// Only the report of the node shows its delay, and an overview omits a late one.
	overview := c.waitForOverview(0, func(t *assert.CollectT, overview admin.Overview) {
		member := overview.Status.FindMember(c.Config(3).Name)
		require.NotNil(t, member)
		require.NotNil(t, member.Report)
	})
	require.True(t, overview.Status.FindMember(c.Config(3).Name).IsDraining)
	require.NotEqual(t, admin.StateHealthy, overview.Status.State)
	status, err := c.getClient(3).GetStatus(t.Context())
	require.NoError(t, err)
	require.NotEqual(t, admin.StateHealthy, status.State)
	c.requireDrainRefused(2, false)
	c.beginDrainDelay(2)
	c.requireDrainRefused(1, true)
}

// Of four nodes, a second may really be safe to stop, once a demotion has taken its roles.
func TestStopIsUnsafeBesideNodeInDrainDelay(t *testing.T) {
	c := startClusterWithDrainDelay(t, 3, roamkv.ClusterSettings{})
	c.beginDrainDelay(2)
	c.requireUnsafeToStop(0, 1, "already leaving: node-2")
}

func TestConcurrentDrainsKeepThreeNodes(t *testing.T) {
	c := startClusterWithDrainDelay(t, 4, roamkv.ClusterSettings{})
	ctx, cancel := context.WithCancel(t.Context())
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	results := make(chan error, 2)
	for _, client := range []*admin.Client{c.getClient(2), c.getClient(3)} {
		requests.Go(func() {
			_, err := client.DrainNode(ctx, "", false)
			results <- err
		})
	}
	isBothDraining := func() bool { return c.Internal(2).IsDraining() && c.Internal(3).IsDraining() }
	require.Eventually(t, func() bool { return len(results) > 0 || isBothDraining() }, testcluster.Timeout, testcluster.PollInterval)
	require.False(t, isBothDraining())
}

// startClusterWithLongLease returns a healthy cluster, and the indexes of its nodes, the leader first.
func startClusterWithLongLease(t *testing.T, nodeCount int, leaseDuration time.Duration) (c *servedCluster, indexes []int) {
	t.Parallel()
	c = startServedCluster(t, testcluster.Options{Nodes: nodeCount})
	require.NoError(t, c.Node(0).UpdateClusterSettings(t.Context(), roamkv.ClusterSettings{LeaseDuration: leaseDuration}))
	leader := c.waitForState(0, admin.StateHealthy).Status.Leader
	for index := range nodeCount {
		if c.Config(index).Name == leader {
			indexes = slices.Insert(indexes, 0, index)
		} else {
			indexes = append(indexes, index)
		}
	}
	return c, indexes
}

func TestGuardsCountSilentMemberWithLongLease(t *testing.T) {
	c, indexes := startClusterWithLongLease(t, 4, 30*time.Second)
	c.Isolate(indexes[1])

	c.requireDrainRefused(indexes[2], false)
}

func TestStopIsUnsafeBesideSilentMemberWithLongLease(t *testing.T) {
	c, indexes := startClusterWithLongLease(t, 3, 30*time.Second)
	c.Isolate(indexes[1])
	c.requireUnsafeToStop(indexes[0], indexes[2], "not answering: "+c.Config(indexes[1]).Name)
}
