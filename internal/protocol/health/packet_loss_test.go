package health

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// The link models TCP: a lost segment delays itself and all later ones by a retransmission timeout, which doubles.
func TestLinkWithHeavyLossIsRelayed(t *testing.T) {
	const lossRate, retransmissionTimeout, tickCount = 0.3, 200 * time.Millisecond, 2000
	n, f, random := startTestNetwork(t, 6), flow{4, 5, wire.DataLane}, rand.New(rand.NewPCG(1, 1))
	n.nodes[f.from].config.IsLosingPackets = func(address string, _ wire.Lane) bool { return address == "5" }
	var blockedUntil time.Duration
	n.getDelay = func(sent packet) time.Duration {
		if sent.from != f.from || sent.to != f.to {
			return 0
		}
		if blockedUntil < n.now {
			blockedUntil = n.now
			for timeout := retransmissionTimeout; random.Float64() < lossRate; timeout *= 2 {
				blockedUntil += timeout
			}
		}
		return blockedUntil - n.now
	}
	stalledCount := 0
	for range tickCount {
		if n.run(tickInterval, f); blockedUntil > n.now && n.countRelayedPaths() == 0 {
			stalledCount++
		}
	}
	require.Less(t, stalledCount, tickCount/4, "ticks on a stalled direct link")

	n.nodes[f.from].config.IsLosingPackets, n.getDelay = nil, func(packet) time.Duration { return 0 }
	n.run(30*time.Second, f)
	require.Zero(t, n.countRelayedPaths())
}

func TestNodeWhoseLinksLosePacketsDoesNotResign(t *testing.T) {
	n := startTestNetwork(t, 6)
	n.nodes[5].config.IsLosingPackets = func(address string, _ wire.Lane) bool { return address != "0" }
	n.breakLinks(5, 1, 2, 3, 4)
	n.nodes[5].assessment.IsSuspected = true
	n.run(time.Second)
	clear(n.isBroken)
	n.run(5 * time.Second)
	require.Len(t, n.nodes[5].GetStatus().RelayedPeers, 4)
	require.False(t, n.nodes[5].GetReport().IsInMinority)
}

// Node 2 relays between 0 and 1, whose direct link delivers but counts as lossy.
func TestLossyLinkLeavesRelayThatFails(t *testing.T) {
	faults := map[string]struct {
		inject  func(*testNetwork)
		timeout time.Duration
	}{
		"killed":            {func(n *testNetwork) { n.breakLinks(2, 0, 1) }, testLease * 3 / 4},
		"frozen":            {func(n *testNetwork) { n.nodes[2].isPaused = true }, testLease * 3 / 4},
		"cut from one end":  {func(n *testNetwork) { n.breakLinks(2, 1) }, testLease * 3 / 4},
		"one direction cut": {func(n *testNetwork) { n.isBroken[[2]int{2, 1}] = true }, testLease * 3 / 4},
		"slow": {func(n *testNetwork) {
			n.getDelay = func(sent packet) time.Duration {
				if sent.from == 2 {
					return testLease
				}
				return 0
			}
		}, testLease * 3 / 4},
		"expelled": {func(n *testNetwork) {
			n.changeMap(func(next *clustermap.Map) { next.Members = slices.Delete(next.Members, 2, 3) })
		}, 3 * testLease},
		"draining": {func(n *testNetwork) {
			n.changeMap(func(next *clustermap.Map) { next.Members[2].Draining = true })
		}, 3 * testLease},
	}
	for name, fault := range faults {
		for _, lane := range []wire.Lane{wire.ControlLane, wire.DataLane} {
			t.Run(fmt.Sprint(name, " on lane ", lane), func(t *testing.T) {
				n, forward, backward := startTestNetwork(t, 3), flow{0, 1, lane}, flow{1, 0, lane}
				for _, node := range n.nodes[:2] {
					node.config.IsLosingPackets = func(address string, _ wire.Lane) bool { return address != "2" }
				}
				n.breakLinks(0, 1)
				n.run(time.Second, forward, backward)
				clear(n.isBroken)
				n.run(5*time.Second, forward, backward)
				require.Equal(t, []int{2, 2}, []int{n.getRelay(forward), n.getRelay(backward)})

				fault.inject(n)
				n.run(fault.timeout, forward, backward)
				require.Equal(t, []int{-1, -1}, []int{n.getRelay(forward), n.getRelay(backward)})

				n.nodes[0].FindPeer("1").hasLateReply.Store(true)
				for range 100 {
					n.run(tickInterval, forward, backward)
					require.Equal(t, -1, n.getRelay(forward), "the search for a better path selected the same relay")
				}
			})
		}
	}
}

// Only the members with the most failing links may resign, so such links would keep another member from it (M8).
func TestLossyLinksCountAsFailingOnlyOnceTheyBreak(t *testing.T) {
	n := startTestNetwork(t, 6)
	node := n.nodes[5]
	node.config.IsLosingPackets = func(address string, _ wire.Lane) bool { return address != "0" }
	n.breakLinks(5, 1, 2, 3, 4)
	node.assessment.IsSuspected = true
	n.run(time.Second)
	clear(n.isBroken)
	n.run(2 * time.Second)
	for range 100 {
		n.run(100 * time.Millisecond)
		require.Len(t, node.GetStatus().RelayedPeers, 4)
		require.Zero(t, node.GetReport().FailingLinkCount)
	}

	n.breakLinks(5, 1, 2, 3, 4)
	n.run(DefaultConfig().PeerTimeout + testLease)
	require.Equal(t, 4, node.GetReport().FailingLinkCount)
	require.True(t, node.GetReport().IsInMinority)
}
