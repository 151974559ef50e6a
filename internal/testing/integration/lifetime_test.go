package integration

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestHandleEventsLimitsAndAwaitsItsHandlers(t *testing.T) {
	const maxHandlerCount = 256
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	ctx, cancel := context.WithCancel(t.Context())
	var handlerCount atomic.Int64
	unblocked, result := make(chan struct{}), make(chan error, 1)
	go func() {
		result <- cluster.Node(0).HandleEvents(ctx, func(context.Context, roamkv.Event) error {
			handlerCount.Add(1)
			<-unblocked
			handlerCount.Add(-1)
			return nil
		})
	}()
	for index := range maxHandlerCount + 20 {
		handle, err := cluster.Node(0).Acquire(ctx, fmt.Sprint("device:", index), roamkv.WithHolderLossEvent("will"))
		require.NoError(t, err)
		require.NoError(t, handle.Abandon(ctx))
	}
	waitUntil(t, func(t *assert.CollectT) { require.GreaterOrEqual(t, handlerCount.Load(), int64(maxHandlerCount)) })
	time.Sleep(shortTimeout)
	assert.EqualValues(t, maxHandlerCount, handlerCount.Load())

	cancel()
	time.Sleep(shortTimeout)
	assert.Empty(t, result, "HandleEvents returned before its handlers")
	close(unblocked)
	require.ErrorIs(t, receiveValue(t, result), context.Canceled)
	require.Zero(t, handlerCount.Load())
}

func TestContextOfOpenLimitsOnlyItsWait(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3})
	cluster.StopAll()
	_, err := roamkv.Open(withShortTimeout(t), cluster.Config(0))
	require.ErrorIs(t, err, context.DeadlineExceeded)

	cluster.StartNodes(1, 2)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	node, err := roamkv.Open(ctx, cluster.Config(0))
	cancel()
	require.NoError(t, err)
	defer node.Close()
	time.Sleep(shortTimeout)
	waitUntil(t, func(collect *assert.CollectT) { require.NoError(collect, node.Set(t.Context(), "key", "value")) })
}

func TestCloseLeavesNoOpenFile(t *testing.T) {
	const descriptorDirectory = "/proc/self/fd"
	if _, err := os.Stat(descriptorDirectory); err != nil {
		t.Skip("the system does not list descriptors:", err)
	}
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3})
	dataDirectory, err := filepath.EvalSymlinks(cluster.Config(0).DataDir)
	require.NoError(t, err)
	listOpenFiles := func() (paths []string) {
		entries, err := os.ReadDir(descriptorDirectory)
		require.NoError(t, err)
		for _, entry := range entries {
			// A descriptor that was closed meanwhile has no path.
			if path, _ := os.Readlink(filepath.Join(descriptorDirectory, entry.Name())); strings.HasPrefix(path+"/", dataDirectory+"/") {
				paths = append(paths, path)
			}
		}
		return paths
	}
	acquireHandle(t, cluster.Node(0), "key")
	require.NotEmpty(t, listOpenFiles())
	cluster.Stop(0)
	require.Empty(t, listOpenFiles())
}
