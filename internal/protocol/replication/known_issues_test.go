package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestRecentOldDiskBesideEmptyOneIsDetected(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeCopy(1, 1, "old"))
	oldDisk := c.getNode("a").store.Clone()
	c.write("ab", "key", makeCopy(1, 2, "new"))
	c.restartOn("a", oldDisk)
	c.restartOn("b", replicationtest.NewStore())
	c.restart("c")
	c.beginRecovery("abc")
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	require.NotEmpty(t, c.getNode("b").reports)
	knownissue.ExpectFailure(t, "K5", func(t knownissue.T) { require.False(t, c.canCommit(), "the partition recovers without its last write") })
}
