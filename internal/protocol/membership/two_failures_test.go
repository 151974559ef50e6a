package membership

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// listCoordinators starts with the leader.
func (c *cluster) listCoordinators() []*testNode {
	return append([]*testNode{c.findLeader()}, c.listFollowers()...)
}

// commitOnlyAt commits a change of the map that keeps the members, and runs for delay. Only the coordinators of quorum store it.
// If there are witnesses, no other node receives the map.
func (c *cluster) commitOnlyAt(quorum []*testNode, delay time.Duration, witnesses ...*testNode) {
	c.shouldDrop = func(sent *packet) bool {
		isMapWithheld := len(witnesses) > 0 && sent.kind == messages.MapUpdateKind && !slices.Contains(witnesses, sent.to)
		return !slices.Contains(quorum, sent.to) && (isMapWithheld || c.isRaftMessage(sent, raftpb.MsgApp))
	}
	const maxRecordBytes = 2 << 20
	quorum[0].layer.RequestSettings(SettingsRequest{Parameters: clustermap.Parameters{MaxRecordBytes: maxRecordBytes}, Epoch: c.latestMap.Epoch})
	c.waitUntil("the change commits", func() bool { return c.latestMap.Settings.Configured.MaxRecordBytes == maxRecordBytes })
	c.run(delay)
}

// M17.
func TestCoordinatorLayoutsForZoneAndNode(t *testing.T) {
	for zones, expected := range map[string][]int{
		"abcabca":                     {1, 2, 2},
		"abcabcab":                    {2, 2, 2},
		strings.Repeat("abc", 3):      {2, 2, 2},
		strings.Repeat("abc", 6)[1:]:  {2, 2, 2},
		strings.Repeat("abc", 6):      {3, 3, 3},
		strings.Repeat("ab", 9) + "c": {1, 2, 2},
		strings.Repeat("abcd", 2):     {1, 1, 2, 2},
		strings.Repeat("abcd", 4):     {1, 2, 2, 2},
		strings.Repeat("abcde", 4):    {1, 1, 1, 1, 1},
	} {
		t.Run(zones, func(t *testing.T) {
			c := startZonedCluster(t, zones)
			c.run(time.Second)
			zoneCounts := map[string]int{}
			for _, node := range c.listCoordinators() {
				zoneCounts[node.zone]++
			}
			require.Equal(t, expected, slices.Sorted(maps.Values(zoneCounts)))
		})
	}
}

// M17: a leader of format 5 would remove the others.
func TestFormat5KeepsFiveCoordinators(t *testing.T) {
	c := newCluster(t, 1, 9, func(config *Config) { config.MaxFormatVersion = 5 })
	for index, node := range c.nodes {
		node.zone = fmt.Sprint("zone", index%3)
	}
	c.startAll()
	c.waitUntilPlacedAndStable()
	require.Len(t, c.listCoordinators(), clustermap.UsualCoordinatorCount)
}

// M6 and M17.
func TestZoneAndCoordinatorNeedAtMostOneToReturn(t *testing.T) {
	for _, nodeCount := range []int{9, 24} {
		for _, disk := range []string{"current", "old", "empty"} {
			for _, zone := range []string{"a", "b", "c"} {
				t.Run(fmt.Sprint(nodeCount, "/", disk, "/", zone), func(t *testing.T) {
					t.Parallel()
					c := startZonedCluster(t, strings.Repeat("abc", nodeCount/3))
					coordinators := c.listCoordinators()
					other := coordinators[slices.IndexFunc(coordinators, func(node *testNode) bool { return node.zone != zone })]
					oldDisk := other.disk
					c.commitOnlyAt(coordinators, tickInterval)
					c.heal()
					for _, node := range c.filterNodes(func(node *testNode) bool { return node.zone == zone || node == other }) {
						node.crash()
					}
					c.run(3 * time.Second)
					require.Equal(t, nodeCount == 24, c.hasLeaderAndLeases())
					other.restartWithDisk(map[string][][]byte{"current": other.disk, "old": oldDisk}[disk])
					require.Less(t, c.waitUntil("the running nodes have leases", c.hasLeaderAndLeases), 3*time.Second)
					c.waitUntilStable()
				})
			}
		}
	}
}

// M6 and M17.
func TestCoordinatorsRegainTheirCountAfterAnyTwoFail(t *testing.T) {
	failures := map[string]func(*testNode){
		"crash":      func(node *testNode) { node.crashWithWatcher()() },
		"power loss": (*testNode).crash,
		"empty disk": func(node *testNode) { node.restartWithDisk(nil) },
	}
	for _, nodeCount := range []int{9, 24} {
		for name, failNode := range failures {
			for _, indexes := range [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}} {
				t.Run(fmt.Sprint(nodeCount, "/", name, "/", indexes), func(t *testing.T) {
					t.Parallel()
					c := startZonedCluster(t, strings.Repeat("abc", nodeCount/3))
					coordinators := c.listCoordinators()
					first, second := coordinators[indexes[0]].self, coordinators[indexes[1]].self
					failNode(coordinators[indexes[0]])
					failNode(coordinators[indexes[1]])
					elapsed := c.waitUntil("both are expelled", func() bool { return !c.latestMap.IsMember(first) && !c.latestMap.IsMember(second) })
					require.Less(t, elapsed, 2*time.Second)
					c.waitUntilStable()
					require.GreaterOrEqual(t, len(c.listCoordinators()), min(len(coordinators), len(c.listRunning())-2))
				})
			}
		}
	}
}

// M6: the change is on a bare majority, of which one disk is then old, one empty, and the others return late.
func TestRecoveryCountsEmptyDiskAsAbsent(t *testing.T) {
	for _, zones := range []string{"abcabc", strings.Repeat("abc", 3), strings.Repeat("abc", 8)} {
		t.Run(zones, func(t *testing.T) {
			c := startZonedCluster(t, zones)
			coordinators := c.listCoordinators()
			quorum := coordinators[:clustermap.WriteQuorumSize(len(coordinators))]
			oldDisk := quorum[0].disk
			c.commitOnlyAt(quorum, tickInterval)
			c.crashAll()
			c.heal()
			quorum[0].disk, quorum[1].disk = oldDisk, nil
			c.restartAllExcept(quorum[2:]...)
			c.run(5 * time.Second)
			require.Nil(t, c.findLeader())
			quorum[2].start()
			c.waitUntilStable()
			require.NotZero(t, c.findLeader().current.Settings.Configured.MaxRecordBytes)
		})
	}
}

// M6: an empty disk must not take the log of three restarted coordinators, of which one is old, as complete.
func TestEmptyCoordinatorTrustsOnlyRunningQuorum(t *testing.T) {
	c := startZonedCluster(t, "abcde")
	emptied, absent := c.listFollowers()[0], c.listFollowers()[1]
	c.shouldDrop = func(sent *packet) bool {
		return c.isRaftMessage(sent, raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgHeartbeat)
	}
	absent.crash()
	emptied.restartWithDisk(nil)
	c.waitUntil("three running coordinators have sufficed", func() bool { return emptied.layer.coordinator != nil && !emptied.layer.coordinator.IsRecovering() })

	restarted := c.filterNodes(func(node *testNode) bool { return node != emptied })[0]
	restarted.restartWithDisk(restarted.disk)
	emptied.restartWithDisk(nil)
	c.run(3 * time.Second)
	require.True(t, emptied.layer.coordinator.IsRecovering())
	require.True(t, restarted.layer.coordinator.IsRecovering())
}

// M6 and M17.
func TestRestartOfSixCoordinatorsAwaitsNoZone(t *testing.T) {
	c := startZonedCluster(t, strings.Repeat("abc", 3))
	c.restartAllExcept(c.filterNodes(func(node *testNode) bool { return node.zone == "a" })...)
	require.Less(t, c.waitUntil("the running nodes have leases", c.hasLeaderAndLeases), 3*time.Second)
}
