package membership

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

func TestCoordinatorStopsAtEntryThatItCannotApply(t *testing.T) {
	for expected, propose := range map[string]func(*coordinator.Coordinator) error{
		"command kind 99 is unknown": func(c *coordinator.Coordinator) error { return c.Node.Propose([]byte{0, wire.Version, 99}) },
		"truncated": func(c *coordinator.Coordinator) error {
			return c.Node.Propose([]byte{0, wire.Version, byte(messages.MapCommand)})
		},
		"upgrade roamkv": func(c *coordinator.Coordinator) error {
			return c.Node.Propose(wire.EncodeVersioned(wire.Version+1, &messages.Command{Kind: messages.CheckpointCommand}))
		},
		"malformed encoding": func(c *coordinator.Coordinator) error {
			return c.Node.ProposeConfChange(&raftpb.ConfChange{NodeId: new(uint64(9)), Context: []byte{1}})
		},
		"delta changes partition 99": func(c *coordinator.Coordinator) error {
			delta := clustermap.Delta{BaseEpoch: c.State.Map.Epoch, Partitions: []clustermap.PartitionChange{{ID: 99}}}
			return c.Node.Propose(wire.EncodeVersioned(wire.Version, &messages.Command{Kind: messages.MapCommand, MapChange: messages.MapChange{Delta: delta}}))
		},
	} {
		c := startCluster(t, 3)
		c.waitUntilPlacedAndStable()
		leading := c.findLeader().layer.coordinator
		applied := leading.Applied
		require.NoError(t, propose(leading))
		c.run(3 * time.Second)
		stopped := c.filterNodes(func(node *testNode) bool { return node.layer.Status().FatalError != nil })
		require.GreaterOrEqual(t, len(stopped), 2, "only the last coordinator may lack a quorum to learn of the commit")
		require.ErrorContains(t, stopped[0].layer.Status().FatalError, expected)
		for _, node := range c.nodes {
			require.Equal(t, applied, node.layer.coordinator.Applied)
			require.False(t, node.hasLease())
		}
	}
}

func TestRollingUpgradeRaisesFormat(t *testing.T) {
	const oldVersion, newVersion, raiseDelay = wire.Version, wire.Version + 1, 5 * time.Second
	release := uint32(oldVersion)
	c := newCluster(t, 1, 5, func(config *Config) { config.MaxFormatVersion, config.FormatRaiseDelay = release, raiseDelay })
	c.startAll()
	c.waitUntilStable()
	restartAs := func(node *testNode, version uint32) {
		c.run(2 * raiseDelay)
		require.EqualValues(t, oldVersion, c.latestMap.GetFormatVersion())
		release = version
		node.restartWithDisk(node.disk)
		c.waitUntilStable()
	}
	for _, node := range c.nodes[:4] {
		restartAs(node, newVersion)
	}
	rolledBack := c.nodes[0]
	restartAs(rolledBack, oldVersion)
	restartAs(c.nodes[4], newVersion)
	restartAs(rolledBack, newVersion)
	c.requireNoChange(2 * raiseDelay)
	require.EqualValues(t, newVersion, c.latestMap.GetFormatVersion())

	release = oldVersion
	leader := c.findLeader()
	_, err := New(leader.newConfig(), leader, leader, leader.disk)
	require.ErrorIs(t, err, wire.ErrNewerFormat)
	c.addNode("zone5").start()
	c.requireNoChange(3 * time.Second)
	require.Len(t, c.latestMap.Members, 5)

	release = newVersion
	c.crashAll()
	c.startAll()
	c.waitUntilStable()
}

// The first release wrote these bytes.
func TestSettingsAndRestoreEndOfFormat2Decode(t *testing.T) {
	snapshot, err := hex.DecodeString("02696401038580808020066261636b75700900000001000000000000000001010101010161000000010101016100000001008094ebdc03f40300")
	require.NoError(t, err)
	restoreEnd, err := hex.DecodeString("0200000000000001")
	require.NoError(t, err)
	expected := clustermap.Settings{
		ClusterID: "id", PartitionCount: 1, InitialNodeCount: 3, MemoryDurability: true, FirstHomeTerm: 9, AwaitedBackup: "backup",
		NodesPerVoter: 2, Inherited: clustermap.Parameters{LeaseDuration: 500 * time.Millisecond},
	}
	state := coordinator.MustDecodeState(snapshot)
	require.Equal(t, expected, state.Map.Settings)

	_, err = state.ApplyEntry(coordinator.MustDecodeEntry(&raftpb.Entry{Data: restoreEnd}))
	require.NoError(t, err)
	expected.AwaitedBackup = ""
	require.Equal(t, expected, state.Map.Settings)
}

// setStoredFormat gives the map the format that an earlier release would have left.
func (c *cluster) setStoredFormat(version uint32) {
	leading := c.findLeader().layer.coordinator
	settings := leading.State.Map.Settings
	settings.FormatVersion = version
	c.findLeader().layer.getLeader().Propose(&messages.Command{Kind: messages.MapCommand, MapChange: messages.MapChange{Delta: clustermap.Delta{BaseEpoch: leading.State.Map.Epoch, Settings: &settings}}})
	c.waitUntil("the map has the format", func() bool { return leading.State.Map.Settings.FormatVersion == version })
}

func TestMemberStopsInClusterOfOlderFormat(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	c.setStoredFormat(wire.MinVersion - 1)
	c.run(time.Second)
	for _, node := range c.nodes {
		require.ErrorIs(t, node.layer.Status().FatalError, wire.ErrOlderFormat)
		require.ErrorContains(t, node.layer.Status().FatalError, wire.UpgradeAdvice)
	}
}

func TestFullRestartRaisesOlderFormatBeforeAnyJoin(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	c.setStoredFormat(wire.MinVersion - 1)
	c.crashAll()
	c.startAll()
	c.waitUntilStable()
	require.GreaterOrEqual(t, c.latestMap.Settings.FormatVersion, uint32(wire.MinVersion))
}
