package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestIdleNodeThatIsSuspectedResignsUntilMostLinksWork(t *testing.T) {
	n := startTestNetwork(t, 6)
	node := n.nodes[5]
	n.breakLinks(5, 1, 2, 3, 4)
	node.assessment.IsSuspected = true
	n.run(DefaultConfig().PeerTimeout)
	require.False(t, node.GetReport().IsInMinority, "a relay may only bypass a handshake")
	require.Equal(t, 4, node.GetReport().FailingLinkCount)
	n.run(time.Second)
	require.True(t, node.GetReport().IsInMinority)

	n.changeMap(func(next *clustermap.Map) { next.Members = next.Members[:5] })
	clear(n.isBroken)
	n.breakLinks(5, 2, 3, 4)
	for range 300 {
		n.run(100 * time.Millisecond)
		require.True(t, node.GetReport().IsInMinority, "three of six are no majority")
	}

	clear(n.isBroken)
	n.run(2 * time.Second)
	require.False(t, node.GetReport().IsInMinority)
}

func TestMemberThatReachesHalfStaysWhileItsRelaysWork(t *testing.T) {
	n := startTestNetwork(t, 4)
	flows := []flow{{1, 0, wire.DataLane}, {1, 3, wire.DataLane}}
	n.breakLinks(1, 0, 3)
	n.run(3*time.Second, flows...)
	require.False(t, n.nodes[1].GetReport().IsInMinority)
	n.breakLinks(2, 3)
	n.run(3*time.Second, flows...)
	require.True(t, n.nodes[1].GetReport().IsInMinority)
}

func TestSilenceMustLastLongerInOverload(t *testing.T) {
	n := startTestNetwork(t, 3)
	n.nodes[0].assessment.IsOverloaded, n.nodes[1].isPaused, n.nodes[2].isPaused = true, true, true
	flows := []flow{{0, 1, wire.DataLane}, {0, 2, wire.DataLane}}
	n.run(DefaultConfig().ConnectionTimeout, flows...)
	require.False(t, n.nodes[0].GetReport().IsInMinority)
	n.run(5*time.Second, flows...)
	require.True(t, n.nodes[0].GetReport().IsInMinority)
}

func TestLargeClusterTestsPathOnlyAfterSeveralUnansweredFrames(t *testing.T) {
	for memberCount, expected := range map[int]int{3: 1, 125: 1, 240: 2} {
		n := newTestNetwork(t, memberCount)
		node, frameCount := n.nodes[0], 0
		for peer := node.FindPeer("1"); !peer.dataPath.isSearching(); frameCount++ {
			peer.ExpectFrame()
			for range 10 {
				node.checkLinks(n.now)
			}
		}
		require.Equal(t, expected, frameCount, "%d members", memberCount)
	}
}

// The connections of an expelled node are usually gone, and no older member opens them.
func TestEachIncarnationConnectsToOlderMembersOnce(t *testing.T) {
	n := startTestNetwork(t, 4)
	for range 2 {
		n.changeMap(func(next *clustermap.Map) { next.Members[3].Incarnation++ })
		var receivers []int
		n.getDelay = func(sent packet) time.Duration {
			var ping Ping
			header, body, _ := wire.SplitFrame(sent.frame)
			require.NoError(t, header.Decode(body, &ping))
			if sent.from == 3 && ping == (Ping{Lane: wire.DataLane}) {
				receivers = append(receivers, sent.to)
			}
			return 0
		}
		n.run(2 * time.Second)
		require.Equal(t, []int{2, 1, 0}, receivers)
	}
}

func TestEachMemberIsObservedFromBothOtherZones(t *testing.T) {
	for _, memberCount := range []int{3, 6, 12, 48} {
		zones := map[string]map[int]bool{}
		for _, node := range newTestNetwork(t, memberCount).nodes {
			for _, peer := range node.directory.Load().observed {
				require.NotEqual(t, node.self.getMember().Zone, peer.getMember().Zone)
				if zones[peer.address] == nil {
					zones[peer.address] = map[int]bool{}
				}
				zones[peer.address][node.index%3] = true
			}
		}
		require.Len(t, zones, memberCount)
		for _, observingZones := range zones {
			require.Len(t, observingZones, 2)
		}
	}
}

func TestRelaysAroundFirstHandshakesCauseNoResignation(t *testing.T) {
	n := newTestNetwork(t, 6)
	n.breakLinks(5, 1, 2, 3, 4)
	n.nodes[5].assessment.IsSuspected = true
	n.run(DefaultConfig().ConnectionTimeout)
	require.Len(t, n.nodes[5].GetStatus().RelayedPeers, 4)
	require.False(t, n.nodes[5].GetReport().IsInMinority)
	n.run(2 * time.Second)
	require.True(t, n.nodes[5].GetReport().IsInMinority)
}

func TestNodeThatRejoinsFindsItsBrokenLinksAtOnce(t *testing.T) {
	n := startTestNetwork(t, 6)
	node, member := n.nodes[5], n.current.Members[5]
	n.changeMap(func(next *clustermap.Map) { next.Members = next.Members[:5] })
	n.breakLinks(5, 0, 1, 2, 3, 4)
	n.run(tickInterval)
	member.Process, member.Incarnation = member.Incarnation, member.Incarnation+1
	n.changeMap(func(next *clustermap.Map) { next.Members = append(next.Members, member) })
	n.run(2 * DefaultConfig().PeerTimeout)
	require.True(t, node.GetReport().IsInMinority)
}
