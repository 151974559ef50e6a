package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// forEachLane runs test on nine nodes, with a flow between two that are no coordinators.
func forEachLane(t *testing.T, test func(t *testing.T, n *testNetwork, f flow)) {
	for name, lane := range map[string]wire.Lane{"control": wire.ControlLane, "data": wire.DataLane, "bulk": wire.BulkLane} {
		t.Run(name, func(t *testing.T) { test(t, startTestNetwork(t, 9), flow{4, 5, lane}) })
	}
}

func TestBrokenLinkIsRelayedUntilItIsRepaired(t *testing.T) {
	for _, directions := range [][][2]int{{{4, 5}}, {{5, 4}}, {{4, 5}, {5, 4}}} {
		forEachLane(t, func(t *testing.T, n *testNetwork, f flow) {
			for _, direction := range directions {
				n.isBroken[direction] = true
			}
			n.run(time.Second, f)
			n.requireReplies(f)
			require.Equal(t, []string{"5"}, n.nodes[4].GetStatus().RelayedPeers)

			clear(n.isBroken)
			n.requireReplies(f)
			n.requireReplies(f)
			require.Zero(t, n.countRelayedPaths())
		})
	}
}

// The end whose relay still works may keep receiving frames.
func TestRaceRelayOfOneEndDies(t *testing.T) {
	for _, isRelayOfReplies := range []bool{false, true} {
		forEachLane(t, func(_ *testing.T, n *testNetwork, f flow) {
			n.breakLinks(4, 5)
			n.run(time.Second, f)
			relay := n.getRelay(f)
			if isRelayOfReplies {
				relay = n.getRelay(flow{f.to, f.from, f.lane})
			}
			n.nodes[relay].isPaused = true
			n.run(time.Second, f)
			n.requireReplies(f)
		})
	}
}

func TestRacePausedPeerResumesDuringSearch(t *testing.T) {
	for pause := tickInterval; pause < time.Second; pause += tickInterval {
		n := startTestNetwork(t, 6)
		flows := []flow{{4, 5, wire.ControlLane}, {4, 5, wire.DataLane}}
		n.nodes[5].isPaused = true
		n.run(pause, flows...)
		n.nodes[5].isPaused = false
		// It reads the direct connections last.
		for index := range n.inFlight {
			if n.inFlight[index].from == 4 {
				n.inFlight[index].dueAt = n.now + 4*tickInterval
			}
		}
		for range 50 {
			n.run(tickInterval, flows...)
			require.Zero(t, n.countRelayedPaths(), "pause of %v", pause)
		}
	}
}

func TestRaceDuplicatesArriveAfterReturnToDirectLink(t *testing.T) {
	forEachLane(t, func(t *testing.T, n *testNetwork, f flow) {
		var history []packet
		n.getDelay = func(sent packet) time.Duration { history = append(history, sent); return 0 }
		n.breakLinks(4, 5)
		n.run(time.Second, f)
		clear(n.isBroken)
		n.run(2*time.Second, f)
		n.inFlight = append(n.inFlight, history...)
		for range 50 {
			n.run(tickInterval, f)
			require.Zero(t, n.countRelayedPaths())
		}
	})
}

func TestLinkThatFlapsEverySecondStaysRelayed(t *testing.T) {
	forEachLane(t, func(t *testing.T, n *testNetwork, f flow) {
		n.breakLinks(4, 5)
		n.run(time.Second, f)
		for range 20 {
			clear(n.isBroken)
			n.run(600*time.Millisecond, f)
			n.breakLinks(4, 5)
			require.Equal(t, 2, n.countRelayedPaths())
			n.run(400*time.Millisecond, f)
		}
	})
}

func TestQueueOnDirectLinkIsNotBypassed(t *testing.T) {
	forEachLane(t, func(t *testing.T, n *testNetwork, f flow) {
		n.getDelay = func(sent packet) time.Duration {
			if sent.from == 4 && sent.to == 5 {
				return time.Second
			}
			return 0
		}
		n.run(2*time.Second, f)
		for range 500 {
			n.run(tickInterval, f)
			require.Zero(t, n.countRelayedPaths())
		}
	})
}

func TestUnreliableRelayIsReplacedWithoutLoss(t *testing.T) {
	for _, change := range []func(*clustermap.Member){
		func(relay *clustermap.Member) { relay.Draining = true },
		func(relay *clustermap.Member) { relay.Demotion = clustermap.Slow },
	} {
		forEachLane(t, func(t *testing.T, n *testNetwork, f flow) {
			n.breakLinks(4, 5)
			n.run(time.Second, f)
			relay := n.getRelay(f)
			n.changeMap(func(next *clustermap.Map) { change(&next.Members[relay]) })
			n.requireReplies(f)
			require.NotContains(t, []int{relay, -1}, n.getRelay(f))
		})
	}
}

func TestOneBrokenLinkRevealsSplitOfTwoZones(t *testing.T) {
	n := startTestNetwork(t, 9)
	for _, from := range []int{1, 4, 7} {
		n.breakLinks(from, 2, 5, 8)
	}
	n.run(2*time.Second, flow{4, 5, wire.DataLane})
	require.Equal(t, 2*3*3, n.countRelayedPaths())
	require.False(t, n.nodes[4].GetStatus().IsInMinority)
}

// The coordinator of the third zone fails together with the link between the other two.
func TestControlLaneFindsRelayInThirdZoneWithinLease(t *testing.T) {
	n, renewals := startTestNetwork(t, 30), flow{4, 2, wire.ControlLane}
	n.nodes[0].isPaused = true
	for from := 1; from < 30; from += 3 {
		for to := 2; to < 30; to += 3 {
			n.breakLinks(from, to)
		}
	}
	n.run(testLease*3/4, renewals)
	require.NotEqual(t, -1, n.getRelay(renewals))
}

func TestControlLaneTestsNoRelayThatDataLaneCannotReach(t *testing.T) {
	n := startTestNetwork(t, 9)
	n.breakLinks(2, 1, 4, 7)
	n.run(time.Second, flow{2, 1, wire.DataLane})
	node := n.nodes[2]
	for seed := range uint64(20) {
		relays := node.controlRouter.selectRelays(node.FindPeer("0"), seed)
		require.Len(t, relays, 1)
		require.NotEqual(t, "1", relays[0].getMember().Zone)
	}
}

func TestInvalidEnvelopeIsRejected(t *testing.T) {
	node := newTestNetwork(t, 2).nodes[0]
	for _, envelope := range []Envelope{{}, {Lane: 9, Frame: []byte{requestKind}}, {Frame: []byte{byte(KindEnvelope)}}} {
		_, _, err := node.OpenEnvelope("1", wire.AppendFrame(nil, wire.Header{}, &envelope))
		require.ErrorIs(t, err, wire.ErrMalformed)
	}
}

func TestSpareCopyOfFormat5IsRelayedOnDataLane(t *testing.T) {
	frame := wire.AppendFrame(nil, wire.Header{}, &Envelope{Lane: wire.DataLane, Frame: []byte{requestKind}})
	_, body, err := wire.SplitFrame(frame)
	require.NoError(t, err)
	body[0] = byte(spareLane)

	var envelope Envelope
	require.NoError(t, wire.Decode(body, &envelope))
	require.Equal(t, wire.DataLane, envelope.Lane)
}
