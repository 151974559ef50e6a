package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// The link models TCP: a lost segment delays itself and all later ones by a retransmission timeout, which doubles.
func TestLinkWithHeavyLossIsRelayed(t *testing.T) {
	const lossRate, retransmissionTimeout, tickCount = 0.3, 200 * time.Millisecond, 2000
	n, f, random := startTestNetwork(t, 6), flow{4, 5, wire.DataLane}, rand.New(rand.NewPCG(1, 1))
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
	knownissue.ExpectFailure(t, "K35", func(t knownissue.T) { require.Less(t, stalledCount, tickCount/4, "ticks on a stalled direct link") })
}
