package events

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// This file follows the events that the node's records store.

// AddEvent holds a new event back until the next MarkCommitted of its key. Events with one cause have the same cohortID.
func (r *Router) AddEvent(event clientapi.Event, cohortID int64, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats.Created++
	r.outbox.add(event, cohortID, now)
}

// AdoptEvent is AddEvent for the event of a former owner, which is due at dueAt.
func (r *Router) AdoptEvent(event clientapi.Event, dueAt time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outbox.add(event, 0, dueAt)
}

// HasEvent reports whether the event has been added or adopted, and is still pending.
func (r *Router) HasEvent(key string, id clientapi.EventID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.outbox.find(key, id) != nil
}

// GetRepeatTime returns the monotonic time until which the acknowledgement of an event is awaited if its
// record leaves at now, or 0 if no subscriber gets the event. One that is due is still sent then.
func (r *Router) GetRepeatTime(key string, id clientapi.EventID, now time.Duration) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch d := r.outbox.find(key, id); {
	case d == nil || d.group == nil:
		return 0
	case d.dueAt <= now:
		return now + r.config.RepeatInterval
	default:
		return d.dueAt
	}
}

// MarkCommitted follows the commit of the events of key.
func (r *Router) MarkCommitted(key string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outbox.markCommitted(key)
}

// RecordAcknowledgement ends the repeats of an event.
func (r *Router) RecordAcknowledgement(key string, id clientapi.EventID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats.Acknowledged++
	if d := r.outbox.find(key, id); d != nil {
		r.subscribers.setFailureTime(d.recipient, 0)
		r.outbox.remove(d)
	}
}

// RecordDrop ends the repeats of an event that its record has given up.
func (r *Router) RecordDrop(key string, id clientapi.EventID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats.Dropped++
	if d := r.outbox.find(key, id); d != nil {
		r.outbox.remove(d)
	}
}

// RemoveRecord returns the deliveries of a record that leaves. Those that are due are
// still sent, so a move delays none.
func (r *Router) RemoveRecord(key string, now time.Duration) []*Delivery {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.now = now
	removed := slices.Clone(r.outbox.byKey[key])
	for _, d := range removed {
		if r.outbox.remove(d); d.group != nil && d.dueAt <= r.now {
			r.queueStray(d)
		}
	}
	return removed
}

// RecordFailures counts those of removed against their recipients that are pending again, because their record has returned (N12).
func (r *Router) RecordFailures(removed []*Delivery, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, d := range removed {
		if r.outbox.find(d.event.Key, d.event.ID) != nil {
			r.subscribers.setFailureTime(d.recipient, now)
		}
	}
}
