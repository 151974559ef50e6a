package quantile

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEstimateExceedsItsShareOfSamples(t *testing.T) {
	const sampleCount = 100_000
	for rank, expectedShare := range map[Rank]float64{LowerQuartile: 0.25, Median: 0.5} {
		random, lowerCount := rand.New(rand.NewPCG(1, 0)), 0
		var estimate time.Duration
		for range sampleCount {
			sample := time.Duration(random.ExpFloat64() * float64(time.Second))
			if sample < estimate {
				lowerCount++
			}
			estimate = rank.Update(estimate, sample)
		}
		require.InDelta(t, expectedShare, float64(lowerCount)/sampleCount, 0.02)
	}
}
