package record

import "github.com/roamkv/roamkv/internal/model/versioned"

// This file keeps the sequence numbers of a key's queues from repeating (Q2).
//
// A queue's base is the number before its first entry. It is 0 for the first queue of a key.
// Any other base is part of the queue's id, in place of the version's counter. The third
// release keeps such an id without reading it, so format 4 allows it.

const (
	// hasBase is set in the Sequence of an id whose Counter is the base. No version has that bit.
	hasBase = 1 << 63
	// endOfTime is a Unix time in milliseconds that never passes, and leaves room for sums.
	endOfTime int64 = 1<<62 - 1
)

func (q Queue) getBase() uint64 {
	if q.id == "" || readVersion(q.id).Sequence&hasBase == 0 {
		return 0
	}
	return readVersion(q.id).Counter
}

// encodeIDWithBase returns an id that is unique, because a key's bases rise within one sequence (O1).
func (c *Context) encodeIDWithBase(base uint64) string {
	return string(appendVersion(nil, versioned.Version{Sequence: c.Version.Sequence | hasBase, Counter: base}))
}

// endNumbering returns what remains of q once it is removed and no token is live: the id and
// the base of the next queue. That base is no entry's number, so every number of q is below it.
func (c *Context) endNumbering(q Queue) Queue {
	switch base := q.getBase(); {
	case q.lastSequence == base:
		return q.remove()
	case c.FormatVersion < queueFormatVersion && base == 0:
		return Queue{}
	}
	base := min(q.lastSequence+1, maxSequence)
	return Queue{id: c.encodeIDWithBase(base)}.renumberAfter(base)
}

// endRemovedQueue applies endNumbering unless the record has a queue, or its numbering continues.
func (s *state) endRemovedQueue(context *Context) (changed bool) {
	if !s.queue.isRemoved() || context.keepsQueueNumbering() {
		return false
	}
	previous := s.queue
	s.queue = context.endNumbering(previous)
	return s.queue != previous
}

// restoreQueue returns source as the successor of the queue previous.
func (c *Context) restoreQueue(source, previous Queue) Queue {
	if !c.keepsQueueNumbering() {
		previous = c.endNumbering(previous)
	}
	restored := source.renumberAfter(previous.lastSequence)
	restored.id = c.selectQueueID(previous)
	if base := source.getBase(); base != 0 && previous.lastSequence == 0 && c.FormatVersion >= queueFormatVersion {
		restored.id = c.encodeIDWithBase(base)
	}
	return restored
}

// WithRestorableQueue returns the record without the id of a key's first queue, which a restore
// replaces, and format 3 cannot decode. The id of a later queue stays, because it has the base.
func (r Record) WithRestorableQueue() Record {
	if !r.hasSection(hasQueue) || r.Queue().getBase() != 0 {
		return r
	}
	decoded := r.decode()
	decoded.queue.id = ""
	return decoded.encode(decoded.contents)
}
