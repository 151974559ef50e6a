package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// isVoter reports whether the node is in an open set of the latest map.
func (n *testNode) isVoter() bool {
	return slices.ContainsFunc(n.cluster.latestMap.Partitions, func(partition *clustermap.Partition) bool {
		return clustermap.HasReplica(partition.Voters, n.self)
	})
}

// cutPowerAfterChange commits a change on two of three coordinators, and cuts the power in the first millisecond in which
// the third disk of a set could acknowledge a write under it. No other node hears of the change. It returns those two
// coordinators, the first one's earlier disk, and the node with the third disk.
func cutPowerAfterChange(t *testing.T, zones string) (c *cluster, quorum []*testNode, oldDisk [][]byte, witness *testNode) {
	c = startZonedCluster(t, zones)
	c.waitUntilPlacedAndStable()
	require.Len(t, c.listCoordinators(), clustermap.BaseCoordinatorCount)
	quorum = c.listCoordinators()[:2]
	oldDisk = quorum[0].disk
	others := c.filterNodes(func(node *testNode) bool { return node.isVoter() && !slices.Contains(quorum, node) })
	witness = others[len(others)-1]
	c.commitOnlyAt(quorum, 0, witness)
	c.waitUntil("the witness has installed the map", func() bool { return witness.current.Epoch == c.latestMap.Epoch })
	c.crashAll()
	c.heal()
	c.latestMap = nil
	clear(c.mapDigests)
	return c, quorum, oldDisk, witness
}

var threeCoordinatorZones = []string{"abc", "abca", "abcaaa", "abcaaaaaa"}

// M29. Without a leader, only a map that lacks the change could be installed.
func TestLastChangeOutlastsOldAndEmptyDiskOfThreeCoordinators(t *testing.T) {
	for _, zones := range threeCoordinatorZones {
		for _, witnessDelay := range []time.Duration{0, 3 * time.Second} {
			t.Run(fmt.Sprint(zones, "/", witnessDelay), func(t *testing.T) {
				c, quorum, oldDisk, witness := cutPowerAfterChange(t, zones)
				currentDisk := quorum[0].disk
				quorum[0].disk, quorum[1].disk = oldDisk, nil
				c.restartAllExcept(witness)
				c.run(witnessDelay)
				witness.start()
				c.run(3 * time.Second)
				require.Nil(t, c.latestMap, "a coordinator has recovered")
				require.True(t, quorum[0].layer.Status().HasOutdatedLogs)

				quorum[0].restartWithDisk(currentDisk)
				c.waitUntilStable()
				require.NotZero(t, c.latestMap.Settings.Configured.MaxRecordBytes)
			})
		}
	}
}

// M29.
func TestThreeCoordinatorsRecoverFromOneBadDisk(t *testing.T) {
	for _, zones := range threeCoordinatorZones {
		for _, disk := range []string{"old", "empty"} {
			t.Run(zones+"/"+disk, func(t *testing.T) {
				c, quorum, oldDisk, _ := cutPowerAfterChange(t, zones)
				quorum[0].disk = map[string][][]byte{"old": oldDisk}[disk]
				c.startAll()
				require.Less(t, c.waitUntil("the nodes have leases", c.hasLeaderAndLeases), 3*time.Second)
				require.NotZero(t, c.latestMap.Settings.Configured.MaxRecordBytes)
			})
		}
	}
}

// M29.
func TestEmptyReplacementEndsWaitForMember(t *testing.T) {
	c, quorum, _, witness := cutPowerAfterChange(t, "abcaaa")
	quorum[1].disk = nil
	c.restartAllExcept(witness)
	c.run(3 * time.Second)
	require.Equal(t, []string{witness.name}, quorum[0].layer.Status().MissingWitnessNames)
	witness.restartWithDisk(nil)
	c.waitUntilStable()
}

// M29.
func TestPositionOutlastsRewriteOfLog(t *testing.T) {
	c, _, _, witness := cutPowerAfterChange(t, "abca")
	witness.start()
	expected := witness.layer.NewDiscoveryMessage(false).Position
	require.NotZero(t, expected)
	witness.layer.RewriteLog()
	c.run(tickInterval)
	witness.restartWithDisk(witness.disk)
	require.Equal(t, expected, witness.layer.NewDiscoveryMessage(false).Position)
}

// M29: the recovery cannot wait for a node that joined in the lost changes.
func TestLeaderStopsAtPositionThatItLacks(t *testing.T) {
	c := startZonedCluster(t, "abca")
	leader, witness := c.findLeader(), c.listPlainMembers()[0]
	shown := witness.layer.NewDiscoveryMessage(false)
	shown.Position = messages.Position{Index: shown.Position.Index + 1000, Term: shown.Position.Term}
	witness.Send(leader.address, shown)
	c.run(time.Second)
	require.ErrorIs(t, leader.layer.Status().FatalError, member.ErrOutdatedCoordinators)
}

// M29.
func TestHungDiskDelaysOnlyMapsOfItsSets(t *testing.T) {
	c := startZonedCluster(t, "abca")
	c.waitUntilPlacedAndStable()
	hung := c.listPlainMembers()[0]
	require.True(t, hung.isVoter())
	hung.syncLatency = time.Hour
	c.commitOnlyAt(c.listCoordinators(), 100*time.Millisecond, hung)
	require.Less(t, hung.current.Epoch, c.latestMap.Epoch)
	c.waitUntil("it has left its sets", func() bool { return !hung.isVoter() })
	c.run(100 * time.Millisecond)
	require.Equal(t, c.latestMap.Epoch, hung.current.Epoch)
	require.True(t, hung.hasLease())
}
