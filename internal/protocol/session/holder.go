package session

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// This file computes versioned.Header.Holder, which tells the voters when a record next needs a write (H12 to H14).

// IsAttached reports whether holder names a process.
func IsAttached(holder uint64) bool {
	process, _ := versioned.DecodeHolder(holder)
	return process != 0
}

// DecodeAttachment returns the process to which a token is attached, or 0, and the token's limit.
func DecodeAttachment(holder uint64) (process clustermap.Incarnation, limit time.Duration) {
	id, _ := versioned.DecodeHolder(holder)
	return clustermap.Incarnation(id), time.Duration(versioned.DecodeHolderLimit(holder)) * time.Millisecond
}

// EncodeAttachment returns the Holder of the token if it is attached to process, with a limit of at most maxLimit (H14).
func (t *Token) EncodeAttachment(contents record.Record, process clustermap.Incarnation, maxLimit time.Duration, c *Context) uint64 {
	limit := min(t.getGracePeriod(c), maxLimit.Milliseconds())
	if idleTimeout := contents.IdleTimeout(); idleTimeout != 0 && idleTimeout < limit {
		limit = min(limit, c.IdleDelay.Milliseconds()+idleTimeout)
	}
	holder := versioned.EncodeHolderProcess(uint64(process), max(limit, 1))
	if t.GetArmedEvents() != (RequestedEvents{}) {
		holder |= versioned.HolderPreloadBit
	}
	return holder
}

// UpdateHolder returns what becomes of holder after a change of the token or the events at owner.
func (s *State) UpdateHolder(holder uint64, owner clustermap.Incarnation) uint64 {
	switch {
	case s.Token.IsLive() && s.Token.GraceDeadline == 0:
		return holder // The token stays attached.
	case len(s.Events.List) > 0:
		return versioned.EncodeEventOwner(uint64(owner)) // N11
	case s.Token.IsLive():
		return versioned.EncodeHolderDeadline(s.Token.GraceDeadline)
	}
	return 0
}

// UpdateHolderDeadline makes the voters hint at the end of a detached token (H12). They ignore
// the Deadline of a tombstone, so its Holder must cover the idle expiry. holder must have a deadline.
func (s *State) UpdateHolderDeadline(holder uint64, contents record.Record) uint64 {
	switch {
	case len(s.Events.List) > 0:
		return holder
	case contents.Exists():
		return versioned.EncodeHolderDeadline(s.Token.GraceDeadline)
	}
	return versioned.EncodeHolderDeadline(s.Token.GetEndTime(contents))
}

// UpdateHolderEventsBit makes the voters hint for the events of an attached token's record while its process is absent (N11).
func (s *State) UpdateHolderEventsBit(holder uint64) uint64 {
	if holder &^= versioned.HolderEventsBit; IsAttached(holder) && len(s.Events.List) > 0 {
		holder |= versioned.HolderEventsBit
	}
	return holder
}

// GetEventHintTime returns when the voters will hint for the events, or 0 if they will not.
func (s *State) GetEventHintTime(holder uint64) int64 {
	if _, deadline := versioned.DecodeHolder(holder); len(s.Events.List) > 0 && deadline != 0 {
		return s.Events.DueAt
	}
	return 0
}
