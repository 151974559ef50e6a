// Package quantile follows a quantile of a stream of durations in constant space.
package quantile

import "time"

// Rank is the share of the samples that an estimate exceeds, in eighths.
type Rank time.Duration

// The ranks. A sample moves a median by a sixteenth.
const (
	LowerOctile   Rank = 1
	LowerQuartile Rank = 2
	Median        Rank = 4

	totalRank   = 8
	stepDivisor = 64
)

// MinEstimate keeps the steps above zero.
const MinEstimate = 100 * time.Microsecond

// Update returns estimate after one step towards sample. The steps balance where the share of lower samples is r.
func (r Rank) Update(estimate, sample time.Duration) time.Duration {
	weight := time.Duration(r)
	if sample < estimate {
		weight -= totalRank
	}
	return max(estimate+estimate*weight/stepDivisor, MinEstimate)
}
