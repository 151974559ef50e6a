package report

import (
	"time"

	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// minSliceSize is the fewest written records from which stalls are extrapolated.
const minSliceSize = 100

func (b *builder) buildEvent(index int) Event {
	event, totals := &b.load.Events[index], &b.totals.Events[index]
	built := Event{
		Action:                    event.Action,
		AtSeconds:                 Figure(event.At),
		WindowEndSeconds:          Figure(event.GetWindowEnd().Seconds()),
		HitsLeader:                totals.HitsLeader,
		HitsVoter:                 totals.HitsVoter,
		ResumeSeconds:             Figure(totals.ResumeTime.Seconds()),
		UnaffectedP99:             buildLatency(&totals.Unaffected).P99,
		RedundancyRestoredSeconds: b.measureRestoration(event),
		TakeoversPerSecond:        b.measureTakeoverRate(event),
		Traffic:                   buildTraffic(&totals.Window, b.measureWindow(index)),
	}
	built.MaxStallSeconds = built.Latency.All.Max / 1e6
	if event.DisplacesDevices() {
		built.DisplacedDevices = len(b.schedule.EventKeys[index])
	}
	if totals.ResumedCount < int64(built.DisplacedDevices) {
		built.ResumeSeconds = Never
	}
	otherCount := b.load.Records
	if measure.LosesOwner(event) {
		otherCount -= built.DisplacedDevices
	}
	built.StalledFraction = min(1, computeRatio(Figure(totals.StalledDisplaced)+estimateStalls(totals, otherCount), b.load.Records))
	return built
}

// estimateStalls returns how many of the records that kept their owner stalled.
// An idle record shows no stall, so the written ones stand in for all.
func estimateStalls(totals *measure.Event, recordCount int) Figure {
	estimate := Figure(totals.StalledOthers)
	for _, slice := range totals.Slices {
		if slice.WrittenCount >= minSliceSize {
			estimate = max(estimate, computeRatio(slice.StalledCount, slice.WrittenCount)*Figure(recordCount))
		}
	}
	return estimate
}

// measureRestoration returns the time from event to the end of the first
// degraded period that overlaps its window, or 0 if there is none.
func (b *builder) measureRestoration(event *workload.Event) Figure {
	if len(event.Nodes) == 0 {
		return 0
	}
	wasDegraded, searchEnd := false, event.GetWindowEnd()
	if event.Action == workload.Kill {
		// No node may be left to notice a kill within its window.
		searchEnd = max(searchEnd, b.findNextFault(event))
	}
	var epoch uint64
	for index := int(event.At.Duration() / worker.SampleInterval); index < len(b.totals.Timeline); index++ {
		interval, end := &b.totals.Timeline[index], time.Duration(index+1)*worker.SampleInterval
		if interval.Epoch == 0 || interval.Epoch < epoch {
			continue // only nodes with an older view were sampled
		}
		epoch = interval.Epoch
		switch {
		case interval.IsDegraded:
			wasDegraded = true
		case wasDegraded:
			return Figure((end - event.At.Duration()).Seconds())
		case end >= searchEnd:
			return 0
		}
	}
	if wasDegraded {
		return Never
	}
	return 0
}

// findNextFault returns the time of the first fault after event, or workload.Forever.
func (b *builder) findNextFault(event *workload.Event) time.Duration {
	next := workload.Forever
	for _, other := range b.load.Events {
		if len(other.Nodes) > 0 && other.At > event.At {
			next = min(next, other.At.Duration())
		}
	}
	return next
}

// measureTakeoverRate uses the whole window of an event that has no duration.
func (b *builder) measureTakeoverRate(event *workload.Event) Figure {
	end := event.GetWindowEnd()
	if event.Duration > 0 {
		end = event.GetEnd()
	}
	firstIndex := int(event.At.Duration().Round(worker.SampleInterval) / worker.SampleInterval)
	endIndex := max(firstIndex+1, int(end.Round(worker.SampleInterval)/worker.SampleInterval))
	var count int64
	for index := firstIndex; index < min(endIndex, len(b.totals.Timeline)); index++ {
		count += b.totals.Timeline[index].Takeovers
	}
	return computeRatio(count, float64(endIndex-firstIndex)*worker.SampleInterval.Seconds())
}
