package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// These tests bound what all members may send to one node, and the connections that they open.

const testFanOut = 4

func newFanOutCluster(t *testing.T) *cluster {
	return newCluster(t, 1, 20, func(config *Config) { config.FanOut = testFanOut })
}

// H15
func TestAbsencesSpreadAlongTree(t *testing.T) {
	c, requesters := newFanOutCluster(t), map[*testNode]map[*testNode]bool{}
	c.shouldDrop = func(sent *packet) bool {
		if sent.kind == new(messages.AbsenceRequest).Kind() {
			if requesters[sent.to] == nil {
				requesters[sent.to] = map[*testNode]bool{}
			}
			requesters[sent.to][sent.from] = true
		}
		return false
	}
	c.startAll()
	c.waitUntil("all but the oldest member have the absences", func() bool {
		return len(c.filterNodes(func(node *testNode) bool { return !node.layer.GetTimeline().HasAllAbsences() })) == 1
	})
	for source, children := range requesters {
		require.LessOrEqual(t, len(children), testFanOut, source.name)
	}
}

// H15
func TestMemberPassesOnOnlyCompleteAbsences(t *testing.T) {
	c := newFanOutCluster(t)
	c.shouldDrop = func(sent *packet) bool {
		return sent.kind == new(messages.AbsenceReply).Kind() && sent.from.self == sent.from.current.Members[0].Incarnation
	}
	c.startAll()
	c.waitUntilPlacedAndStable()
	c.run(5 * time.Second)
	require.Empty(t, c.filterNodes(func(node *testNode) bool { return node.layer.GetTimeline().HasAllAbsences() }))
}

// H15
func TestUnansweredAbsenceRequestsBecomeRare(t *testing.T) {
	c, requestCount := newCluster(t, 1, 3, nil), 0
	c.shouldDrop = func(sent *packet) bool {
		isRequest := sent.kind == new(messages.AbsenceRequest).Kind()
		if isRequest {
			requestCount++
		}
		return isRequest
	}
	c.startAll()
	c.run(time.Minute)
	requestCount = 0
	c.run(10 * time.Second)
	require.Positive(t, requestCount)
	require.LessOrEqual(t, requestCount, 10, "two members get 100 grants each")
}

// M1
func TestForwardersKeepTheirGroupsWhenMemberLeaves(t *testing.T) {
	c := newFanOutCluster(t)
	c.startAll()
	c.waitUntilPlacedAndStable()
	groups := map[string]clustermap.Incarnation{}
	c.shouldDrop = func(sent *packet) bool {
		if sent.kind == messages.MapUpdateKind {
			for _, address := range sent.decode(t).(*messages.MapUpdate).ForwardTo {
				if _, isKnown := groups[address]; !isKnown {
					groups[address] = sent.to.self
				}
				require.True(t, groups[address] == sent.to.self || !c.latestMap.IsMember(groups[address]), "%s has another forwarder", address)
			}
		}
		return false
	}
	for _, node := range c.listPlainMembers()[:3] {
		epoch, incarnation := c.latestMap.Epoch, node.self
		node.layer.Drain()
		c.waitUntil("the drain begins", func() bool { return c.latestMap.Epoch > epoch })
		node.layer.Leave()
		c.waitUntilExpelled(incarnation)
		node.crash()
		c.run(time.Second)
	}
	require.NotEmpty(t, groups)
}

func newMapOfSize(memberCount int) *clustermap.Map {
	return &clustermap.Map{Members: make([]clustermap.Member, memberCount)}
}

// M20
func TestPollOfLargeClusterUsesDataLane(t *testing.T) {
	require.Equal(t, wire.DataLane, ChooseLane(newMapOfSize(240), new(messages.ContactMessage)))
	require.Equal(t, wire.ControlLane, ChooseLane(newMapOfSize(240), new(messages.LeaseRequest)))
	require.Equal(t, wire.ControlLane, ChooseLane(newMapOfSize(24), new(messages.ContactMessage)))
	require.Equal(t, wire.ControlLane, ChooseLane(nil, new(messages.AbsenceRequest)))
}

// M3
func TestLargeClusterExpelsRackInOneChange(t *testing.T) {
	const nodeCount, rackSize = 135, 8
	c := newCluster(t, 1, nodeCount, nil)
	c.startAll()
	c.waitUntilStable()
	c.run(10 * time.Second) // So many joins excuse a silence until then (M16).
	lease := c.nodes[0].newConfig().LeaseDuration
	rack := c.listPlainMembers()[:rackSize]
	for index, node := range rack {
		node.pause(lease / 5 * time.Duration(index) / rackSize) // This spreads their renewals.
	}
	c.run(2 * lease)
	for _, node := range rack {
		node.crash()
	}
	elapsed := c.waitUntil("a member is expelled", func() bool { return len(c.latestMap.Members) < nodeCount })
	require.Len(t, c.latestMap.Members, nodeCount-rackSize)
	require.Less(t, elapsed, 3*lease/2)
}
