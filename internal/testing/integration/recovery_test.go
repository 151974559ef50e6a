package integration

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

const sessionCount = 64

// createSessions spreads sessions over the nodes. Each one's value is its key.
func createSessions(t *testing.T, cluster *testcluster.Cluster) []*roamkv.Handle {
	t.Helper()
	handles := make([]*roamkv.Handle, sessionCount)
	for index := range handles {
		key := fmt.Sprint("device:", index)
		handles[index] = acquireHandle(t, cluster.Node(index%cluster.Len()), key)
		require.NoError(t, handles[index].Set(t.Context(), key))
	}
	return handles
}

// resumeSessions takes every session over on node, and checks its value and token.
func resumeSessions(t *testing.T, node *roamkv.Node, handles []*roamkv.Handle) {
	t.Helper()
	for index, previous := range handles {
		current := acquireHandle(t, node, previous.Key())
		require.Greater(t, current.Token(), previous.Token())
		swapped, err := current.CompareAndSwap(t.Context(), current.Key(), current.Key())
		require.NoError(t, err)
		require.True(t, swapped, "%s lost its value", current.Key())
		handles[index] = current
	}
}

func TestSessionsSurviveCrashOfEachNodeInTurn(t *testing.T) {
	for _, durability := range []roamkv.Durability{roamkv.DiskDurability, roamkv.MemoryDurability} {
		t.Run(string(durability), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Durability: durability})
			handles := createSessions(t, cluster)
			for index := range cluster.Len() {
				cluster.Stop(index)
				resumeSessions(t, cluster.Node((index+1)%cluster.Len()), handles)
				cluster.Restart(index)
				cluster.WaitUntilSettled()
			}
		})
	}
}

func TestSessionsSurviveRestartOfWholeClusterWithOneEmptyDisk(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	handles := createSessions(t, cluster)
	cluster.StopAll()
	require.NoError(t, os.RemoveAll(cluster.Config(0).DataDir))
	cluster.RestartAll()
	resumeSessions(t, cluster.Node(0), handles)
}

func TestSingleNodeKeepsSessionsAcrossRestart(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	handles := createSessions(t, cluster)
	cluster.RestartAll()
	resumeSessions(t, cluster.Node(0), handles)
}

func TestIsolatedOwnerIsFencedAndRejoins(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	isolated := acquireHandle(t, cluster.Node(0), "key")
	require.NoError(t, isolated.Set(ctx, "before"))

	cluster.Isolate(0)
	_, err := isolated.Get(withShortTimeout(t), roamkv.WithConfirmedRead())
	require.ErrorIs(t, err, roamkv.ErrUnavailable)
	current := acquireHandle(t, cluster.Node(1), "key")
	require.NoError(t, current.Set(ctx, "after"))

	_, err = isolated.Get(withShortTimeout(t))
	require.Error(t, err, "the former owner answered a read")
	require.Error(t, isolated.Set(withShortTimeout(t), "stale"), "the former owner acknowledged a write")

	cluster.Heal(0)
	waitUntilLost(t, isolated)
	require.ErrorIs(t, isolated.Set(ctx, "stale"), roamkv.ErrFenced)
	require.Equal(t, "after", getRecord(t, cluster.Node(0), "key").Value())
}

func TestWriteWithoutQuorumHasUnknownOutcome(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Settings: testcluster.LongLease})
	handle := acquireHandle(t, cluster.Node(0), "key")
	cluster.Stop(1, 2)
	err := handle.Set(withShortTimeout(t), "value")
	require.ErrorIs(t, err, roamkv.ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestRollingRestartWithDrainKeepsOtherHandles(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{Nodes: 4}), t.Context()
	handles := createSessions(t, cluster)
	for index := range cluster.Len() {
		drained := acquireHandle(t, cluster.Node(index), "drained")
		survivor := acquireHandle(t, cluster.Node((index+1)%cluster.Len()), "survivor")

		require.NoError(t, cluster.Node(index).Drain(ctx))
		waitUntilLost(t, drained)
		_, err := cluster.Node(index).Acquire(ctx, "drained")
		require.ErrorIs(t, err, roamkv.ErrUnavailable)

		cluster.Restart(index)
		cluster.WaitUntilSettled()
		require.NoError(t, survivor.Set(ctx, "value"))
	}
	resumeSessions(t, cluster.Node(0), handles)
}

func TestDrainOfLastNodesEndsHandlesAndReportsTooFewNodes(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	handles := createSessions(t, cluster)
	require.NoError(t, cluster.Node(0).Drain(ctx))
	for _, index := range []int{1, 2} {
		require.ErrorIs(t, cluster.Node(index).Drain(ctx), roamkv.ErrTooFewNodes)
	}
	for _, handle := range handles {
		waitUntilLost(t, handle)
	}
	cluster.RestartAll()
	resumeSessions(t, cluster.Node(0), handles)
}

func TestDrainAwaitsBrieflyAbsentSuccessor(t *testing.T) {
	t.Parallel()
	const drainPeriod = 100 * time.Millisecond
	cluster := testcluster.Start(t, testcluster.Options{Configure: func(config *roamkv.Config) { config.DrainPeriod = drainPeriod }})
	cluster.Isolate(1)
	require.Eventually(t, func() bool { return len(cluster.Node(2).Status().Members) == 2 }, testcluster.Timeout, testcluster.PollInterval)
	result := make(chan error, 1)
	go func() { result <- cluster.Node(2).Drain(t.Context()) }()
	require.Never(t, func() bool { return len(result) > 0 }, 10*drainPeriod, testcluster.PollInterval)

	cluster.Heal(1)
	require.NoError(t, <-result)
	cluster.Stop(2)
	require.NoError(t, cluster.Node(0).Set(t.Context(), "key", "value"))
}

// The coordinators stop first, so no map shows that the others are stopping too.
func TestDrainOfAllNodesEndsWithoutLeader(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		drainingCount int
		removeNode    func(*testcluster.Cluster, int)
	}{
		"their ports refuse connections": {1, func(cluster *testcluster.Cluster, index int) { cluster.Stop(index) }},
		"their hosts are gone":           {3, (*testcluster.Cluster).Isolate},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const stoppedCount = 3
			cluster := testcluster.Start(t, testcluster.Options{Nodes: 6})
			for index := range stoppedCount {
				test.removeNode(cluster, index)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			results := make(chan error)
			for index := range test.drainingCount {
				go func() { results <- cluster.Node(stoppedCount + index).Drain(ctx) }()
			}

			for range test.drainingCount {
				require.ErrorIs(t, <-results, roamkv.ErrTooFewNodes)
			}
		})
	}
}

func TestAddedNodeTakesSessionsOver(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	handles := createSessions(t, cluster)
	resumeSessions(t, cluster.Node(cluster.Add()), handles)
	cluster.WaitUntilSettled()
}

func TestRequestIDAppliesWriteOnceAcrossMoveAndCrash(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	requireIncrement := func(index int, requestID string, expected int64) {
		t.Helper()
		count, err := cluster.Node(index).Increment(ctx, "key", "count", 1, testcluster.WithRequestID(t, requestID))
		require.NoError(t, err)
		require.Equal(t, expected, count)
	}
	requireIncrement(0, "first", 1)
	requireIncrement(0, "first", 1)
	acquireHandle(t, cluster.Node(1), "key")
	requireIncrement(1, "first", 1)
	requireIncrement(2, "second", 2)
	cluster.Stop(1)
	requireIncrement(0, "first", 1)
	requireIncrement(0, "second", 2)
	requireField(t, cluster.Node(2), "key", "count", "2")
}

func TestHotCounterIsExactThroughCrashOfItsOwner(t *testing.T) {
	const workersPerNode, incrementsPerWorker = 8, 100
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	acquireHandle(t, cluster.Node(0), "hot")
	var group errgroup.Group
	hasStarted := make(chan struct{}, 2*workersPerNode)
	for _, node := range slices.Repeat([]*roamkv.Node{cluster.Node(1), cluster.Node(2)}, workersPerNode) {
		group.Go(func() error {
			for index := range incrementsPerWorker {
				_, err := node.Increment(ctx, "hot", "count", 1)
				if index == 0 {
					hasStarted <- struct{}{}
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	<-hasStarted
	cluster.Stop(0)
	require.NoError(t, group.Wait())
	requireField(t, cluster.Node(1), "hot", "count", fmt.Sprint(2*workersPerNode*incrementsPerWorker))
}

// Without an exit watcher, only the refused connections show that the first node has stopped (M18).
func TestNodeOfThreeRestartsWhileAnotherIsStopped(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	handles := createSessions(t, cluster)
	cluster.Stop(2)
	require.Eventually(t, func() bool {
		// An overload delays the expulsion, and until then the stopped node is a voter that a restart awaits (R8).
		isExpelled := cluster.Internal(0).Map().FindMemberByName(cluster.Config(2).Name) == nil
		return isExpelled && cluster.Node(0).Status().Settled && slices.ContainsFunc(cluster.Internal(0).Status().Coordinators, func(coordinator clustermap.Coordinator) bool {
			return coordinator.FencedCounter != 0
		})
	}, testcluster.Timeout, testcluster.PollInterval)
	cluster.Restart(0, 1)
	resumeSessions(t, cluster.Node(0), handles)
}
