package membership

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// failureKind makes a node fail for the rest of a test.
type failureKind struct {
	name  string
	begin func(*testNode)
}

var failureKinds = []failureKind{
	{"crash", func(node *testNode) { node.crashWithWatcher()() }},
	{"pause", func(node *testNode) { node.pause(time.Hour) }},
	{"drain", func(node *testNode) { node.layer.Leave() }},
}

// toleranceChecker fails if a change of coordinators lowers the number of further failures that they tolerate.
type toleranceChecker struct {
	cluster    *cluster
	failed     []*testNode
	checkpoint uint64
	raftVoters []string
}

func (k *toleranceChecker) countToleratedFailures(raftVoters []string) int {
	runningCount := len(k.cluster.filterNodes(func(node *testNode) bool {
		return slices.Contains(raftVoters, node.name) && !slices.Contains(k.failed, node)
	}))
	return runningCount - clustermap.WriteQuorumSize(len(raftVoters))
}

// runUntil checks each step, and stops the nodes that have left.
func (k *toleranceChecker) runUntil(description string, condition func() bool) {
	c := k.cluster
	c.waitUntil(description, func() bool {
		for _, node := range c.listRunning() {
			if known := node.layer.GetRegistry(); known.Index > k.checkpoint {
				raftVoters := known.Coordinators.ListRaftVoters().ListNames()
				require.GreaterOrEqual(c.t, k.countToleratedFailures(raftVoters), k.countToleratedFailures(k.raftVoters), "%v became %v", k.raftVoters, raftVoters)
				k.checkpoint, k.raftVoters = known.Index, raftVoters
			}
			if node.layer.HasLeft() {
				node.crash()
			}
		}
		return condition()
	})
}

func (k *toleranceChecker) run(duration time.Duration) {
	deadline := k.cluster.now + duration
	k.runUntil("the time has passed", func() bool { return k.cluster.now >= deadline })
}

func (k *toleranceChecker) failNode(node *testNode, kind failureKind) {
	k.failed = append(k.failed, node)
	kind.begin(node)
}

// runTwoFailures begins the second failure at delay after the first node has left the map. It
// reports whether the other nodes then have leases.
func runTwoFailures(t *testing.T, zones string, indexes [2]int, kinds [2]failureKind, delay time.Duration) bool {
	c := startZonedCluster(t, zones)
	checker := &toleranceChecker{cluster: c}
	checker.run(0)
	incarnation := c.nodes[indexes[0]].self
	checker.failNode(c.nodes[indexes[0]], kinds[0])
	checker.runUntil("the node has left the map", func() bool { return !c.latestMap.IsMember(incarnation) })
	checker.run(delay)
	checker.failNode(c.nodes[indexes[1]], kinds[1])
	checker.run(2500 * time.Millisecond)
	return len(c.filterNodes(func(node *testNode) bool { return !slices.Contains(checker.failed, node) && !node.hasLease() })) == 0
}

// M17.
func TestCoordinatorChangesKeepToleranceOfFailures(t *testing.T) {
	// Each value is the shortest delay at which every second failure must be survived. Four
	// coordinators first remove the absent one, and three replace it once it is dead.
	const removalDelay, replacementDelay = 100 * time.Millisecond, time.Second
	layouts := map[string]time.Duration{"abcab": 0, "abcd": removalDelay}
	if !testing.Short() {
		maps.Copy(layouts, map[string]time.Duration{
			"aaaaa": 0, "ababa": 0, "abcda": 0, "abcde": 0, "abcaba": 0, "abab": removalDelay, "abca": replacementDelay, "abcaa": replacementDelay,
		})
	}
	for zones, delay := range layouts {
		t.Run(zones, func(t *testing.T) {
			t.Parallel()
			for pair := range len(zones) * len(zones) {
				indexes := [2]int{pair / len(zones), pair % len(zones)}
				if indexes[0] == indexes[1] || testing.Short() && indexes[1] != len(zones)-2 {
					continue
				}
				for _, first := range failureKinds {
					for _, second := range failureKinds {
						require.True(t, runTwoFailures(t, zones, indexes, [2]failureKind{first, second}, delay),
							"no leases after the %s of node %d and the %s of node %d", first.name, indexes[0], second.name, indexes[1])
					}
				}
			}
		})
	}
}

// M17.
func TestDemotedCoordinatorOfFiveStaysWithoutSuccessor(t *testing.T) {
	for _, zones := range []string{"abcab", "abcde"} {
		t.Run(zones, func(t *testing.T) {
			c := startZonedCluster(t, zones)
			c.reportRoundTrips(c.nodes, c.nodes[3])
			(&toleranceChecker{cluster: c}).run(5 * time.Second)
			require.True(t, c.latestMap.FindMemberByName(c.nodes[3].name).Demotion.DelaysQuorums())
		})
	}
}

// M17: this is the one change that gives up a failure of a node, for that of a zone.
func TestFiveCoordinatorsShrinkIfOneZoneHasMost(t *testing.T) {
	c := startZonedCluster(t, "aaaaa")
	c.addNode("b")
	c.addNode("c")
	c.startAll()
	c.run(2 * time.Second)
	c.waitUntilStable()
	var zones []string
	for _, entry := range c.findLeader().layer.Status().Coordinators {
		zones = append(zones, entry.Zone)
	}
	require.ElementsMatch(t, []string{"a", "b", "c"}, zones)
}

// M17: the first exit lowers the target count before the leader knows of the second.
func TestLeaderSurvivesCrashesOfAnyZone(t *testing.T) {
	for _, zones := range []string{"abcab", "abcabc", "abcda"} {
		for _, zone := range []string{"a", "b", "c"} {
			for _, interval := range []time.Duration{0, 10 * time.Millisecond, 100 * time.Millisecond} {
				t.Run(zones+"/"+zone+"/"+interval.String(), func(t *testing.T) {
					c := startZonedCluster(t, zones)
					checker := &toleranceChecker{cluster: c}
					checker.run(0)
					for _, node := range c.filterNodes(func(node *testNode) bool { return node.zone == zone }) {
						checker.failNode(node, failureKinds[0])
						checker.run(interval)
					}
					checker.run(2 * time.Second)
					require.True(t, c.hasLeaderAndLeases())
				})
			}
		}
	}
}
