package worker

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// SlowestNodeCount shows whether a tail lies on a few machines or on all.
const SlowestNodeCount = 10

// StageTimes divides the latency of takeovers.
type StageTimes struct {
	// Total runs from the scheduled time, and Generator from then until the first call.
	Total, Generator time.Duration
	Store            [clientapi.StageCount]time.Duration
}

func (s *StageTimes) add(other *StageTimes) {
	s.Total, s.Generator = s.Total+other.Total, s.Generator+other.Generator
	for stage, duration := range other.Store {
		s.Store[stage] += duration
	}
}

// TakeoverTrace describes one takeover, from its scheduled time to the end of its first write.
type TakeoverTrace struct {
	Node int
	// ScheduledAt counts from the start of the traffic.
	ScheduledAt time.Duration
	IsFinished  bool
	RetryCount  int
	Times       StageTimes
	// These are those of clientapi.Trace.
	Home, Owner string
	Voters      []string
}

// TakeoverSummary describes the takeovers of one window.
type TakeoverSummary struct {
	Count int64
	Sum   StageTimes
	// Slowest has the slowest takeover of each of the slowest nodes, in descending order.
	Slowest []TakeoverTrace
}

// TakeoverSummaries is keyed by the window of the scheduled time, as workload.FindWindow returns it.
type TakeoverSummaries map[int]*TakeoverSummary

// GetSummary returns the summary of window, which it adds if there is none.
func (s *TakeoverSummaries) GetSummary(window int) *TakeoverSummary {
	if *s == nil {
		*s = TakeoverSummaries{}
	}
	if (*s)[window] == nil {
		(*s)[window] = new(TakeoverSummary)
	}
	return (*s)[window]
}

// Merge adds other, which covers other takeovers.
func (s *TakeoverSummaries) Merge(other TakeoverSummaries) {
	for window, added := range other {
		summary := s.GetSummary(window)
		summary.Count += added.Count
		summary.Sum.add(&added.Sum)
		for index := range added.Slowest {
			summary.addCandidate(&added.Slowest[index])
		}
	}
}

func (s *TakeoverSummary) addCandidate(trace *TakeoverTrace) {
	switch index := slices.IndexFunc(s.Slowest, func(kept TakeoverTrace) bool { return kept.Node == trace.Node }); {
	case index < 0:
		s.Slowest = append(s.Slowest, *trace)
	case trace.Times.Total > s.Slowest[index].Times.Total:
		s.Slowest[index] = *trace
	default:
		return
	}
	slices.SortFunc(s.Slowest, func(a, b TakeoverTrace) int { return cmp.Compare(b.Times.Total, a.Times.Total) })
	s.Slowest = s.Slowest[:min(len(s.Slowest), SlowestNodeCount)]
}

// takeoverTracer collects a worker's takeovers between two samples.
type takeoverTracer struct {
	mutex    sync.Mutex
	byWindow TakeoverSummaries
}

func (t *takeoverTracer) addTrace(window int, trace *TakeoverTrace) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	summary := t.byWindow.GetSummary(window)
	summary.Count++
	summary.Sum.add(&trace.Times)
	summary.addCandidate(trace)
}

func (t *takeoverTracer) takeSummaries() (byWindow TakeoverSummaries) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	byWindow, t.byWindow = t.byWindow, nil
	return byWindow
}

// recordTakeover follows the end of op.
func (w *worker) recordTakeover(op *operation, isFinished bool) {
	trace := TakeoverTrace{
		Node: w.config.Node, ScheduledAt: op.scheduledAt - time.Duration(w.start.Load()), IsFinished: isFinished, RetryCount: op.countRetries(),
		Times: StageTimes{Total: w.clock.Now() - op.scheduledAt, Generator: op.startedAt - op.scheduledAt},
	}
	// A later operation usually overtakes op because its own acquire has failed, so both count.
	for _, acquires := range [...]*clientapi.Trace{op.trace, op.session.borrowedTrace.Swap(nil)} {
		if acquires != nil {
			trace.Times.add(&StageTimes{Store: acquires.Durations})
			trace.Home, trace.Owner, trace.Voters = acquires.Home, acquires.Owner, acquires.Voters
		}
	}
	w.takeovers.addTrace(w.load.FindWindow(trace.ScheduledAt), &trace)
}
