package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

func TestPausedNodeRejoinsAfterAllAddressesHaveChanged(t *testing.T) {
	c := newCluster(t, 1, 7, func(config *Config) { config.MaxLogEntries = 3 })
	c.startAll()
	c.waitUntilPlacedAndStable()
	paused := c.listPlainMembers()[0]
	others := c.filterNodes(func(node *testNode) bool { return node != paused })
	c.isolate(paused)
	c.run(3 * time.Second)
	var seeds []string
	for _, node := range others {
		node.crash()
		node.address = node.name + ":2"
		seeds = append(seeds, node.address)
	}
	for _, node := range others {
		node.seeds = seeds
		node.start()
	}
	c.run(5 * time.Second)
	c.heal()
	c.waitUntilStable()
	for _, former := range c.findLeader().layer.coordinator.State.FormerAddresses {
		require.NotEqual(t, paused.address, former.Address)
	}
}

func TestFormerAddressesExpire(t *testing.T) {
	c := startCluster(t, 7)
	crashed := c.listPlainMembers()[0]
	crashed.crash()
	c.waitUntilStable()
	state := coordinator.MustDecodeState(c.findLeader().layer.coordinator.State.EncodeSnapshot())
	for _, elapsed := range []time.Duration{time.Minute, coordinator.FormerAddressLifetime} {
		require.Len(t, state.FormerAddresses, 1)
		commit := &messages.Command{Kind: messages.TimeCommand, Commit: clustertime.Commit{Time: state.Committed.Time + elapsed}}
		_, err := state.ApplyEntry(coordinator.MustDecodeEntry(&raftpb.Entry{Data: wire.EncodeVersioned(wire.Version, commit)}))
		require.NoError(t, err)
	}
	require.Empty(t, state.FormerAddresses)
}
