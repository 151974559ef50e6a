package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// runWithCrashedVoters crashes all voters of a partition, in each format. The declarations of
// the first safeCount of them leave a disk that has every write.
func runWithCrashedVoters(t *testing.T, test func(t *testing.T, c *cluster, crashed []*testNode, safeCount int)) {
	for _, formatVersion := range []uint32{wire.MinVersion, wire.Version} {
		t.Run(fmt.Sprint("format ", formatVersion), func(t *testing.T) {
			c := newCluster(t, 1, 12, func(config *Config) { config.MaxFormatVersion = formatVersion })
			c.startAll()
			c.waitUntilPlacedAndStable()
			crashed, partition := c.crashVotersOfPartition()
			test(t, c, crashed, partition.CountRequiredVoters()-1)
		})
	}
}

// crashVotersOfPartition chooses a partition that has no coordinator among its voters.
func (c *cluster) crashVotersOfPartition() ([]*testNode, *clustermap.Partition) {
	for _, partition := range c.latestMap.Partitions {
		voters := c.filterNodes(func(node *testNode) bool { return clustermap.HasReplica(partition.Voters, node.self) })
		if !slices.ContainsFunc(voters, func(node *testNode) bool { return node.layer.coordinator != nil }) {
			for _, node := range voters {
				node.crash()
			}
			c.waitUntilStable()
			return voters, partition
		}
	}
	c.t.Fatal("every partition has a coordinator among its voters")
	return nil, nil
}

func (c *cluster) countDeclared(nodes []*testNode) (declaredCount int) {
	for _, node := range nodes {
		if hasReplica, _ := member.InspectReplicas(c.latestMap, &messages.RemovalRequest{Name: node.name}); !hasReplica {
			declaredCount++
		}
	}
	return declaredCount
}

func (c *cluster) acknowledgeLoss(epoch uint64) {
	c.listRunning()[0].layer.RequestSettings(SettingsRequest{AcknowledgedLossEpoch: epoch})
	c.run(time.Second)
}

// M22.
func TestDeclarationThatLosesDataNeedsAcceptance(t *testing.T) {
	runWithCrashedVoters(t, func(t *testing.T, c *cluster, crashed []*testNode, safeCount int) {
		caller := c.listPlainMembers()[0]
		for _, node := range crashed[:safeCount] {
			require.Zero(t, caller.layer.AssessDeclaration(node.name).Possible)
			require.NoError(t, removeNode(c, caller, node.name, clientapi.DeclareDiskLost))
		}
		require.Zero(t, c.latestMap.Settings.DataLoss)

		last := crashed[safeCount]
		expected := caller.layer.AssessDeclaration(last.name).Possible
		require.Positive(t, expected.CountPartitions())
		err := removeNode(c, caller, last.name, clientapi.DeclareDiskLost)
		require.ErrorIs(t, err, clientapi.ErrDataLoss)
		require.ErrorContains(t, err, fmt.Sprint(expected.CountPartitions(), " partitions"))
		c.run(2 * DefaultConfig().ContactTimeout)
		require.Equal(t, safeCount, c.countDeclared(crashed))

		require.NoError(t, removeNode(c, caller, last.name, clientapi.AcceptDataLoss))
		require.Equal(t, safeCount+1, c.countDeclared(crashed))
		if !c.latestMap.RecordsDataLoss() {
			return
		}
		c.restartAllExcept(crashed...)
		c.waitUntilStable()
		recorded := c.latestMap.Settings.DataLoss
		require.Equal(t, expected.Partitions, recorded.Partitions)
		require.Positive(t, recorded.Time)
		c.acknowledgeLoss(recorded.Epoch - 1)
		require.Equal(t, recorded, c.latestMap.Settings.DataLoss)
		c.acknowledgeLoss(recorded.Epoch)
		require.Zero(t, c.latestMap.Settings.DataLoss)
	})
}

// M22: each declaration is harmless alone, and the callers do not check, like those of format 5.
func TestConcurrentDeclarationsLoseNoDataWithoutAcceptance(t *testing.T) {
	runWithCrashedVoters(t, func(t *testing.T, c *cluster, crashed []*testNode, safeCount int) {
		caller := c.listPlainMembers()[0]
		for range 2 * DefaultConfig().ContactTimeout / tickInterval {
			for index, node := range crashed {
				caller.Send(c.findLeader().address, &messages.RemovalRequest{ID: uint64(index), Name: node.name, DiskLost: true, LastIncarnation: c.latestMap.LastIncarnation})
			}
			c.run(tickInterval)
		}
		require.Equal(t, safeCount, c.countDeclared(crashed))
	})
}

// M22.
func TestDeclarationOfEmptyCoordinatorNeedsAcceptance(t *testing.T) {
	c := startZonedCluster(t, "abc")
	survivor, emptied := c.findLeader(), c.listFollowers()
	for _, node := range emptied {
		node.restartWithDisk(nil)
	}
	c.run(3 * time.Second)
	for _, node := range emptied {
		require.ErrorIs(t, removeNode(c, survivor, node.name, clientapi.DeclareDiskLost), clientapi.ErrDataLoss)
		survivor.Send(node.address, &messages.RemovalRequest{Name: node.name, DiskLost: true})
	}
	c.run(3 * time.Second)
	require.Nil(t, c.findLeader())

	for _, node := range emptied {
		require.NoError(t, removeNode(c, survivor, node.name, clientapi.AcceptDataLoss))
	}
	c.waitUntilStable()
	require.True(t, c.latestMap.Settings.DataLoss.HasCoordinatorLog)
	c.acknowledgeLoss(c.latestMap.Settings.DataLoss.Epoch)
	require.Zero(t, c.latestMap.Settings.DataLoss)
}

func TestFormat5CarriesAcceptanceOfDataLoss(t *testing.T) {
	for _, sent := range []messages.RemovalRequest{{ID: 1 << 63}, {ID: messages.MarkAcceptingID(1 << 63), AcceptsDataLoss: true}} {
		var received messages.RemovalRequest
		require.NoError(t, wire.DecodeVersioned(wire.EncodeVersioned(5, &sent), wire.Version, &received))
		require.Equal(t, sent, received)
	}
}
