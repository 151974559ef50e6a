package node_test

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestWaitForCapacityWaitsOnlyWhileAcquiresAreQueued(t *testing.T) {
	const acquireCount = 20_000
	cluster := testcluster.Start(t, testcluster.Options{})
	embedded := cluster.Node(0)
	ended, end := context.WithCancel(t.Context())
	end()
	require.NoError(t, embedded.WaitForCapacity(ended))

	cluster.Isolate(0)
	ctx, cancelAcquires := context.WithTimeout(t.Context(), time.Hour)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancelAcquires()
	for index := range acquireCount {
		callers.Go(func() { _, _ = embedded.Acquire(ctx, strconv.Itoa(index)) }) // Every call is cancelled.
	}
	require.Eventually(t, func() bool { return embedded.WaitForCapacity(ended) != nil }, testcluster.Timeout, testcluster.PollInterval)

	go cancelAcquires()
	waitContext, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	require.NoError(t, embedded.WaitForCapacity(waitContext))
}
