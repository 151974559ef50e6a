package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

func TestBrokenInvariantPanicsBeforeAnyChange(t *testing.T) {
	c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1}, "o")
	for _, name := range []string{"a", "b", "c"} {
		c.join(name, name, replicationtest.NewStore())
	}
	c.reconfigure("abc")
	client, voter := c.getNode("o").client, c.getNode("a").voter
	position, olderMap := voter.store.Position(), *voter.clusterMap
	olderMap.Epoch--
	for name, step := range map[string]func(){
		"a version names a second value": func() { client.Overwrite("key", makeCopy(1, 1, "first"), makeCopy(1, 1, "second"), WriteOptions{}) },
		"the client's map goes back":     func() { client.InstallMap(&olderMap) },
		"the voter's map goes back":      func() { voter.InstallMap(&olderMap) },
		"a sync covers future writes":    func() { voter.OnSynced(position + 1) },
		"an abandoned copy completes":    func() { voter.writeSyncMark(&copyTask{configuration: new(clustermap.Partition)}) },
		"a voter discards its partition": func() { voter.discardBatch(0, new(workBudget(1000))) },
	} {
		require.Panics(t, step, name)
		require.Equal(t, position, voter.store.Position(), name)
		require.Zero(t, client.Stats().Outstanding, name)
	}
}
