package importer

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// The importing machine's clock is two hours behind the cluster's.
func TestImportCountsTimeToLiveInClusterTime(t *testing.T) {
	t.Parallel()
	server, target := startValkey(t), testcluster.Start(t, testcluster.Options{Nodes: 1})
	target.RestartAllWithClockOffsets(2 * time.Hour)
	runCommands(t, server, []any{"SET", "session", "value", "EX", 1800})
	_, err := runImport(t, newConfig(server), "*", target.Node(0))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(150*time.Minute), getRecord(t, target.Node(0), "session").ExpiresAt(), testcluster.Timeout)
}

// The source's last millisecond is out of range for a cluster whose time is ahead.
func TestImportClampsLargestExpiry(t *testing.T) {
	t.Parallel()
	server, target := startValkey(t), testcluster.Start(t, testcluster.Options{Nodes: 1})
	target.RestartAllWithClockOffsets(2 * time.Hour)
	runCommands(t, server, []any{"SET", "session", "value", "PXAT", int64(math.MaxInt64)})
	_, err := runImport(t, newConfig(server), "*", target.Node(0))
	require.NoError(t, err)
	require.Equal(t, int64(math.MaxInt64), getRecord(t, target.Node(0), "session").ExpiresAt().UnixMilli())
}
