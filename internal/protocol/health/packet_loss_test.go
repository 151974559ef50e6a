package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
