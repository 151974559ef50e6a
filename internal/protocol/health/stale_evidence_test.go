package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// listFlowsOfLastNode returns a flow from node 5 to each other node.
func listFlowsOfLastNode() (flows []flow) {
	for peer := range 5 {
		flows = append(flows, flow{5, peer, wire.DataLane})
	}
	return flows
}

// hasResignedWithin runs for duration, and reports whether node 5 was in a minority at any tick.
func (n *testNetwork) hasResignedWithin(duration time.Duration) (hasResigned bool) {
	for end := n.now + duration; n.now < end; {
		n.run(tickInterval, listFlowsOfLastNode()...)
		hasResigned = hasResigned || n.nodes[5].GetReport().IsInMinority
	}
	return hasResigned
}

// The tests' back-off has every phase at the time of the repair.
func TestRepairEndsResignationWithinOneLease(t *testing.T) {
	for name, peers := range map[string][]int{"relayed": {0, 1, 2, 3}, "unreachable": {0, 1, 2, 3, 4}} {
		for duration := 3 * time.Second; duration < 4*time.Second; duration += 100 * time.Millisecond {
			n := startTestNetwork(t, 6)
			n.breakLinks(5, peers...)
			require.True(t, n.hasResignedWithin(duration), name)
			clear(n.isBroken)
			n.run(testLease+3*tickInterval, listFlowsOfLastNode()...)
			require.False(t, n.nodes[5].GetReport().IsInMinority, "%s for %v", name, duration)
		}
	}
}

func TestEndOfOverloadTurnsNoQueueIntoBrokenLink(t *testing.T) {
	n := startTestNetwork(t, 6)
	stalledUntil := n.now + 6*time.Second
	n.getDelay = func(sent packet) time.Duration {
		if sent.to != 5 {
			return 0
		}
		return max(stalledUntil-n.now, 0)
	}
	n.nodes[5].assessment.IsOverloaded = true
	require.False(t, n.hasResignedWithin(4*time.Second))
	n.nodes[5].assessment.IsOverloaded = false
	require.False(t, n.hasResignedWithin(4*time.Second))
}

func TestRelaysAroundQueuesOfOverloadCauseNoResignation(t *testing.T) {
	n := startTestNetwork(t, 6)
	n.nodes[5].assessment.IsOverloaded = true
	n.breakLinks(5, 0, 1, 2, 3)
	require.False(t, n.hasResignedWithin(DefaultConfig().ConnectionTimeout))
	require.Len(t, n.nodes[5].GetStatus().RelayedPeers, 4)
	require.True(t, n.hasResignedWithin(4*time.Second))
}

// K1121
func TestSearchForRelayCountsTowardsResignationInOverload(t *testing.T) {
	n := startTestNetwork(t, 6)
	n.nodes[5].assessment.IsOverloaded = true
	n.breakLinks(5, 0, 1, 2, 3)
	for len(n.nodes[5].GetStatus().RelayedPeers) < 4 {
		require.False(t, n.hasResignedWithin(tickInterval))
	}
	require.True(t, n.hasResignedWithin(DefaultConfig().ConnectionTimeout*9/10))
}

// The tests wait behind a queue that keeps growing, while the replies to earlier markers arrive.
func TestPeerWhoseOldRepliesArriveIsNotUnreachable(t *testing.T) {
	n := startTestNetwork(t, 3)
	node, startedAt := n.nodes[0], n.now
	peer := node.FindPeer("1")
	n.breakLinks(0, 1, 2)
	node.assessment.IsSuspected = true
	for n.now < startedAt+5*time.Second {
		peer.recordPing(&Ping{Lane: wire.DataLane, IsReply: true, SentAt: startedAt})
		n.run(500 * time.Millisecond)
	}
	require.Equal(t, []clustermap.Incarnation{3}, node.GetReport().Unreachable)
}

func TestDemotionThatBrokenLinksCauseDelaysNoResignation(t *testing.T) {
	n := startTestNetwork(t, 6)
	n.breakLinks(5, 0, 1, 2, 3)
	n.run(time.Second, listFlowsOfLastNode()...)
	n.changeMap(func(next *clustermap.Map) { next.Members[5].Demotion = clustermap.Slow })
	require.True(t, n.hasResignedWithin(2*time.Second))
}
