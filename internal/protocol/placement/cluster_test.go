package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

const tickInterval = 50 * time.Millisecond

// testCluster drives a planner and checks the safety rules on every delta.
type testCluster struct {
	t       require.TestingT
	config  Config
	planner *Planner
	// hasLogs is set if the members send the reports that owner logs need.
	hasLogs bool
	current *clustermap.Map
	now     time.Duration
	// synced holds the reports sent so far.
	synced map[syncKey]bool
	// hasData holds the (node, partition) pairs that were ever copied.
	hasData map[diskKey]bool
	// fullCopyCount counts the copies to a node that never had the partition.
	fullCopyCount int
}

type syncKey struct {
	id     int
	number uint64
	from   clustermap.Incarnation
}

type diskKey struct {
	name string
	id   int
}

func newEmptyCluster(t require.TestingT, initialNodeCount, partitionCount int) *testCluster {
	config := DefaultConfig()
	config.RepairInterval, config.MinLogMemberCount = 0, math.MaxInt
	settings := clustermap.Settings{PartitionCount: uint32(partitionCount), InitialNodeCount: uint32(initialNodeCount), FirstHomeTerm: 7, FormatVersion: wire.Version}
	return &testCluster{
		t: t, config: config, planner: NewPlanner(config), current: clustermap.New(settings),
		synced: map[syncKey]bool{}, hasData: map[diskKey]bool{},
	}
}

func newSettledCluster(t require.TestingT, nodeCount, nodesPerZone, partitionCount int) *testCluster {
	return newSubsetCluster(t, nodeCount, nodesPerZone, partitionCount, 1)
}

func newSubsetCluster(t require.TestingT, nodeCount, nodesPerZone, partitionCount int, nodesPerVoter uint32) *testCluster {
	c := newEmptyCluster(t, nodeCount, partitionCount)
	c.current.Settings.NodesPerVoter = nodesPerVoter
	c.apply(Input{Joiners: makeJoiners(0, nodeCount, nodesPerZone)})
	c.runUntilStable()
	c.fullCopyCount = 0
	return c
}

func makeJoiners(first, count, nodesPerZone int) []Joiner {
	var joiners []Joiner
	for index := first; index < first+count; index++ {
		joiners = append(joiners, Joiner{Name: fmt.Sprintf("n%d", index), Zone: fmt.Sprintf("z%d", index/nodesPerZone)})
	}
	return joiners
}

func listNames(joiners []Joiner) []string {
	var names []string
	for _, joiner := range joiners {
		names = append(names, joiner.Name)
	}
	return names
}

func listReplicaNames(replicas []clustermap.Replica) []string {
	var names []string
	for _, replica := range replicas {
		names = append(names, replica.Name)
	}
	slices.Sort(names)
	return names
}

func (c *testCluster) findIncarnations(names ...string) []clustermap.Incarnation {
	var incarnations []clustermap.Incarnation
	for _, name := range names {
		incarnations = append(incarnations, c.current.FindMemberByName(name).Incarnation)
	}
	return incarnations
}

func (c *testCluster) expel(names ...string) { c.apply(Input{Removed: c.findIncarnations(names...)}) }
func (c *testCluster) drain(names ...string) { c.apply(Input{Draining: c.findIncarnations(names...)}) }
func (c *testCluster) changeLeader()         { c.planner = NewPlanner(c.config) }

func (c *testCluster) join(names ...string) {
	var joiners []Joiner
	for _, name := range names {
		joiners = append(joiners, Joiner{Name: name, Zone: "z" + name[1:]})
	}
	c.apply(Input{Joiners: joiners})
}

// apply advances the clock by one tick and commits the resulting delta, if any.
func (c *testCluster) apply(input Input) {
	c.now += tickInterval
	input.Now = c.now
	if c.hasLogs {
		c.reportLogs()
	}
	delta := c.planner.Plan(c.current, input)
	if delta != nil || len(input.LostDisks) > 0 {
		delta = cmp.Or(delta, &clustermap.Delta{BaseEpoch: c.current.Epoch})
		delta.Settings = cmp.Or(delta.Settings, new(c.current.Settings))
		delta.Settings.AbsentZones = PlanAbsentZones(c.current, delta, input.LostDisks, input.AbsentNodes)
	}
	if delta == nil {
		return
	}
	next, err := c.current.Apply(delta)
	require.NoError(c.t, err)
	usable := findUsableMembers(next, input)
	for id := range next.Partitions {
		if rule := c.findBrokenRule(next, id, usable); rule != "" {
			require.Failf(c.t, rule, "partition %d went from %+v to %+v", id, c.current.Partitions[id], next.Partitions[id])
		}
	}
	c.current = next
}

// reportSyncs sends the report of every copying member for which shouldReport is true.
func (c *testCluster) reportSyncs(shouldReport func() bool) {
	for id, partition := range c.current.Partitions {
		for _, replica := range listCopyingReplicas(partition) {
			if !shouldReport() {
				continue
			}
			c.synced[syncKey{id, partition.ConfigNumber, replica.Incarnation}] = true
			if !c.hasData[diskKey{replica.Name, id}] {
				c.hasData[diskKey{replica.Name, id}] = true
				c.fullCopyCount++
			}
			c.planner.RecordSync(c.current, replica.Incarnation, clustermap.PartitionID(id), partition.ConfigNumber, false)
		}
	}
}

// run lets duration pass while every copy finishes within a tick.
func (c *testCluster) run(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.reportSyncs(func() bool { return true })
		c.apply(Input{})
	}
}

// runUntilStable runs until the map stays unchanged for longer than every delay.
func (c *testCluster) runUntilStable() {
	for range 100 {
		epoch := c.current.Epoch
		c.run(c.config.ReplacementDelay + c.config.RebalanceDelay)
		if c.current.Epoch == epoch {
			return
		}
	}
	require.Fail(c.t, "the planner does not converge")
}

// distribution holds the extremes of the per-member counts.
type distribution struct{ minReplicas, maxReplicas, minHomes, maxHomes, maxPeers int }

func (c *testCluster) measureDistribution() distribution {
	heldCounts, homeCounts := map[clustermap.Incarnation]int{}, map[clustermap.Incarnation]int{}
	peers := map[clustermap.Incarnation][]clustermap.Incarnation{}
	for _, partition := range c.current.Partitions {
		homeCounts[partition.Home]++
		for _, replica := range partition.Voters {
			heldCounts[replica.Incarnation]++
			for _, peer := range partition.Voters {
				if peer != replica && !slices.Contains(peers[replica.Incarnation], peer.Incarnation) {
					peers[replica.Incarnation] = append(peers[replica.Incarnation], peer.Incarnation)
				}
			}
		}
	}
	result := distribution{minReplicas: len(c.current.Partitions), minHomes: len(c.current.Partitions)}
	for _, member := range c.current.Members {
		replicas, homes := heldCounts[member.Incarnation], homeCounts[member.Incarnation]
		result = distribution{
			min(result.minReplicas, replicas), max(result.maxReplicas, replicas), min(result.minHomes, homes), max(result.maxHomes, homes),
			max(result.maxPeers, len(peers[member.Incarnation])),
		}
	}
	return result
}
