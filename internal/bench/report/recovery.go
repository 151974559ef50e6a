package report

import (
	"time"

	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

const (
	// normalLatencyFactor is the multiple of the baseline's p99 up to which a p99 is normal.
	normalLatencyFactor = 2
	intervalsPerSecond  = int(time.Second / worker.SampleInterval)
)

func findIntervalIndex(at time.Duration) int {
	return int(at.Round(worker.SampleInterval) / worker.SampleInterval)
}

func getP99(histogram *measure.Histogram) Figure {
	return convertDuration(histogram.GetQuantile(0.99), time.Microsecond)
}

func getBacklogGrowth(interval *measure.Interval) int64 {
	return interval.Offered - interval.Completed - interval.Superseded
}

// sumIntervals merges the timeline from firstIndex to before endIndex.
func (b *builder) sumIntervals(firstIndex, endIndex int) *measure.Interval {
	sum := new(measure.Interval)
	for index := firstIndex; index < min(endIndex, len(b.totals.Timeline)); index++ {
		sum.Merge(&b.totals.Timeline[index])
	}
	return sum
}

// sumBaseline returns the time before the first event. The rest of the steady
// state is no baseline, because a slow recovery extends into it.
func (b *builder) sumBaseline() *measure.Interval {
	end := b.load.Duration
	for _, event := range b.load.Events {
		end = min(end, event.At)
	}
	return b.sumIntervals(0, findIntervalIndex(end.Duration()))
}

// measureBacklogDrain returns the time from the end of the event's duration until
// no more operations are outstanding than the workload schedules in one interval.
// It is Never if an operation that was scheduled from the event until then never succeeded.
func (b *builder) measureBacklogDrain(event *workload.Event) Figure {
	firstIndex, endIndex := findIntervalIndex(event.At.Duration()), findIntervalIndex((event.At + event.Duration).Duration())
	var backlog int64
	for index := range b.totals.Timeline {
		interval := &b.totals.Timeline[index]
		backlog += getBacklogGrowth(interval)
		rate := (b.load.OpsPerSecond + b.load.HotKeys.OpsPerSecond) * b.load.GetRateFactor(time.Duration(index+1)*worker.SampleInterval)
		switch {
		case index < firstIndex:
		case interval.Latency.InfiniteCount > 0:
			return Never
		case index+1 >= endIndex && float64(backlog) <= rate*worker.SampleInterval.Seconds():
			return computeRatio(index+1-endIndex, intervalsPerSecond)
		}
	}
	return Never
}

// measureLatencyRecovery returns the time from the end of the event's duration to
// the first two consecutive seconds of traffic that each have a normal p99.
func (b *builder) measureLatencyRecovery(event *workload.Event) Figure {
	limit := normalLatencyFactor * getP99(&b.sumBaseline().Latency)
	isNormal := func(index int) bool {
		p99 := getP99(&b.sumIntervals(index, index+intervalsPerSecond).Latency)
		return p99 != Never && p99 <= limit
	}
	endIndex := findIntervalIndex((event.At + event.Duration).Duration())
	for index := endIndex; index+2*intervalsPerSecond <= findIntervalIndex(b.load.Duration.Duration()); index++ {
		if isNormal(index) && isNormal(index+intervalsPerSecond) {
			return computeRatio(index-endIndex, intervalsPerSecond)
		}
	}
	return Never
}

func (b *builder) buildUnowned(event *workload.Event, seconds []measure.UnownedSecond) *Unowned {
	if !event.IsFault() {
		return nil
	}
	baseline := b.sumBaseline()
	built := &Unowned{BaselineP99: getP99(&baseline.Latency), BaselineTakeoverP99: getP99(&baseline.TakeoverLatency)}
	for index := range seconds {
		p99, takeoverP99 := getP99(&seconds[index].All), getP99(&seconds[index].Takeovers)
		built.P99BySecond, built.TakeoverP99BySecond = append(built.P99BySecond, p99), append(built.TakeoverP99BySecond, takeoverP99)
		if p99 <= normalLatencyFactor*built.BaselineP99 && takeoverP99 <= normalLatencyFactor*built.BaselineTakeoverP99 {
			continue
		}
		if built.NormalSeconds = Figure(index + 1); index == len(seconds)-1 {
			built.NormalSeconds = Never
		}
	}
	return built
}
