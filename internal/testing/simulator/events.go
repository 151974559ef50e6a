package simulator

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file drives and checks notices and events (H11, N1 to N6).

// chooseTokenOptions cycles through the combinations.
func (w *workload) chooseTokenOptions(generation uint64) clientapi.TokenOptions {
	options := clientapi.TokenOptions{ReportsExpiry: generation%7 < 3}
	if generation%3 != 0 {
		options.ReportsLoss, options.LossData = true, formatInteger(int64(generation))
	}
	if generation%5 == 0 {
		options.GracePeriod = w.settings.leaseDuration
	}
	return options
}

// eventSink subscribes on one process at a time, so that most events must find it (N4).
// It stops moving in the final phase.
type eventSink struct{ *process }

// getTurn returns 0 on the process of the working subscriber, and 1 on the next.
func (s eventSink) getTurn() int {
	const leasesPerSubscription = 7
	c := s.cluster
	processes, turn := c.listProcesses(), int(cmp.Or(c.clients.verifiedSince, c.now)/c.settings.leaseDuration/leasesPerSubscription)
	if index := slices.Index(processes, s.process); index >= 0 {
		return (index + len(processes) - turn%len(processes)) % len(processes)
	}
	return -1
}

// isFailing adds a subscriber that ignores its events to the final phase (N12).
func (s eventSink) isFailing() bool { return s.cluster.clients.verifiedSince != 0 && s.getTurn() == 1 }

// isFull adds a subscriber without capacity, on a process that has never had any (N4).
func (s eventSink) isFull() bool { return !s.hadFreeEventSlots && s.getTurn() == 2 }

func (s eventSink) HasSubscriber() bool { return s.getTurn() == 0 || s.isFailing() || s.isFull() }

// TakeUnclaimedEvents returns none, because this sink has no queue.
func (eventSink) TakeUnclaimedEvents() []clientapi.Event { return nil }

func (s eventSink) CountFreeSlots() int {
	if s.isFull() {
		return 0
	}
	s.hadFreeEventSlots = true
	return math.MaxInt
}

func (s eventSink) AddEvents(events []clientapi.Event) {
	if s.isFull() {
		s.failRule("N4", "passed %d events to a subscriber without capacity", len(events))
	}
	if s.isFailing() {
		s.cluster.counters["batches for the failing subscriber"]++
		return
	}
	for _, event := range events {
		s.cluster.onEvent(event)
	}
}

// checkEventWrite asserts that an owner whom the header names stores no repeat (N11).
func checkEventWrite(p *process, key string, previous, next *recordVersion) {
	isSameOwner := versioned.DecodeEventOwner(previous.Holder) != 0 && previous.Version.Sequence == next.Version.Sequence
	if isSameOwner && slices.Equal(previous.listEventIDs(), next.listEventIDs()) && previous.getMetadata().Events.DueAt != next.getMetadata().Events.DueAt {
		p.failRule("N11", "rewrote %q to repeat its events", key)
	}
}

// receiveEvent asserts that the event was asked for and is not early, and usually
// acknowledges it. checkReportedTokens later asserts that a loss was final.
func (w *workload) receiveEvent(event clientapi.Event) {
	h, held := w.history, keyToken{event.Key, event.ID.Token}
	w.counters["events of kind "+event.ID.Kind.String()]++
	if _, isRepeat := h.reportedAt[held]; !isRepeat && event.ID.Kind == clientapi.HolderLost {
		h.reportedAt[held] = h.lastIndex
	}
	for _, acquire := range h.operations[held.key] {
		if acquire.result.token == held.token && !h.hasCause(acquire, event) {
			w.fail("H11: the event %+v has no cause: %v", event, acquire)
		}
	}
	h.checkUnreturnedEvent(event)
	w.checkEventIsCommitted(event)
	w.schedule(0, func() {
		if p := w.drawProcess(); p != nil && (w.verifiedSince != 0 || w.drawChance(0.7)) {
			h.acknowledged[clientapi.Event{Key: event.Key, ID: event.ID}] = true
			request := &owner.Request{Key: held.key, Payload: &owner.Acknowledge{ID: event.ID}, Done: func(*owner.Request) {}}
			p.runStep(func() { p.core.Submit(request) })
		}
	})
}

// eventRules notes the first version that a process has sent with each event.
type eventRules struct{ *process }

func (r eventRules) checkStep(s *step) {
	for key, copied := range s.listWrites() {
		if copied.Holder == 0 {
			continue
		}
		for _, id := range (&recordVersion{Copy: *copied}).listEventIDs() {
			storeIfAbsent(r.cluster.invariants.eventVersions, clientapi.Event{Key: key, ID: id}, copied.Version)
		}
	}
}

// checkEventIsCommitted asserts that no event is delivered before a write with it has committed (H11).
func (w *workload) checkEventIsCommitted(event clientapi.Event) {
	first, wasSent := w.invariants.eventVersions[clientapi.Event{Key: event.Key, ID: event.ID}]
	isLogged := w.appends.hasEntry(event.Key, func(entry *sentEntry) bool {
		return entry.Copy.Version.Compare(first) >= 0 && len(entry.batch.awaited) == 0
	})
	if w.settings.checksRules() && (!wasSent || !isLogged && !w.appends.isFlushed(event.Key, first)) {
		w.fail("H11: the event %+v was delivered before its commit", event)
	}
}

func (h *history) hasCause(acquire *operation, event clientapi.Event) bool {
	operations, held := h.operations[event.Key], keyToken{event.Key, event.ID.Token}
	if event.ID.Kind == clientapi.RecordExpired {
		return acquire.options.ReportsExpiry && slices.ContainsFunc(operations, func(o *operation) bool {
			return o.action == actionSetExpiring || o.action == actionSetIdleTimeout
		})
	}
	isAbandoned := slices.ContainsFunc(operations, func(o *operation) bool {
		return o.isAbandoned && o.token == held.token
	})
	return acquire.options.ReportsLoss && event.Data == acquire.options.LossData &&
		(isAbandoned || h.mayHaveEnded(acquire, held, clientapi.Expired) || h.mayHaveSuccessor(acquire, held.token, (*attempt).mayCauseInheritedEvent))
}

// receiveNotice looks at the committed record as soon as the core's mutex is free.
func (a *attempt) receiveNotice(handle *owner.Handle) {
	p := a.process
	p.cluster.counters["change notices"]++
	p.step.notifiedKeys = append(p.step.notifiedKeys, handle.Key())
	p.cluster.schedule(0, func() {
		for _, owned := range p.core.ListOwned() {
			if owned.Key == handle.Key() && owned.Token == handle.Token() {
				a.operation.notifiedVersion = owned.Committed.Version
			}
		}
	})
}

// checkMissedNotices asserts that each remaining holder was notified after every
// acknowledged write by key that followed its acquire (N1, N2).
func (w *workload) checkMissedNotices() {
	for _, k := range w.keys {
		operations := w.history.operations[k.name]
		index := slices.IndexFunc(operations, func(o *operation) bool { return w.isHeld(keyToken{k.name, o.result.token}) })
		if index < 0 {
			continue
		}
		acquire := operations[index]
		for _, o := range operations {
			isOutsideWrite := o.token == 0 && o.outcome == outcomeSucceeded && (o.action == actionSet || o.action == actionIncrement)
			// The write's version is above the revision that it replaced.
			if isOutsideWrite && o.callIndex > acquire.returnIndex && o.returnedAt < w.now && acquire.notifiedVersion.Compare(o.result.revision) <= 0 {
				w.fail("N1: no notice of %v reached %v", o, acquire)
			}
		}
	}
}

func (w *workload) isHeld(held keyToken) bool {
	return held.token != 0 && slices.ContainsFunc(w.listProcesses(), func(p *process) bool { return p.findToken(held.key) == held.token })
}

// checkReportedTokens asserts that a reported token neither works later nor was released.
func (h *history) checkReportedTokens(operations []*operation) {
	for _, o := range operations {
		reportedAt, isReported := h.reportedAt[keyToken{o.key, max(o.token, o.condition.Token)}]
		// A continuation without an event of its own keeps the inherited one if its node fails around its reply (H22).
		mustDisarm := o.action == actionAcquire && (o.options.ReportsLoss || !slices.ContainsFunc(o.attempts, (*attempt).mayCauseInheritedEvent))
		if isReported && o.outcome == outcomeSucceeded && (o.callIndex > reportedAt || mustDisarm || o.action == actionRelease && !o.isAbandoned) {
			h.cluster.fail("H11: %v succeeded, although an event names its token", o)
		}
	}
}

// checkMissingEvents runs once every token without a handle has ended. The last acquire of a
// key must then have its handle, a release or its event. The event may await its next
// delivery, because awaitExpiries cannot see it in the header of a held record.
func (w *workload) checkMissingEvents() {
	const maxDeliveryAttempts = 5
	unreported := w.listUnreportedAcquires()
	w.waitUntil(w.getTimeSetback()+maxDeliveryAttempts*w.settings.config.Ownership.EventRetryInterval, func() error {
		for _, acquire := range unreported {
			if _, isReported := w.history.reportedAt[keyToken{acquire.key, acquire.result.token}]; !isReported {
				return fmt.Errorf("H11: no event names %v", acquire)
			}
		}
		return nil
	})
}

// listUnreportedAcquires returns the acquires whose event is due and has not arrived.
func (w *workload) listUnreportedAcquires() (unreported []*operation) {
	for _, k := range w.keys {
		for _, acquire := range w.history.operations[k.name] {
			held := keyToken{k.name, acquire.result.token}
			_, isReported := w.history.reportedAt[held]
			if !acquire.options.ReportsLoss || held.token == 0 || acquire.isUndelivered || isReported {
				continue
			}
			isAbandoned := slices.ContainsFunc(w.history.operations[k.name], func(o *operation) bool {
				return o.isAbandoned && o.token == held.token && o.outcome == outcomeSucceeded
			})
			if isAbandoned || !w.isHeld(held) && !w.history.hasRelease(held) && !w.history.mayHaveSuccessor(acquire, held.token, (*attempt).mayKeepToken) {
				unreported = append(unreported, acquire)
			}
		}
	}
	return unreported
}
