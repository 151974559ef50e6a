package peer

import (
	"context"
	"os/exec"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

func TestPlacementSpreadsCopiesAndUsesFaultyNodes(t *testing.T) {
	placement := NewPlacement(&workload.Workload{
		Nodes: 24, NodesPerZone: 8, Events: []workload.Event{{Action: workload.Kill, Nodes: []int{11}}},
	})
	var nodes []int
	for range 3 {
		node, localIndex := placement.AddServer(nodes, 2)
		require.Zero(t, localIndex)
		nodes = append(nodes, node)
	}
	require.Equal(t, []int{11, 0, 16}, nodes)
}

func TestBatcherGroupsTheCallsThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batcher := NewBatcher[int, int](0)
		release := make(chan struct{})
		var batchSizes []int
		batcher.StartSender(3, func(batch []*Call[int, int]) {
			<-release
			batchSizes = append(batchSizes, len(batch))
			for _, call := range batch {
				call.Reply = -call.Request
			}
		})
		replies := make([]int, 6)
		var callers sync.WaitGroup
		for index := range replies {
			callers.Go(func() { replies[index], _ = batcher.Execute(t.Context(), index) })
			synctest.Wait()
		}
		close(release)
		callers.Wait()
		batcher.Close()
		require.Equal(t, []int{1, 3, 2}, batchSizes)
		require.Equal(t, []int{0, -1, -2, -3, -4, -5}, replies)
	})
}

func TestBatcherReportsAnAbandonedCallAsUnknown(t *testing.T) {
	batcher := NewBatcher[int, int](0)
	defer batcher.Close()
	ctx, cancel := context.WithCancel(t.Context())
	release := make(chan struct{})
	defer close(release)
	batcher.StartSender(1, func([]*Call[int, int]) {
		cancel()
		<-release
	})
	_, err := batcher.Execute(ctx, 0)
	require.ErrorIs(t, err, target.ErrOutcomeUnknown)
}

func TestStartServersReportsAnEarlyExit(t *testing.T) {
	servers := []Server{{Directory: t.TempDir(), Arguments: []string{"-c", "echo bad option; exit 3"}}}
	_, err := StartServers(t.Context(), "sh", servers, func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	})
	require.ErrorContains(t, err, "(exit status 3); its log ends:\nbad option")
}

func TestStartServersReportsAMissingProgram(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	_, err := StartServers(t.Context(), "valkey-server", nil, nil)
	require.ErrorIs(t, err, exec.ErrNotFound)
}

func TestDeadlineBeginsOnceBatcherHasCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batcher := NewBatcher[int, int](0)
		defer batcher.Close()
		for range queueCapacity {
			go func() { _, _ = batcher.Execute(t.Context(), 0) }()
		}
		synctest.Wait()
		time.AfterFunc(time.Minute, func() { batcher.StartSender(queueCapacity, func([]*Call[int, int]) { time.Sleep(time.Hour) }) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		calledAt := time.Now()

		_, err := batcher.Execute(ctx, 0)

		require.ErrorIs(t, err, target.ErrOutcomeUnknown)
		require.Equal(t, time.Minute+time.Second, time.Since(calledAt))
	})
}
