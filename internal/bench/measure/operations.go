package measure

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/schedule"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/history"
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
	latency              time.Duration
	// window is the index of an event, or workload.Steady.
	window int
}

// Meter adds the operations of one record at a time to Totals.
type Meter struct {
	run    *Run
	totals *Totals
	// cutoffs lists, by node, the events that kill it or cut it off.
	cutoffs [][]*workload.Event
	// These buffers are reused between records.
	operations []timedOperation
	windows    []int
	slices     []Slice
}

// NewMeter returns a Meter that adds to totals.
func NewMeter(run *Run, totals *Totals) *Meter {
	cutoffs := make([][]*workload.Event, run.Workload.CountAllNodes())
	for index := range run.Workload.Events {
		event := &run.Workload.Events[index]
		if event.Action == workload.Partition || LosesOwner(event) {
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
	for index := range entries {
		entry := &entries[index]
		if entry.Class == history.ClassStale && entry.Kind.IsWrite() {
			m.totals.StaleWrites.addOperation(entry.Outcome == history.OutcomeOK)
		}
		if int(entry.Class) >= history.TimedClassCount {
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
		m.addEventEffects(entries[0].Key, eventIndex)
	}
	for eventIndex := range m.run.Workload.Events {
		if m.run.Workload.Events[eventIndex].DisplacesDevices() && m.isHit(entries[0].Key, eventIndex) {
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
	serviceTime := entry.Returned - entry.StartedAt()
	if entry.Completion == history.Failed {
		op.latency, serviceTime = Infinite, Infinite
	}
	isCompleted := op.latency != Infinite && op.endedAt <= m.run.Workload.Duration.Duration()+completionMargin

	window := &m.totals.Steady
	if op.window != workload.Steady {
		window = &m.totals.Events[op.window].Window
		m.operations = append(m.operations, op)
		if !slices.Contains(m.windows, op.window) {
			m.windows = append(m.windows, op.window)
		}
	}
	class := &window[entry.Class]
	class.addOperation(isCompleted)
	class.Latency.addLatency(op.latency, fineDigits)
	class.ServiceTime.addLatency(serviceTime, fineDigits)
	class.Retries += int64(entry.RetryCount)
	if entry.RetryCount == 0 && op.latency != Infinite {
		class.FirstAttempts++
	}
	if entry.Completion == history.Superseded {
		class.Superseded++
	}
	if entry.Class == history.ClassHot {
		m.totals.HotNodes[entry.Node].addOperation(isCompleted)
	}
	m.addToTimeline(&op)
}

// wasCutOff reports whether op was in flight when its node was killed or cut off.
func (m *Meter) wasCutOff(op *timedOperation) bool {
	return slices.ContainsFunc(m.cutoffs[op.Node], func(event *workload.Event) bool {
		return op.scheduledAt <= event.At.Duration() && event.At.Duration() < op.endedAt
	})
}

func (m *Meter) addToTimeline(op *timedOperation) {
	m.totals.getInterval(op.scheduledAt).Latency.addLatency(op.latency, coarseDigits)
	if op.latency == Infinite {
		return
	}
	interval := m.totals.getInterval(op.endedAt)
	interval.Completed++
	if op.Class == history.ClassTakeover {
		interval.Takeovers++
	}
}

func (t *Totals) getInterval(at time.Duration) *Interval {
	return growTo(&t.Timeline, int(at/worker.SampleInterval))
}

// isHit reports whether the event's nodes had the device, or its storm moved it.
func (m *Meter) isHit(key uint32, eventIndex int) bool {
	_, found := slices.BinarySearch(m.run.Schedule.EventKeys[eventIndex], key)
	return found
}

func (m *Meter) isAffected(key uint32, eventIndex int) bool {
	event, homes := &m.run.Workload.Events[eventIndex], m.run.Homes[eventIndex]
	if m.isHit(key, eventIndex) || (len(homes) > 0 && event.HasNode(homes.FindHome(m.run.Workload.FormatKey(key)))) {
		return true
	}
	// The owner of a hot key is not known, and a device may move to a faulty node.
	return m.run.Workload.IsHotKey(key) || slices.ContainsFunc(m.operations, func(op timedOperation) bool {
		return op.window == eventIndex && event.HasNode(int(op.Node))
	})
}

// addEventEffects adds the current record's operations in the window of one event.
func (m *Meter) addEventEffects(key uint32, eventIndex int) {
	event, totals := &m.run.Workload.Events[eventIndex], &m.totals.Events[eventIndex]
	isAffected := m.isAffected(key, eventIndex)
	isStalled := false
	m.slices = m.slices[:0]
	for _, op := range m.operations {
		if op.window != eventIndex {
			continue
		}
		if !isAffected {
			totals.Unaffected.addLatency(op.latency, fineDigits)
		}
		// An operation that waits for its device's takeover is not yet at the owner.
		if (op.Class != history.ClassRead && op.Class != history.ClassWrite) || op.waitedForTakeover() {
			continue
		}
		isStalled = isStalled || op.latency > StallThreshold
		if op.Class == history.ClassWrite {
			slice := growTo(&m.slices, int((op.scheduledAt-event.At.Duration())/StallThreshold))
			slice.WrittenCount = 1
			if op.latency > StallThreshold {
				slice.StalledCount = 1
			}
		}
	}
	if LosesOwner(event) && m.isHit(key, eventIndex) {
		return
	}
	if isStalled {
		totals.StalledOthers++
	}
	totals.addSlices(m.slices)
}

// waitedForTakeover reports whether op was held up long before its only call.
func (op *timedOperation) waitedForTakeover() bool {
	return op.RetryCount == 0 && op.Invoked-op.StartedAt() > StallThreshold/2
}

// LosesOwner reports whether the records of the event's devices have no working
// owner until they are taken over. A draining node still serves them.
func LosesOwner(event *workload.Event) bool {
	return event.DisplacesDevices() && event.Action != workload.Drain
}

// addResumption finds a displaced device's first acknowledged write on a new connection.
func (m *Meter) addResumption(entries []history.Entry, eventIndex int) {
	event, totals := &m.run.Workload.Events[eventIndex], &m.totals.Events[eventIndex]
	displacedAt := m.run.Start + event.At.Duration()
	resumeTime := Infinite
	for index := range entries {
		entry := &entries[index]
		isDeviceWrite := entry.Kind.IsWrite() && entry.Token != 0 && entry.Class != history.ClassStale
		if isDeviceWrite && entry.Outcome == history.OutcomeOK && entry.ScheduledAt() >= displacedAt {
			resumeTime = min(resumeTime, entry.Returned-displacedAt)
		}
	}
	if resumeTime != Infinite {
		totals.ResumedCount++
		totals.ResumeTime = max(totals.ResumeTime, resumeTime)
	}
	if resumeTime > StallThreshold && LosesOwner(event) {
		totals.StalledDisplaced++
	}
}
