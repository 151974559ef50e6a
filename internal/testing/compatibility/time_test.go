package compatibility

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// T6: format 2 has no committed time, and the first node's clock is past every deadline.
func TestFirstStartOnFormat2IgnoresOneWrongClock(t *testing.T) {
	t.Parallel()
	var nodes []*roamkv.Node
	for _, config := range makeConfigs(t, getClusterDirectory(extractFixture(t, 2), 3), 3) {
		started, err := roamkv.Start(config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, started.Close()) })
		nodes = append(nodes, started)
		node.From(nodes[0]).SetWallClockOffset(150 * 365 * 24 * time.Hour)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	require.NoError(t, nodes[0].WaitUntilReady(ctx))
	now, err := nodes[0].ClusterTime(ctx)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), now, testcluster.Timeout)
	requireMetadata(t, nodes[0], 2)
	requireRecords(t, nodes[0])
}
