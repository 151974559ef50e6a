package integration

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestUpdateMayReadItsKeyThroughNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	handle, node := acquireHandle(t, cluster.Node(0), "device"), cluster.Node(1)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = handle.Increment(ctx, "messages", 1) // only the conflict matters
			}
		})
	}

	runCount := 0
	err := node.Update(ctx, "device", func(draft *roamkv.Draft) error {
		runCount++
		draft.Increment("updates", 1)
		_, err := node.Get(ctx, "device")
		return err
	})
	require.NoError(t, err, "after %d runs of the closure", runCount)
}
