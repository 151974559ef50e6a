package faulttest

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/testing/mutation"
)

// shrinkReplicaLogs gives checkpoints and archive segments to the small logs of a test.
var shrinkReplicaLogs = []mutation.Patch{
	{Scope: "runtime/storage", Old: "o.MinCheckpointBytes, 256<<20", New: "o.MinCheckpointBytes, 1"},
	{Scope: "runtime/storage", Old: "o.MinSegmentBytes, 1<<20", New: "o.MinSegmentBytes, 8<<10"},
}

func (n *node) listDataFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.getDataDirectory(), pattern))
	require.NoError(n.cluster.t, err)
	return paths
}

// waitForNewCheckpoint returns once the node has created an archive segment, and has replaced a checkpoint, which it
// does only after its manifest names a later one. Compaction may have removed that segment by then.
func (n *node) waitForNewCheckpoint() {
	var oldestPath string
	hadArchive := false
	n.cluster.waitUntil(n.name+" has replaced a checkpoint and created an archive segment", func() bool {
		// The numbers of archive segments begin at 1<<31.
		hadArchive = hadArchive || len(n.listDataFiles("replicas/2*.segment")) > 0
		paths := n.listDataFiles("replicas/*.checkpoint")
		if len(paths) == 0 {
			return false
		}
		oldestPath = cmp.Or(oldestPath, paths[0])
		return hadArchive && paths[0] != oldestPath
	})
}

func (n *node) removeCheckpoints() {
	n.waitForExit()
	n.cluster.logEvent("remove the checkpoint of %s", n)
	for _, path := range n.listDataFiles("replicas/*.checkpoint") {
		require.NoError(n.cluster.t, os.Remove(path))
	}
}

func (n *node) hasRenamedLog() bool { return len(n.listDataFiles("*.corrupt-*")) > 0 }

// All nodes lose power at once, so their disks alone decide. In the last round one of them also loses its checkpoint.
func TestRestartAllNodesFromCheckpoints(t *testing.T) {
	const roundCount = 3
	directory := buildPatchedBinaries(t, slices.Concat(shrinkReplicaLogs, listDefaultPatches(), []mutation.Patch{dropUnsyncedWrites})...)
	runScenario(t, clusterOptions{nodeCount: 3, durability: roamkv.DiskDurability, binaryDirectory: directory}, func(c *cluster) {
		for round := range roundCount {
			for _, n := range c.nodes {
				n.waitForNewCheckpoint()
			}
			c.killTogether(c.nodes...)
			var damaged *node
			if round == roundCount-1 {
				damaged = pickOne(c.nodes)
				damaged.removeCheckpoints()
			}
			c.repairAll()
			for _, n := range c.nodes {
				require.Equal(t, n == damaged, n.hasRenamedLog(), "whether %s has renamed a log in round %d", n, round)
			}
			c.waitForProgress()
		}
	})
}
