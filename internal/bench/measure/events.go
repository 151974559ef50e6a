package measure

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// isHit reports whether the event's nodes had the device, or its storm moved it.
func (m *Meter) isHit(key uint32, eventIndex int) bool {
	_, found := slices.BinarySearch(m.run.Schedule.EventKeys[eventIndex], key)
	return found
}

// mayBeOwned reports whether one of the event's nodes may have owned the current record.
func (m *Meter) mayBeOwned(key uint32, eventIndex int) bool {
	// The owner of a hot key is not known, and a device may move to a faulty node.
	return m.isHit(key, eventIndex) || m.run.Workload.IsHotKey(key) || slices.ContainsFunc(m.operations, func(op timedOperation) bool {
		return op.window == eventIndex && m.run.Workload.Events[eventIndex].HasNode(int(op.Node))
	})
}

// addEventLatencies adds the current record's operations in the window of one
// event, unless the event's nodes owned it.
func (m *Meter) addEventLatencies(key uint32, eventIndex int) {
	if m.mayBeOwned(key, eventIndex) {
		return
	}
	event, totals, homes := &m.run.Workload.Events[eventIndex], &m.totals.Events[eventIndex], m.run.Homes[eventIndex]
	isHomeHit := len(homes) > 0 && event.HasNode(homes.FindHome(m.run.Workload.FormatKey(key)))
	for _, op := range m.operations {
		if op.window != eventIndex {
			continue
		}
		if !isHomeHit {
			totals.Unaffected.addLatency(op.latency, fineDigits)
			growTo(&totals.UnaffectedByNode, int(op.Node)).addLatency(op.latency, coarseDigits)
		}
		if event.IsFault() {
			second := growTo(&totals.Unowned, int((op.scheduledAt-event.At.Duration())/time.Second))
			second.All.addLatency(op.latency, coarseDigits)
			if op.Class == history.ClassTakeover {
				second.Takeovers.addLatency(op.latency, coarseDigits)
			}
		}
	}
}

// addEventStalls adds whether the current record stalled in the window of one event.
func (m *Meter) addEventStalls(key uint32, eventIndex int) {
	event, totals := &m.run.Workload.Events[eventIndex], &m.totals.Events[eventIndex]
	if LosesOwner(event) && m.isHit(key, eventIndex) {
		return // addResumption counts it
	}
	isStalled := false
	m.writeSlices, m.lookupSlices = m.writeSlices[:0], m.lookupSlices[:0]
	for _, op := range m.operations {
		isAtOwner := op.Class == history.ClassRead || op.Class == history.ClassWrite
		// An operation that waits for its device's takeover is not yet at the owner.
		if op.window != eventIndex || (isAtOwner && op.waitedForTakeover()) {
			continue
		}
		isStalled = isStalled || op.isStalled()
		sample := &m.lookupSlices
		switch op.Class {
		case history.ClassRead, history.ClassHot:
			continue
		case history.ClassWrite:
			sample = &m.writeSlices
		}
		slice := growTo(sample, int((op.scheduledAt-event.At.Duration())/StallThreshold))
		slice.UsedCount = 1
		if op.isStalled() {
			slice.StalledCount = 1
		}
	}
	if isStalled {
		totals.StalledOthers++
	}
	addSlices(&totals.WriteSlices, m.writeSlices)
	addSlices(&totals.LookupSlices, m.lookupSlices)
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

// addResumption finds a device's first acknowledged write that was scheduled after the event began.
func (m *Meter) addResumption(entries []history.Entry, eventIndex int) {
	event, totals := &m.run.Workload.Events[eventIndex], &m.totals.Events[eventIndex]
	displacedAt := m.run.Start + event.At.Duration()
	resumeTime, node := Infinite, 0
	for index := range entries {
		entry := &entries[index]
		isDeviceWrite := entry.Kind.IsWrite() && entry.Token != 0 && entry.Class != history.ClassStale
		if isDeviceWrite && entry.Outcome == history.OutcomeOK && entry.ScheduledAt() >= displacedAt && entry.Returned-displacedAt < resumeTime {
			resumeTime, node = entry.Returned-displacedAt, int(entry.Node)
		}
	}
	if resumeTime != Infinite {
		totals.ResumeTimes.addLatency(resumeTime, fineDigits)
		growTo(&totals.Resumptions, node).merge(Resumption{DeviceCount: 1, MaxTime: resumeTime})
	}
	if resumeTime > StallThreshold && LosesOwner(event) {
		totals.StalledDisplaced++
	}
}
