package clustertime

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MaxClockOffset is the largest difference between two clocks that agree (T1).
	MaxClockOffset = time.Second
	// maxTimeLead is how far cluster time may be ahead of most wall clocks before
	// absolute deadlines are refused (T7).
	maxTimeLead = 10 * time.Second
	// minOutlierOffset and maxOutlierCount limit the offsets that every grant lists.
	minOutlierOffset = 100 * time.Millisecond
	maxOutlierCount  = 32
)

// surveyClocks compares the stable members' wall clocks with cluster time.
func (s *Source) surveyClocks() {
	current := s.leader.GetMap()
	var survey Survey
	offsets := make([]time.Duration, 0, current.CountStableMembers())
	for member := range current.ListStableMembers() {
		sample := s.leader.GetSample(member.Incarnation)
		if !sample.exists() {
			continue
		}
		offset := s.measureOffset(sample)
		offsets = append(offsets, offset)
		if offset.Abs() >= minOutlierOffset {
			survey.Outliers = append(survey.Outliers, memberOffset{member.Incarnation, offset})
		}
	}
	if len(offsets) > 0 {
		survey.MedianOffset = findLowerMedian(offsets)
		// The first members after a restart are no majority by themselves.
		clockCount := max(current.CountStableMembers(), len(s.leader.GetCoordinators()))
		survey.HasAgreement = 2*countAgreeing(offsets, survey.MedianOffset, MaxClockOffset) > clockCount
		// The upper median keeps one slow clock of two from causing refusals.
		survey.IsAhead = offsets[len(offsets)/2] < -maxTimeLead
		survey.WrongCount = len(offsets) - countAgreeing(offsets, 0, MaxClockOffset)
	}
	slices.SortStableFunc(survey.Outliers, func(a, b memberOffset) int { return cmp.Compare(b.Offset.Abs(), a.Offset.Abs()) })
	survey.Outliers = survey.Outliers[:min(len(survey.Outliers), maxOutlierCount)]
	s.survey, s.surveyedAt = survey, s.current.Monotonic
}

// measureOffset prefers the member's own estimate, which was read together with
// its wall clock, so that the renewal's delay does not count as an offset.
func (s *Source) measureOffset(sample *Sample) time.Duration {
	if sample.IsSynchronized {
		return sample.sentAt.Wall - sample.Estimate
	}
	return sample.sentAt.Wall - (s.current.Cluster - (s.current.Monotonic - sample.receivedAt))
}

// countAgreeing returns the number of values within tolerance of center.
func countAgreeing(values []time.Duration, center, tolerance time.Duration) (count int) {
	for _, value := range values {
		if (value - center).Abs() <= tolerance {
			count++
		}
	}
	return count
}

// findLowerMedian sorts values, which must not be empty.
func findLowerMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
