package membership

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

// surveyClocks compares the members' wall clocks with cluster time.
func (d *leader) surveyClocks() {
	t, members := &d.time, d.getMap().Members
	var survey clockSurvey
	offsets := make([]time.Duration, 0, len(members))
	for _, member := range members {
		sample := &d.leases.members[member.Incarnation].time
		if !sample.exists() {
			continue
		}
		offset := t.measureOffset(sample)
		offsets = append(offsets, offset)
		if offset.Abs() >= minOutlierOffset {
			survey.Outliers = append(survey.Outliers, memberOffset{member.Incarnation, offset})
		}
	}
	if len(offsets) > 0 {
		survey.MedianOffset = findLowerMedian(offsets)
		// The first members after a restart are no majority by themselves.
		clockCount := max(len(members), len(d.coordinator.state.Coordinators.Current))
		survey.HasAgreement = 2*countAgreeing(offsets, survey.MedianOffset) > clockCount
		// The upper median keeps one slow clock of two from causing refusals.
		survey.IsAhead = offsets[len(offsets)/2] < -maxTimeLead
		survey.WrongCount = len(offsets) - countAgreeing(offsets, 0)
	}
	slices.SortStableFunc(survey.Outliers, func(a, b memberOffset) int { return cmp.Compare(b.Offset.Abs(), a.Offset.Abs()) })
	survey.Outliers = survey.Outliers[:min(len(survey.Outliers), maxOutlierCount)]
	t.survey, t.surveyedAt = survey, t.current.Monotonic
}

// measureOffset prefers the member's own estimate, which was read together with
// its wall clock, so that the renewal's delay does not count as an offset.
func (t *timeSource) measureOffset(sample *timeSample) time.Duration {
	if sample.IsSynchronized {
		return sample.sentAt.Wall - sample.Estimate
	}
	return sample.sentAt.Wall - (t.current.Cluster - (t.current.Monotonic - sample.receivedAt))
}

// countAgreeing returns the number of values within MaxClockOffset of center.
func countAgreeing(values []time.Duration, center time.Duration) (count int) {
	for _, value := range values {
		if (value - center).Abs() <= MaxClockOffset {
			count++
		}
	}
	return count
}
