package roamkv

import (
	"iter"
	"time"

	"github.com/roamkv/roamkv/internal/model/record"
)

// Record is an immutable snapshot of a record: either a byte string, or a map of
// fields and a queue, with an optional expiry and named locks. Its strings share the
// node's memory, so reading them copies nothing. The zero Record does not exist.
type Record struct {
	encoded record.Record
}

// Exists reports whether the record has a value, a field or a queue. A record
// that does not exist can still have locks.
func (r Record) Exists() bool { return r.encoded.Exists() }

// Value returns the byte string, or "" if the record is not one.
func (r Record) Value() string { return r.encoded.Value() }

// Field returns the value of one field.
func (r Record) Field(name string) (value string, found bool) { return r.encoded.Field(name) }

// Fields iterates over the names and values of the fields.
func (r Record) Fields() iter.Seq2[string, string] { return r.encoded.Fields() }

// FieldCount returns the number of fields, which is 0 for a byte string.
func (r Record) FieldCount() int { return r.encoded.FieldCount() }

// ReadQueue returns the queue's entries that follow cursor, which is zero or came with
// the last entry that the caller has read. missedCount entries between cursor and those
// have been trimmed, dropped or deleted.
//
// It fails with [ErrQueueReset] if cursor belongs to an earlier queue of the key, and entries
// is then empty. That never happens while the token under which cursor was read is live.
func (r Record) ReadQueue(cursor QueueCursor) (entries iter.Seq2[QueueCursor, string], missedCount uint64, err error) {
	queue := r.encoded.Queue()
	if missedCount, err = queue.CheckCursor(cursor.cursor); err != nil {
		queue = record.Queue{}
	}
	return func(yield func(QueueCursor, string) bool) {
		for sequence, value := range queue.SkipThrough(cursor.Sequence()).All() {
			if !yield(QueueCursor{queue.GetCursor(sequence)}, value) {
				return
			}
		}
	}, missedCount, err
}

// QueueLength returns the number of entries in the queue.
func (r Record) QueueLength() int { return r.encoded.Queue().Len() }

// LastSequence returns the result of the last Enqueue, even if its entry was trimmed,
// or 0 if the next entry gets the number 1.
func (r Record) LastSequence() uint64 { return r.encoded.Queue().LastSequence() }

// ExpiresAt returns when the record expires, or the zero time if it has no
// expiry and no idle expiry is running.
func (r Record) ExpiresAt() time.Time {
	if unixMilli := r.encoded.ExpiresAt(); unixMilli != 0 {
		return time.UnixMilli(unixMilli)
	}
	return time.Time{}
}

// Lock returns the lock with the given name, if it is held.
func (r Record) Lock(name string) (lock Lock, found bool) {
	state, found := r.encoded.Lock(name)
	if !found {
		return Lock{}, false
	}
	return newLock(state), true
}

// Lock is a named lock in a record. It stays with its holder through takeovers,
// crashes and deletion of the record, until it is unlocked or expires.
type Lock struct {
	Name   string
	Holder string
	// Token is the lock's fencing token. As a string, it sorts after the token
	// of every earlier holder.
	Token     string
	ExpiresAt time.Time
}

func newLock(state record.LockState) Lock {
	return Lock{Name: state.Name, Holder: state.Holder, Token: state.Token(), ExpiresAt: time.UnixMilli(state.ExpiresAt)}
}
