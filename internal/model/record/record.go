// Package record defines the record model and its operations, once for every
// interface and with the semantics of Redis.
//
// A record has contents (a byte string, a hash of fields, or none), an optional
// expiry, an optional idle timeout, and named locks.
//
// A hash may also have a queue, which is part of the contents. An empty queue
// keeps its last sequence number, and so keeps the record in existence. While the
// record's token is live, that number also outlasts the queue's removal (Q2).
//
// Locks are independent of the contents. A record without contents can hold
// locks, and neither deletion nor expiry of the contents releases one: a lock
// ends only when it is unlocked or reaches its own expiry. The expiry belongs to
// the contents, and is removed with them.
//
// So does the idle timeout, unless a handle holds the record (Q1).
package record

import (
	"iter"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// Record is the immutable encoding of one state of a record. The empty string
// is a record that was never written. Accessors return substrings, do not
// allocate, and require a record for which Validate succeeds.
type Record string

// Type is the type of a record's contents.
type Type uint8

// The types of contents.
const (
	TypeNone Type = iota
	TypeString
	TypeHash
)

// String returns the name that Redis uses for the type.
func (t Type) String() string {
	switch t {
	case TypeString:
		return "string"
	case TypeHash:
		return "hash"
	default:
		return "none"
	}
}

// Type returns the type of the contents.
func (r Record) Type() Type {
	if r == "" {
		return TypeNone
	}
	return Type(r[0] & typeMask)
}

// Exists reports whether the record has contents. A record that does not exist
// may still have a revision, locks and an idle timeout; see RetainUntil.
func (r Record) Exists() bool { return r.Type() != TypeNone }

// Value returns the contents of a string record, and otherwise "".
func (r Record) Value() string {
	if r.Type() != TypeString {
		return ""
	}
	return r.getContents()
}

// Field returns the value of one field of a hash record.
func (r Record) Field(name string) (string, bool) {
	if r.Type() != TypeHash {
		return "", false
	}
	field := findField(r.getContents(), name)
	return field.value, field.found
}

// Fields iterates over the fields of a hash record in order of insertion.
func (r Record) Fields() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		if r.Type() != TypeHash {
			return
		}
		for rest := r.getContents(); rest != ""; {
			var name, value string
			name, value, rest = cutField(rest)
			if !yield(name, value) {
				return
			}
		}
	}
}

// FieldCount returns the number of fields of a hash record, and otherwise 0.
func (r Record) FieldCount() int {
	count := 0
	for range r.Fields() {
		count++
	}
	return count
}

// Revision returns the Context.Version of the last change to the contents, the
// expiry settings or the locks. Starting or cancelling the idle expiry does not
// change it.
func (r Record) Revision() versioned.Version {
	if r == "" {
		return versioned.Version{}
	}
	return readVersion(string(r[1:]))
}

// ExpiresAt returns the Unix time in milliseconds at which the contents expire,
// by their expiry or by a running idle expiry, or 0.
func (r Record) ExpiresAt() int64 {
	if !r.hasSection(hasExpiry | hasIdleTimeout) {
		return 0
	}
	decoded := r.decode()
	return decoded.getEffectiveExpiry()
}

// NextExpiry returns the earliest expiry of the contents and the locks, or 0.
func (r Record) NextExpiry() int64 {
	if !r.hasSection(hasExpiry | hasIdleTimeout | hasLocks) {
		return 0
	}
	decoded := r.decode()
	return selectEarliest(decoded.getEffectiveExpiry(), decoded.firstLockExpiry)
}

// IdleTimeout returns the milliseconds after which the contents expire once no
// handle holds the record, or 0.
func (r Record) IdleTimeout() int64 {
	if !r.hasSection(hasIdleTimeout) {
		return 0
	}
	return r.decode().idleTimeout
}

// IdleExpiresAt returns the end of the running idle expiry, or 0.
func (r Record) IdleExpiresAt() int64 {
	if !r.hasSection(hasIdleTimeout) {
		return 0
	}
	return r.decode().idleExpiresAt
}

// RetainUntil returns the latest expiry of the locks, or 0. A record that does
// not exist must be stored until then.
func (r Record) RetainUntil() int64 {
	var latest int64
	for lock := range r.Locks() {
		latest = max(latest, lock.ExpiresAt)
	}
	return latest
}

// TrimIdleTimeout returns the record without its idle timeout if it has no
// contents, and otherwise unchanged.
func (r Record) TrimIdleTimeout() Record {
	if r.Exists() || !r.hasSection(hasIdleTimeout) {
		return r
	}
	return r.WithIdleTimeout(0)
}

// WithIdleTimeout returns the record with that idle timeout in milliseconds, which is not running.
func (r Record) WithIdleTimeout(timeout int64) Record {
	decoded := r.decode()
	decoded.idleTimeout, decoded.idleExpiresAt = timeout, 0
	return decoded.encode(decoded.contents)
}

// WithIdleStart returns the record with its idle timeout, if it has one, running since
// the Unix time start, in milliseconds.
func (r Record) WithIdleStart(start int64) Record {
	if !r.hasSection(hasIdleTimeout) {
		return r
	}
	decoded := r.decode()
	decoded.resetIdleExpiry(&Context{Now: start})
	return decoded.encode(decoded.contents)
}

// WithRevision returns a copy of the record with that revision.
func (r Record) WithRevision(revision versioned.Version) Record {
	decoded := r.decode()
	decoded.revision = revision
	return decoded.encode(decoded.contents)
}

// WithoutLocks returns a copy of the record without its locks.
func (r Record) WithoutLocks() Record {
	decoded := r.decode()
	decoded.locks, decoded.firstLockExpiry = "", 0
	return decoded.encode(decoded.contents)
}

// WithValue returns a copy of the record whose contents are the string value.
func (r Record) WithValue(value string) Record {
	decoded := r.decode()
	decoded.contentType, decoded.queue = TypeString, decoded.queue.remove()
	return decoded.encode(value)
}

// selectEarliest returns the earlier of two times, where 0 means never.
func selectEarliest(first, second int64) int64 {
	if first == 0 || (second != 0 && second < first) {
		return second
	}
	return first
}
