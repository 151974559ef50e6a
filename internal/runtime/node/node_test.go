package node_test

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/runtime/query"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// hangDisk blocks the fsyncs of a node until resume is called.
func hangDisk(t *testing.T, cluster *testcluster.Cluster, index int) (resume func()) {
	ctx, resume := context.WithCancel(t.Context())
	cluster.Internal(index).SetSyncHook(func() error {
		<-ctx.Done()
		return nil
	})
	return resume
}

func waitForMemberCount(t *testing.T, observer *roamkv.Node, expected int) {
	t.Helper()
	require.Eventually(t, func() bool { return len(observer.Status().Members) == expected }, testcluster.Timeout, testcluster.PollInterval)
}

// waitUntilDemoted waits until node 0 stores no replica.
func waitUntilDemoted(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		location, err := cluster.Node(1).Locate(t.Context(), "key")
		require.NoError(c, err)
		require.NotContains(c, location.Replicas, cluster.Config(0).Name)
	}, testcluster.Timeout, testcluster.PollInterval)
}

func TestNodeAnswersQueryToItsOwnAddress(t *testing.T) {
	n := testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0)
	n.Queries().HandleTopic("echo", func(argument string) any { return argument })
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()

	replies := n.Queries().CollectReplies(ctx, query.Request{Topic: "echo", Argument: "text", Addresses: []string{n.Address()}})

	require.Equal(t, map[string]string{n.Address(): `"text"`}, replies)
}

func TestNodeWithFullDiskLosesOnlyItsReplicas(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	handle, err := cluster.Node(0).Acquire(ctx, "session")
	require.NoError(t, err)
	cluster.Internal(0).SetSyncHook(func() error { return syscall.ENOSPC })
	require.NoError(t, cluster.Node(1).Set(ctx, "key", "before"))

	waitUntilDemoted(t, cluster)
	require.ErrorIs(t, cluster.Internal(0).Status().DiskError, syscall.ENOSPC)
	require.Contains(t, cluster.Node(0).Status().Warnings[0], syscall.ENOSPC.Error())
	require.Regexp(t, `node-0: demoted \(failed_disk\).*; free space`, cluster.Node(1).Status().Warnings)
	require.NoError(t, cluster.Node(0).WaitUntilReady(ctx))
	require.NoError(t, handle.Set(ctx, "value"))
	require.NoError(t, cluster.Node(2).Set(ctx, "key", "after"))

	cluster.Internal(0).SetSyncHook(func() error { return nil })
	cluster.WaitUntilSettled()
}

func TestNodeWithHungDiskLosesOnlyItsReplicas(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	resume := hangDisk(t, cluster, 0)
	require.NoError(t, cluster.Node(1).Set(ctx, "key", "value"))
	waitUntilDemoted(t, cluster)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.ErrorContains(c, cluster.Internal(0).Status().DiskError, "did not return")
	}, testcluster.Timeout, testcluster.PollInterval)

	resume()
	cluster.WaitUntilSettled()
	stored, err := cluster.Node(0).Get(ctx, "key")
	require.NoError(t, err)
	require.Equal(t, "value", stored.Value())
}

func TestCloseReturnsOnHungDisk(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	cluster.StopAll()
	hung, err := roamkv.Open(t.Context(), cluster.Config(0))
	require.NoError(t, err)
	syncStarted, resumed := make(chan struct{}), make(chan struct{})
	node.From(hung).SetSyncHook(sync.OnceValue(func() error {
		close(syncStarted)
		<-resumed
		return nil
	}))
	written := make(chan error)
	go func() { written <- hung.Set(t.Context(), "key", "value") }()
	<-syncStarted
	require.Eventually(t, func() bool { return node.From(hung).Stats().Storage.Keys == 1 }, testcluster.Timeout, testcluster.PollInterval)
	require.ErrorContains(t, hung.Close(), "the disk did not respond")
	require.ErrorIs(t, <-written, roamkv.ErrOutcomeUnknown, "the write is in the log, and may reach the disk")

	close(resumed)
	require.Eventually(t, func() bool {
		restarted, err := roamkv.Start(cluster.Config(0))
		return err == nil && restarted.Close() == nil
	}, testcluster.Timeout, testcluster.PollInterval, "the data directory must be released")
}

func TestOnlyDiskDurabilityWaitsForFsync(t *testing.T) {
	for durability, expected := range map[roamkv.Durability]error{
		roamkv.DiskDurability:   roamkv.ErrOutcomeUnknown,
		roamkv.MemoryDurability: nil,
	} {
		t.Run(string(durability), func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{Durability: durability})
			handle, err := cluster.Node(0).Acquire(t.Context(), "key")
			require.NoError(t, err)
			hangDisk(t, cluster, 1)
			hangDisk(t, cluster, 2)

			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			require.ErrorIs(t, handle.Set(ctx, "value"), expected)
		})
	}
}

func TestSubmittedRequestsRunInOrder(t *testing.T) {
	n := testcluster.Start(t, testcluster.Options{}).Internal(0)
	requests := make([]owner.Request, 1000)
	var pending sync.WaitGroup
	pending.Add(len(requests))
	for index := range requests {
		requests[index] = owner.Request{
			Key:     "key",
			Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Increment(1)}}},
			Done:    func(*owner.Request) { pending.Done() },
		}
		n.Submit(&requests[index])
	}
	n.Flush()
	pending.Wait()
	for index, request := range requests {
		require.NoError(t, request.Err)
		require.EqualValues(t, index+1, request.GetResults()[0].Number)
	}
}

func TestClusterSettlesAfterRemoveNode(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	cluster.Stop(0)
	waitForMemberCount(t, cluster.Node(1), 3)
	require.NoError(t, cluster.Internal(1).RemoveNode(t.Context(), cluster.Config(0).Name, clientapi.DeclareDiskLost))
	cluster.WaitUntilSettled()
}
