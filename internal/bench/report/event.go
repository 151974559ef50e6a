package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// minSliceSize is the fewest used records from which stalls are extrapolated.
const minSliceSize = 100

func (b *builder) buildEvent(index int) Event {
	event, totals := &b.load.Events[index], &b.totals.Events[index]
	built := Event{
		Index:                     index,
		Action:                    event.Action,
		Nodes:                     event.ListNodes(),
		AtSeconds:                 Figure(event.At),
		WindowEndSeconds:          Figure(event.GetWindowEnd().Seconds()),
		HitsLeader:                totals.HitsLeader,
		HitsVoter:                 totals.HitsVoter,
		SlowestNodes:              listSlowestNodes(totals.Resumptions),
		UnaffectedP99:             buildLatency(&totals.Unaffected).P99,
		RedundancyRestoredSeconds: b.measureRestoration(event),
		BacklogDrainedSeconds:     b.measureBacklogDrain(event),
		LatencyNormalSeconds:      b.measureLatencyRecovery(event),
		Unowned:                   b.buildUnowned(event, totals.Unowned),
		Traffic:                   buildTraffic(&totals.Window, b.totals.Takeovers.GetSummary(index), b.measureWindow(index)),
	}
	sum, seconds := b.sumEvent(event, 0)
	built.GoodputPerSecond, built.TakeoversPerSecond = computeRatio(sum.Completed, seconds), computeRatio(sum.Takeovers, seconds)
	if b.load.StableNodes > 0 && event.IsFault() {
		built.HealthySeconds = new(b.measureTimeToHealth(event))
	}
	if event.RestartAfter != nil {
		if built.ReadySeconds = Figure(totals.MaxReadyTime.Seconds()); totals.ReadyCount < len(built.Nodes) {
			built.ReadySeconds = Never
		}
	}
	built.MaxStallSeconds = max(built.Latency.All.Max, built.Latency.Unlock.Max) / 1e6
	if event.DisplacesDevices() {
		built.DisplacedDevices = len(b.schedule.EventKeys[index])
	}
	resumeTimes := totals.ResumeTimes
	if event.HasResumption() {
		resumeTimes.InfiniteCount = int64(len(b.schedule.EventKeys[index])) - resumeTimes.CountAll()
	}
	sum, seconds = b.sumEvent(event, min(resumeTimes.GetQuantile(1), (b.load.Duration-event.At).Duration()))
	built.ConnectedGoodputPerSecond, built.ConnectedP99 = computeRatio(sum.Connected, seconds), getP99(&sum.ConnectedLatency)
	getResumeTime := func(quantile float64) Figure { return convertDuration(resumeTimes.GetQuantile(quantile), time.Second) }
	built.ResumeP50Seconds, built.ResumeP99Seconds, built.ResumeSeconds = getResumeTime(0.5), getResumeTime(0.99), getResumeTime(1)
	otherCount := b.load.Records
	if measure.LosesOwner(event) {
		otherCount -= built.DisplacedDevices
	}
	// An idle record shows no stall, so the written ones stand in for all.
	stalledOthers := max(Figure(totals.StalledOthers), findWorstSlice(totals.WriteSlices)*Figure(otherCount))
	built.StalledFraction = min(1, computeRatio(Figure(totals.StalledDisplaced)+stalledOthers, b.load.Records))
	built.StalledLookupFraction = findWorstSlice(totals.LookupSlices)
	return built
}

func listSlowestNodes(resumptions []measure.Resumption) (nodes []NodeResumption) {
	for node, resumption := range resumptions {
		if resumption.DeviceCount > 0 {
			nodes = append(nodes, NodeResumption{Node: node, Devices: resumption.DeviceCount, ResumeSeconds: Figure(resumption.MaxTime.Seconds())})
		}
	}
	slices.SortStableFunc(nodes, func(a, b NodeResumption) int { return cmp.Compare(b.ResumeSeconds, a.ResumeSeconds) })
	return nodes[:min(len(nodes), worker.SlowestNodeCount)]
}

// findWorstSlice returns the highest share of stalled records in any of slices.
func findWorstSlice(slices []measure.Slice) (fraction Figure) {
	for _, slice := range slices {
		if slice.UsedCount >= minSliceSize {
			fraction = max(fraction, computeRatio(slice.StalledCount, slice.UsedCount))
		}
	}
	return fraction
}

// measureRestoration returns the time from event to the end of the first
// degraded period that overlaps its window, or 0 if there is none.
func (b *builder) measureRestoration(event *workload.Event) Figure {
	if !event.IsFault() {
		return 0
	}
	wasDegraded, searchEnd := false, event.GetWindowEnd()
	if event.Action == workload.Kill {
		// No node may be left to notice a kill within its window.
		const maxNoticeDelay = 10 * time.Second
		_, restartEnd := event.GetRestartWindow()
		searchEnd = max(searchEnd, min(b.findNextFault(event), max(searchEnd, restartEnd)+maxNoticeDelay))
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

// measureTimeToHealth returns the time from event to the end of the last unhealthy interval before the next fault.
func (b *builder) measureTimeToHealth(event *workload.Event) Figure {
	firstIndex := findIntervalIndex(event.At.Duration())
	endIndex := min(len(b.totals.Timeline), findIntervalIndex(min(b.findNextFault(event), b.load.Duration.Duration())))
	for index := endIndex - 1; index >= firstIndex; index-- {
		if !b.totals.Timeline[index].IsUnhealthy {
			continue
		}
		if index == endIndex-1 {
			return Never
		}
		return computeRatio(index+1-firstIndex, intervalsPerSecond)
	}
	return 0
}

// findNextFault returns the time of the first fault after event, or workload.Forever.
func (b *builder) findNextFault(event *workload.Event) time.Duration {
	next := workload.Forever
	for _, other := range b.load.Events {
		if other.IsFault() && other.At > event.At {
			next = min(next, other.At.Duration())
		}
	}
	return next
}

// sumEvent merges the timeline for the event's duration, or for its whole window if it has none,
// but for at least minLength. It also returns the length of that time.
func (b *builder) sumEvent(event *workload.Event, minLength time.Duration) (sum *measure.Interval, seconds float64) {
	end := event.GetWindowEnd()
	if event.Duration > 0 {
		end = event.GetEnd()
	}
	if b.totals.Failure != nil {
		end = min(end, b.totals.Failure.At)
	}
	firstIndex := findIntervalIndex(event.At.Duration())
	endIndex := max(firstIndex+1, findIntervalIndex(max(end, event.At.Duration()+minLength)))
	return b.sumIntervals(firstIndex, endIndex), float64(endIndex-firstIndex) * worker.SampleInterval.Seconds()
}
