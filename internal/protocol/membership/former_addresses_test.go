package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/clustertime"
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
	for _, former := range c.findLeader().layer.coordinator.state.FormerAddresses {
		require.NotEqual(t, paused.address, former.Address)
	}
}

func TestFormerAddressesExpire(t *testing.T) {
	c := startCluster(t, 7)
	crashed := c.listPlainMembers()[0]
	crashed.crash()
	c.waitUntilStable()
	state := mustDecodeState(c.findLeader().layer.coordinator.state.encodeSnapshot())
	for _, elapsed := range []time.Duration{time.Minute, formerAddressLifetime} {
		require.Len(t, state.FormerAddresses, 1)
		_, err := state.applyEntry(&decodedEntry{command: command{Kind: timeCommand, Commit: clustertime.Commit{Time: state.Committed.Time + elapsed}}})
		require.NoError(t, err)
	}
	require.Empty(t, state.FormerAddresses)
}
