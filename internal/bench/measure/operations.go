package measure

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/schedule"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

const (
	// StallThreshold is the latency above which a record counts as stalled.
	StallThreshold = 250 * time.Millisecond
	// completionMargin is how long after the end of the traffic an operation
	// still counts towards throughput. Without a limit, an overloaded store
	// would appear to keep up by working off its backlog afterwards.
	completionMargin = time.Second
)

// Run holds the facts needed to interpret the histories of a run.
type Run struct {
	Workload *workload.Workload
	Schedule *schedule.Summary
	// Start is the cluster time at which the traffic began.
	Start time.Duration
	// Homes has the placement just before each event, where it is known.
	Homes []target.Homes
}

// timedOperation is an operation that has ended. Its times count from the start.
type timedOperation struct {
	*history.Entry
	scheduledAt, endedAt time.Duration
	latency, serviceTime time.Duration
	isCompleted          bool
	// isConnected is set if the operation counts in Connected.
	isConnected bool
	// window is the index of an event, workload.Steady or workload.Restarting.
	window int
}

func (op *timedOperation) isStalled() bool { return op.latency > StallThreshold }

// isTimed reports whether op counts in latencies. A quick refusal must not
// improve them, and a stall that ends in a refusal must not vanish from them.
func (op *timedOperation) isTimed() bool {
	return op.Completion != history.Superseded || op.isStalled()
}

// Meter adds the operations of one record at a time to Totals.
type Meter struct {
	run    *Run
	totals *Totals
	// cutoffs lists, by node, the events that kill it or cut it off.
	cutoffs [][]*workload.Event
	// These buffers are reused between records.
	operations                []timedOperation
	connections               []connection
	windows                   []int
	writeSlices, lookupSlices []Slice
}

// NewMeter returns a Meter that adds to totals.
func NewMeter(run *Run, totals *Totals) *Meter {
	cutoffs := make([][]*workload.Event, run.Workload.CountAllNodes())
	for index := range run.Workload.Events {
		event := &run.Workload.Events[index]
		if event.IsolatesNodes() || LosesOwner(event) {
			for _, node := range event.Nodes {
				cutoffs[node] = append(cutoffs[node], event)
			}
		}
	}
	return &Meter{run: run, totals: totals, cutoffs: cutoffs}
}

// AddRecord adds all entries of one key.
func (m *Meter) AddRecord(entries []history.Entry) {
	m.operations, m.windows = m.operations[:0], m.windows[:0]
	m.totals.Service.addRecord(entries)
	m.listConnections(entries)
	for index := range entries {
		entry := &entries[index]
		if entry.Class == history.ClassStale && entry.Kind.IsWrite() {
			m.totals.StaleWrites.addOperation(entry.Outcome == history.OutcomeOK)
		}
		if int(entry.Class) >= history.TimedClassCount || (entry.Kind == history.KindAcquire && entry.WriteID == history.CombinedWithWrite) {
			continue
		}
		if entry.Returned == history.Never {
			m.totals.UntimedCount++
			continue
		}
		if entry.Outcome == history.OutcomeRefused || entry.Outcome == history.OutcomeUnknown {
			m.totals.ErrorCount++
		}
		if entry.Completion != 0 {
			m.addOperation(entry)
		}
	}
	for _, eventIndex := range m.windows {
		m.addEventLatencies(entries[0].Key, eventIndex)
		m.addEventStalls(entries[0].Key, eventIndex)
	}
	for eventIndex := range m.run.Workload.Events {
		if m.run.Workload.Events[eventIndex].HasResumption() && m.isHit(entries[0].Key, eventIndex) {
			m.addResumption(entries, eventIndex)
		}
	}
}

func (m *Meter) addOperation(entry *history.Entry) {
	op := timedOperation{Entry: entry, scheduledAt: max(0, entry.ScheduledAt()-m.run.Start), endedAt: entry.Returned - m.run.Start}
	if m.wasCutOff(&op) {
		m.totals.UntimedCount++
		return
	}
	op.latency, op.window = op.endedAt-op.scheduledAt, m.run.Workload.FindWindow(op.scheduledAt)
	op.serviceTime = entry.Returned - entry.StartedAt()
	if entry.Completion == history.Failed {
		op.latency, op.serviceTime = Infinite, Infinite
	}
	op.isCompleted = entry.Completion == history.Succeeded && op.endedAt <= m.run.Workload.Duration.Duration()+completionMargin

	window := m.totals.getWindow(op.window)
	window[entry.Class].addTimedOperation(&op)
	if entry.Class == history.ClassUnlock {
		return
	}
	if entry.Kind == history.KindLock || (entry.Kind == history.KindNone && history.Kind(entry.Count) == history.KindLock) {
		window[Locks].addTimedOperation(&op)
	}
	if op.isConnected = m.isConnected(entry); op.isConnected {
		window[Connected].addTimedOperation(&op)
	}
	if m.isOfflineTakeover(entry) {
		window[OfflineTakeovers].addTimedOperation(&op)
	}
	if op.window >= 0 && op.isTimed() {
		m.operations = append(m.operations, op)
		if !slices.Contains(m.windows, op.window) {
			m.windows = append(m.windows, op.window)
		}
	}
	if entry.Class == history.ClassHot {
		m.totals.HotNodes[entry.Node].addOperation(op.isCompleted)
	}
	m.addToTimeline(&op)
}

func (c *Class) addTimedOperation(op *timedOperation) {
	c.addOperation(op.isCompleted)
	if op.isTimed() {
		c.Latency.addLatency(op.latency, fineDigits)
		c.ServiceTime.addLatency(op.serviceTime, fineDigits)
	}
	c.Retries += int64(op.RetryCount)
	if op.RetryCount == 0 && op.Completion == history.Succeeded {
		c.FirstAttempts++
	}
	if op.Completion == history.Superseded {
		c.Superseded++
	}
	if op.isStalled() {
		c.Stalled++
	}
}

// wasCutOff reports whether op was in flight when its node was killed or cut off.
func (m *Meter) wasCutOff(op *timedOperation) bool {
	return slices.ContainsFunc(m.cutoffs[op.Node], func(event *workload.Event) bool {
		return op.scheduledAt <= event.At.Duration() && event.At.Duration() < op.endedAt
	})
}

func (m *Meter) addToTimeline(op *timedOperation) {
	scheduled := m.totals.getInterval(op.scheduledAt)
	scheduled.Offered++
	if op.isTimed() {
		scheduled.Latency.addLatency(op.latency, coarseDigits)
		if op.Class == history.ClassTakeover {
			scheduled.TakeoverLatency.addLatency(op.latency, coarseDigits)
		}
		if op.isConnected {
			scheduled.ConnectedLatency.addLatency(op.latency, coarseDigits)
		}
	}
	switch op.Completion {
	case history.Superseded:
		m.totals.getInterval(op.endedAt).Superseded++
	case history.Succeeded:
		ended := m.totals.getInterval(op.endedAt)
		ended.Completed++
		if op.Class == history.ClassTakeover {
			ended.Takeovers++
		}
		if op.isConnected {
			ended.Connected++
		}
	}
}

// getWindow takes a result of workload.FindWindow.
func (t *Totals) getWindow(window int) *Window {
	switch window {
	case workload.Steady:
		return &t.Steady
	case workload.Restarting:
		return &t.Restarts
	default:
		return &t.Events[window].Window
	}
}

func (t *Totals) getInterval(at time.Duration) *Interval {
	return growTo(&t.Timeline, int(at/worker.SampleInterval))
}

// AddLostHandles adds history.Findings.LostHandles, except those that a drain ended.
func (m *Meter) AddLostHandles(fencedCalls []*history.Entry) {
	for _, fenced := range fencedCalls {
		isDrained := slices.ContainsFunc(m.run.Workload.Events, func(event workload.Event) bool {
			// The node's next process has no handle before its rejoin delay has passed.
			isOldProcess := fenced.ScheduledAt()-m.run.Start-m.run.Workload.RejoinDelay.Duration() < event.GetEnd()
			return event.Action == workload.Drain && event.HasNode(int(fenced.Node)) && isOldProcess && fenced.Returned-m.run.Start >= event.At.Duration()
		})
		if !isDrained {
			*growTo(&m.totals.LostHandleCounts, int(fenced.Node))++
		}
	}
}
