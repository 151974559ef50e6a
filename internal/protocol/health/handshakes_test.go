package health

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// The oldest member connects to nobody by itself. It has heard from nodes 2 and 3, and its handshake with node 1 does not end.
func TestSlowHandshakeCausesNoFurtherHandshakes(t *testing.T) {
	for offset := range 5 {
		checkSlowHandshake(t, time.Duration(offset)*tickInterval)
	}
}

// The choice of relays depends on startDelay.
func checkSlowHandshake(t *testing.T, startDelay time.Duration) {
	n := newTestNetwork(t, 30)
	n.now += startDelay
	node, slowFlow := n.nodes[0], flow{0, 1, wire.DataLane}
	node.config.IsHandshaking = func(address string, _ wire.Lane) bool { return address == "1" }
	n.breakLinks(0, 1)
	isContacted := map[int]bool{2: true, 3: true}
	for _, peer := range node.directory.Load().observed {
		isContacted[int(peer.getMember().Incarnation)-1] = true
	}
	for _, other := range n.nodes[4:] {
		other.isPaused = !isContacted[other.index]
	}
	n.getDelay = func(sent packet) time.Duration {
		var envelope Envelope
		if header, body, _ := wire.SplitFrame(sent.frame); IsEnvelope(sent.frame) {
			require.NoError(t, header.Decode(body, &envelope))
		}
		require.True(t, sent.from != 0 || envelope.IsForwarded || isContacted[sent.to], "node 0 connects to node %d", sent.to)
		return 0
	}
	n.run(700*time.Millisecond, slowFlow)
	require.Equal(t, -1, n.getRelay(slowFlow), "most handshakes end sooner")
	n.run(2*time.Second, slowFlow)
	n.requireReplies(slowFlow)
}

// startHandshake makes the first frame from node 0 to node 1 begin a handshake that does not end.
// It returns the number of frames that node 0 has since sent through relays or on the control lane.
func startHandshake(n *testNetwork) (detourCount *int) {
	detourCount, isHandshaking := new(int), false
	n.nodes[0].config.IsHandshaking = func(address string, _ wire.Lane) bool { return address == "1" && isHandshaking }
	n.getDelay = func(sent packet) time.Duration {
		if sent.from == 0 && (IsEnvelope(sent.frame) || sent.lane == wire.ControlLane) {
			*detourCount++
		}
		if sent.from == 0 && sent.to == 1 {
			isHandshaking = true
			return time.Hour
		}
		return 0
	}
	return detourCount
}

// The test of a link opens its connection, so the handshake is unknown when the round begins.
func TestQueueOfHandshakesGetsTimeForSizeOfCluster(t *testing.T) {
	const nodeCount, sizeFactor = 130, 2
	n := newTestNetwork(t, nodeCount)
	for _, other := range n.nodes[1:] {
		other.isPaused = true
	}
	node, detourCount := n.nodes[0], startHandshake(n)
	node.directory.Load().observed = nil
	node.FindPeer("2").RecordFrame()
	n.run(tickInterval)
	node.dataRouter.beginSearch(node.FindPeer("1"), causeOtherLinks, n.now)

	n.run(sizeFactor * maxBackoffFactor * testLease / testsPerLease)
	require.Zero(t, *detourCount)
	n.run(2 * tickInterval)
	require.Equal(t, 1, *detourCount, "one test through node 2, and no control connection")
}

func TestSearchesOfControlLaneReuseTheirRelays(t *testing.T) {
	n := startTestNetwork(t, 30)
	leader, contacted := n.nodes[1], map[int]bool{}
	n.getDelay = func(sent packet) time.Duration {
		if sent.from == 9 && sent.lane == wire.ControlLane {
			contacted[sent.to] = true
		}
		return 0
	}
	var firstCount int
	for range 5 {
		leader.isPaused = true
		n.run(testLease, flow{9, 1, wire.ControlLane})
		leader.isPaused = false
		n.run(DefaultConfig().ConnectionTimeout + time.Second) // For so long, the late replies delay a search.
		firstCount = cmp.Or(firstCount, len(contacted))
	}
	require.Greater(t, firstCount, 2)
	require.Len(t, contacted, firstCount)
}

// B4
func TestMarkersOfLargeClusterAreRepeatedLessOften(t *testing.T) {
	countMarkers := func(memberCount int) (markerCount int) {
		n := newTestNetwork(t, memberCount)
		n.getDelay = func(packet) time.Duration { markerCount++; return 0 }
		for range 1000 {
			n.now += tickInterval
			n.nodes[0].FindPeer("1").HasConsumed(n.now)
		}
		return markerCount
	}
	require.InDelta(t, countMarkers(3)/2, countMarkers(130), 2)
}

// D2
func TestFormerPeersAddNoPingsInLargeCluster(t *testing.T) {
	n := newTestNetwork(t, 140)
	for _, other := range n.nodes[1:] {
		other.isPaused = true // So each sample is due.
	}
	countSamples := func() (sampleCount int) {
		n.getDelay = func(sent packet) time.Duration {
			var ping Ping
			if header, body, _ := wire.SplitFrame(sent.frame); !IsEnvelope(sent.frame) && header.Decode(body, &ping) == nil && ping.SentAt != 0 {
				sampleCount++
			}
			return 0
		}
		n.run(2 * time.Second)
		return sampleCount
	}
	steadyCount := countSamples()
	n.changeMap(func(next *clustermap.Map) {
		next.Members = slices.DeleteFunc(next.Members, func(member clustermap.Member) bool { return member.Zone == "2" && member.Incarnation > 105 })
	})
	require.InDelta(t, steadyCount, countSamples(), float64(steadyCount/5))
	require.Greater(t, len(n.nodes[0].sampler.observed), 4)
}
