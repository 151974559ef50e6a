package session

import (
	"cmp"
	"math"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// MaxPendingEvents bounds the events of one record. A further one replaces the oldest.
const MaxPendingEvents = 16

// PendingEvents are the events that no client has acknowledged, oldest first (H11, N3).
type PendingEvents struct {
	List []PendingEvent
	// DueAt is when the voters hint for a record that format 3 has stored.
	DueAt int64
}

// PendingEvent is an event that is repeated until ExpiresAt.
type PendingEvent struct {
	ID        clientapi.EventID
	Data      string
	ExpiresAt int64
	// DueAt is the earliest time at which a new owner delivers the event.
	DueAt int64
}

// Add appends event, and returns the id of the one that it replaces, if any.
func (p *PendingEvents) Add(event PendingEvent) (dropped clientapi.EventID, hasDropped bool) {
	switch len(p.List) {
	case 0:
		p.DueAt = 0
	case MaxPendingEvents:
		dropped, hasDropped = collections.TakeFirst(&p.List).ID, true
	}
	p.List = append(p.List, event)
	return dropped, hasDropped
}

// Remove reports whether there was an event with id.
func (p *PendingEvents) Remove(id clientapi.EventID) bool {
	index := slices.IndexFunc(p.List, func(e PendingEvent) bool { return e.ID == id })
	if index >= 0 {
		p.List = slices.Delete(p.List, index, index+1)
	}
	return index >= 0
}

// GetNextEventTime returns when the record with s and contents next creates or drops an event, or math.MaxInt64 (N5).
func (s *State) GetNextEventTime(contents record.Record) int64 {
	next := int64(math.MaxInt64)
	includeDeadline := func(deadline int64) {
		if deadline != 0 {
			next = min(next, deadline)
		}
	}
	if len(s.Events.List) > 0 {
		// The header does not show the grace deadline then.
		includeDeadline(min(s.Events.List[0].ExpiresAt, cmp.Or(s.Token.GraceDeadline, next)))
	}
	armed := s.Token.GetArmedEvents()
	if armed.LossToken != 0 {
		includeDeadline(s.Token.GraceDeadline)
		includeDeadline(contents.IdleExpiresAt())
	}
	if armed.ExpiryToken != 0 {
		includeDeadline(contents.ExpiresAt())
	}
	return next
}
