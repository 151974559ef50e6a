package record

import (
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Kind identifies an operation. Its values are part of the wire format.
type Kind uint8

// The kinds of operation. Each constructor below documents its parameters and
// its Result. Kinds up to lastReadOnlyKind never change a record.
const (
	KindRead Kind = iota
	KindGet
	KindGetLength
	KindGetRange
	KindGetField
	KindCountFields
	KindGetType
	KindGetExpiry
	KindGetIdleTimeout
	KindGetLock
	KindRequireRevision
	KindRequireLock
	KindGetRevision
	KindReadQueue

	lastReadOnlyKind Kind = 31
)

// The kinds of operation that may change a record.
const (
	KindSet Kind = lastReadOnlyKind + 1 + iota
	KindDelete
	KindAppend
	KindSetRange
	KindIncrement
	KindIncrementFloat
	KindSetField
	KindSetFields
	KindDeleteFields
	KindIncrementField
	KindIncrementFieldFloat
	KindSetExpiry
	KindPersist
	KindSetIdleTimeout
	KindLock
	KindUnlock
	KindReplace
	KindRestore
	KindEnqueue
	KindTrimQueue
	KindEnqueueWithLimit
	KindRequireNewerStamp
	KindRepair
)

// Flags modify an operation.
type Flags uint16

// The flags. An operation whose condition does not hold changes nothing and
// leaves Result.Applied false.
const (
	// IfAbsent requires that the record (Set, Restore), the field (SetField) or
	// the expiry (SetExpiry) does not exist.
	IfAbsent Flags = 1 << iota
	// IfPresent requires that it exists (Set, SetField, SetExpiry, Delete).
	IfPresent
	// IfEqual requires that the value equals Operation.Expected (Set, SetField,
	// Delete).
	IfEqual
	// IfLater requires that the new expiry is later than the current one.
	IfLater
	// IfEarlier requires that the new expiry is earlier than the current one.
	IfEarlier
	// KeepExpiry makes Set keep the current expiry instead of removing it.
	KeepExpiry
	// AbsoluteTime makes an expiry a Unix time instead of a duration (Set,
	// SetExpiry, GetExpiry).
	AbsoluteTime
	// ReturnPrevious returns the previous string in Result.Value, and fails on
	// a hash (Set, Delete, SetExpiry, Persist).
	ReturnPrevious
	// anyRevision makes RequireRevision always succeed.
	anyRevision
	// MustSucceed makes a failure abort the whole step. An unmet IfEqual and a
	// lock with another holder are then failures too.
	MustSucceed
	// Request logs store the flags, so two unused bits remain.
	_
	_
	// DropOldest makes EnqueueWithLimit remove the oldest entries instead of failing.
	DropOldest
	// returnsQueueID is set by WithQueueID.
	returnsQueueID
	// IndependentArguments marks a RequireRevision whose client has not read the record at that
	// revision, so that a repeat of its step must have the same arguments (O16).
	IndependentArguments
	// orderedDraft marks the Replace that commits a Draft.
	orderedDraft
)

// Operation is one step on a record. Build it with a constructor. All times are
// in milliseconds.
type Operation struct {
	Kind  Kind
	Flags Flags
	// Name is the name of a field or lock.
	Name string
	// Value is the label of a read, and Fields may have that label's arguments.
	Value    string
	Expected string
	// Number and SecondNumber are the integer parameters, in the order of the
	// constructor's parameters.
	Number, SecondNumber int64
	// Fields holds field names, or alternating names and values.
	Fields []string
}

// With returns a copy of the operation with flags added.
func (o Operation) With(flags Flags) Operation {
	o.Flags |= flags
	return o
}

// IsReadOnly reports whether the operation can never change a record.
func (o *Operation) IsReadOnly() bool { return o.Kind <= lastReadOnlyKind }

// IsGuard reports whether the operation is a condition of its whole step.
func (o *Operation) IsGuard() bool { return o.Kind == KindRequireRevision || o.Kind == KindRequireLock }

// ChecksRevision reports whether the operation fails on a record that has changed.
func (o *Operation) ChecksRevision() bool {
	return o.Kind == KindRequireRevision && !o.hasFlag(anyRevision)
}

// Size returns the approximate size of the encoding in bytes.
func (o *Operation) Size() int {
	const fixedBytes, lengthBytes = 16, 2
	size := fixedBytes + len(o.Name) + len(o.Value) + len(o.Expected)
	for _, field := range o.Fields {
		size += lengthBytes + len(field)
	}
	return size
}

// Code implements wire.Codable. An unknown kind decodes, and fails in Apply.
func (o *Operation) Code(c *wire.Codec) {
	wire.Uint(c, &o.Kind)
	wire.Uint(c, &o.Flags)
	wire.String(c, &o.Name)
	wire.String(c, &o.Value)
	wire.String(c, &o.Expected)
	wire.Int(c, &o.Number)
	wire.Int(c, &o.SecondNumber)
	wire.Slice(c, &o.Fields, wire.String[string])
}

func (o *Operation) hasFlag(flag Flags) bool { return o.Flags&flag != 0 }

// Read returns the whole record in Result.Record(), and Context.Now in Number.
func Read() Operation { return Operation{Kind: KindRead} }

// Get returns the string in Value, and Found.
func Get() Operation { return Operation{Kind: KindGet} }

// GetLength returns the length of the string in Number.
func GetLength() Operation { return Operation{Kind: KindGetLength} }

// GetRange returns in Value the bytes of the string from start to end
// inclusive. Negative indexes count from the end.
func GetRange(start, end int64) Operation {
	return Operation{Kind: KindGetRange, Number: start, SecondNumber: end}
}

// GetField returns the value of a field in Value, and Found.
func GetField(name string) Operation { return Operation{Kind: KindGetField, Name: name} }

// CountFields returns the number of fields in Number.
func CountFields() Operation { return Operation{Kind: KindCountFields} }

// GetType returns the Type in Number, and Found.
func GetType() Operation { return Operation{Kind: KindGetType} }

// GetExpiry returns the time to live in Number, which is 0 if the record does
// not expire, and Found.
func GetExpiry() Operation { return Operation{Kind: KindGetExpiry} }

// GetIdleTimeout returns the idle timeout in Number, and Found.
func GetIdleTimeout() Operation { return Operation{Kind: KindGetIdleTimeout} }

// GetLock returns Found, and the lock in Result.Lock().
func GetLock(name string) Operation { return Operation{Kind: KindGetLock, Name: name} }

// GetRevision returns the revision in Result.Revision().
func GetRevision() Operation { return Operation{Kind: KindGetRevision} }

// RequireRevision fails with ErrRevisionMismatch, together with every later
// operation of the step, unless the record has this revision.
func RequireRevision(revision versioned.Version) Operation {
	return Operation{Kind: KindRequireRevision, Number: int64(revision.Sequence), SecondNumber: int64(revision.Counter)}
}

// AcceptAnyRevision is a RequireRevision that always succeeds.
func AcceptAnyRevision() Operation { return Operation{Kind: KindRequireRevision, Flags: anyRevision} }

// RejectAnyRevision is a RequireRevision that always fails. Under a request id,
// its step returns the results of an earlier run, and never runs itself.
func RejectAnyRevision() Operation {
	return Operation{Kind: KindRequireRevision, Number: -1, SecondNumber: -1}
}

// RequireLock fails with ErrLockNotHeld, together with every later operation of
// the step, unless the lock is held with this token.
func RequireLock(name, token string) Operation {
	return Operation{Kind: KindRequireLock, Name: name, Expected: token}
}

// Set replaces the contents with a string that expires after timeToLive, or
// never if that is 0. It keeps the idle timeout. It returns Applied, and in
// Found whether the record existed.
func Set(value string, timeToLive int64) Operation {
	return Operation{Kind: KindSet, Value: value, Number: timeToLive}
}

// CompareAndSwap sets the string to value if it equals expected, and keeps the
// expiry. It returns Applied and Found.
func CompareAndSwap(expected, value string) Operation {
	return Operation{Kind: KindSet, Flags: IfEqual | KeepExpiry, Value: value, Expected: expected}
}

// Delete removes the contents and their expiry, and keeps the locks. It returns
// Applied and Found.
func Delete() Operation { return Operation{Kind: KindDelete} }

// Append appends to the string, and returns its new length in Number.
func Append(value string) Operation { return Operation{Kind: KindAppend, Value: value} }

// SetRange overwrites the string from offset, padding it with zero bytes, and
// returns its new length in Number.
func SetRange(offset int64, value string) Operation {
	return Operation{Kind: KindSetRange, Number: offset, Value: value}
}

// Increment adds delta to the decimal string, and returns the sum in Number.
func Increment(delta int64) Operation { return Operation{Kind: KindIncrement, Number: delta} }

// IncrementFloat adds the decimal fraction delta to the string, and returns the
// sum in Value.
func IncrementFloat(delta string) Operation {
	return Operation{Kind: KindIncrementFloat, Value: delta}
}

// SetField sets one field. It returns Applied, in Found whether the field
// existed, and the number of new fields in Number.
func SetField(name, value string) Operation {
	return Operation{Kind: KindSetField, Name: name, Value: value}
}

// CompareAndSwapField sets a field to value if it equals expected. It returns
// Applied and Found.
func CompareAndSwapField(name, expected, value string) Operation {
	return Operation{Kind: KindSetField, Flags: IfEqual, Name: name, Value: value, Expected: expected}
}

// SetFields sets the fields given as alternating names and values, and returns
// the number of new fields in Number.
func SetFields(pairs ...string) Operation { return Operation{Kind: KindSetFields, Fields: pairs} }

// DeleteFields removes fields, and returns the number removed in Number.
// Removing the last field deletes the contents, unless they have a queue.
func DeleteFields(names ...string) Operation {
	return Operation{Kind: KindDeleteFields, Fields: names}
}

// IncrementField is Increment on a field.
func IncrementField(name string, delta int64) Operation {
	return Operation{Kind: KindIncrementField, Name: name, Number: delta}
}

// IncrementFieldFloat is IncrementFloat on a field.
func IncrementFieldFloat(name, delta string) Operation {
	return Operation{Kind: KindIncrementFieldFloat, Name: name, Value: delta}
}

// SetExpiry makes existing contents expire after timeToLive, and deletes them
// if that is not positive. It returns Applied and Found.
func SetExpiry(timeToLive int64) Operation {
	return Operation{Kind: KindSetExpiry, Number: timeToLive}
}

// Persist removes the expiry and the idle timeout. It returns Applied if there
// was either, and Found.
func Persist() Operation { return Operation{Kind: KindPersist} }

// SetIdleTimeout makes existing contents expire once no handle has held the
// record for timeout. 0 removes the idle timeout. It returns Applied and Found.
func SetIdleTimeout(timeout int64) Operation {
	return Operation{Kind: KindSetIdleTimeout, Number: timeout}
}

// AcquireLock takes a lock for timeToLive, which must be positive. If holder
// already holds the lock, it keeps its token and gets the new expiry. It
// returns Applied, and in Result.Lock() the lock, also if another holder has it.
func AcquireLock(name, holder string, timeToLive int64) Operation {
	return Operation{Kind: KindLock, Name: name, Value: holder, Number: timeToLive}
}

// ReleaseLock removes a lock if it has this holder and this token. Either may be
// empty, and is then not compared, but not both. It returns Applied, and in
// Found whether anyone held the lock.
func ReleaseLock(name, holder, token string) Operation {
	return Operation{Kind: KindUnlock, Name: name, Value: holder, Expected: token}
}

// Replace replaces the contents with those of source, and keeps the locks and
// the expiry. It is Delete if source does not exist.
func Replace(source Record) Operation { return Operation{Kind: KindReplace, Value: string(source)} }

// ReplaceWithResult is a Replace that returns result in Value.
func ReplaceWithResult(source Record, result string) Operation {
	return Operation{Kind: KindReplace, Value: string(source), Expected: result}
}

// Restore replaces the contents, the expiry and the locks with those of source.
// With IfAbsent, a record without contents keeps its own locks and idle timeout.
// Queue entries get new sequence numbers if a session may have seen theirs (Q2).
// It returns Applied and Found.
func Restore(source Record) Operation { return Operation{Kind: KindRestore, Value: string(source)} }

// AreReadOnly reports whether running operations can never change a record.
func AreReadOnly(operations []Operation) bool {
	for index := range operations {
		if !operations[index].IsReadOnly() {
			return false
		}
	}
	return true
}

// MeasureOperations returns the approximate encoded size of operations.
func MeasureOperations(operations []Operation) int {
	size := 0
	for index := range operations {
		size += operations[index].Size()
	}
	return size
}
