package roamkv

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/record"
)

// Change is one write to a record, for [Handle.Apply], [Node.Apply], [Draft.Apply] and
// [Node.AcquireAndApply]. Each constructor refers to the method of [Handle] that applies
// its change alone. The zero Change does nothing.
type Change struct {
	operation record.Operation
	err       error
}

// Result is the outcome of one [Change].
type Result struct {
	// Changed is false if there was nothing to delete, trim, unlock, expire or persist.
	Changed bool
	// Sum is the result of [Increment].
	Sum int64
	// Sequence is the result of [Enqueue] and [EnqueueWithLimit].
	Sequence uint64
	// Lock is the result of [TakeLock].
	Lock Lock
}

// Set is [Handle.Set] as a change.
func Set(value string) Change { return Change{operation: record.Set(value, 0)} }

// SetWithTTL is [Handle.SetWithTTL] as a change.
func SetWithTTL(value string, ttl time.Duration) Change {
	milliseconds, err := convertToMilliseconds(ttl)
	return Change{record.Set(value, milliseconds), err}
}

// CompareAndSwap is [Handle.CompareAndSwap] as a change. If it does not swap,
// all the changes of its call fail with [ErrMismatch].
func CompareAndSwap(expected, value string) Change {
	return Change{operation: record.CompareAndSwap(expected, value)}
}

// Delete is [Handle.Delete] as a change.
func Delete() Change { return Change{operation: record.Delete()} }

// SetField is [Handle.SetField] as a change.
func SetField(field, value string) Change { return Change{operation: record.SetField(field, value)} }

// SetFields is [Handle.SetFields] as a change.
func SetFields(fields map[string]string) Change {
	if len(fields) == 0 {
		return Change{}
	}
	pairs := make([]string, 0, 2*len(fields))
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		pairs = append(pairs, field, fields[field])
	}
	return Change{operation: record.SetFields(pairs...)}
}

// DeleteField is [Handle.DeleteField] as a change.
func DeleteField(field string) Change { return Change{operation: record.DeleteFields(field)} }

// CompareAndSwapField is [Handle.CompareAndSwapField] as a change. If it does not
// swap, all the changes of its call fail with [ErrMismatch].
func CompareAndSwapField(field, expected, value string) Change {
	return Change{operation: record.CompareAndSwapField(field, expected, value)}
}

// Increment is [Handle.Increment] as a change.
func Increment(field string, delta int64) Change {
	return Change{operation: record.IncrementField(field, delta)}
}

// Enqueue is [Handle.Enqueue] as a change.
func Enqueue(value string) Change { return Change{operation: record.Enqueue(value)} }

// QueueLimit bounds a queue in [EnqueueWithLimit]. The record's size limit also applies.
type QueueLimit struct {
	// MaxEntries limits the number of entries, unless it is zero.
	MaxEntries int
	// MaxBytes limits their total size, unless it is zero. An entry takes 1 to 4
	// bytes more than its value.
	MaxBytes int
	// DropOldest makes a full queue remove its oldest entries until the new one fits.
	// [Record.ReadQueue] counts them as missed. Otherwise the new entry is rejected.
	DropOldest bool
}

// EnqueueWithLimit is [Enqueue] on a queue that must stay within limit. If it rejects the
// entry, all the changes of its call fail with [ErrQueueFull], or with [ErrTooLarge] if
// even an empty queue could not hold it. The limit is not stored, so pass it every time.
func EnqueueWithLimit(value string, limit QueueLimit) Change {
	if limit.MaxEntries < 0 || limit.MaxBytes < 0 {
		return Change{err: fmt.Errorf("the queue limit is %+v, but must not be negative", limit)}
	}
	operation := record.EnqueueWithLimit(value, int64(limit.MaxEntries), int64(limit.MaxBytes))
	if limit.DropOldest {
		operation = operation.With(record.DropOldest)
	}
	return Change{operation: operation}
}

// TrimQueueThrough is [Handle.TrimQueueThrough] as a change.
func TrimQueueThrough(cursor QueueCursor) Change {
	return Change{operation: record.TrimQueueThrough(cursor.cursor)}
}

// TakeLock is [Handle.Lock] as a change. If another holder has the lock, all the
// changes of its call fail with [ErrLocked].
func TakeLock(name, holder string, ttl time.Duration) Change {
	milliseconds, err := convertToMilliseconds(ttl)
	return Change{record.AcquireLock(name, holder, milliseconds), err}
}

// Unlock is [Handle.Unlock] as a change.
func Unlock(name, token string) Change {
	if token == "" {
		return Change{}
	}
	return Change{operation: record.ReleaseLock(name, "", token)}
}

// Expire is [Handle.Expire] as a change.
func Expire(ttl time.Duration) Change {
	milliseconds, err := convertToMilliseconds(ttl)
	return Change{record.SetExpiry(milliseconds), err}
}

// ExpireWhenIdle is [Handle.ExpireWhenIdle] as a change.
func ExpireWhenIdle(timeout time.Duration) Change {
	milliseconds, err := convertToMilliseconds(timeout)
	return Change{record.SetIdleTimeout(milliseconds), err}
}

// Persist is [Handle.Persist] as a change.
func Persist() Change { return Change{operation: record.Persist()} }

// convertToMilliseconds rounds duration up. It rejects a duration that is not
// positive, because an unset variable would otherwise delete the record or keep
// it for ever.
func convertToMilliseconds(duration time.Duration) (int64, error) {
	if duration <= 0 {
		return 0, fmt.Errorf("%w: the duration is %v, but must be positive", ErrInvalidExpiry, duration)
	}
	return (duration - 1).Milliseconds() + 1, nil
}

// appendOperations appends one operation for each change, such that all apply or none.
func appendOperations(operations []record.Operation, changes []Change) ([]record.Operation, error) {
	for _, change := range changes {
		if change.err != nil {
			return nil, change.err
		}
		if change.operation.IsReadOnly() {
			change.operation = record.GetType() // The zero operation would return the whole record.
		}
		operations = append(operations, change.operation.With(record.MustSucceed))
	}
	return operations, nil
}

func (c *Change) convertResult(outcome *record.Result) Result {
	result := Result{Changed: outcome.Applied}
	switch c.operation.Kind {
	case record.KindIncrementField:
		result.Sum = outcome.Number
	case record.KindEnqueue, record.KindEnqueueWithLimit:
		result.Sequence = uint64(outcome.Number)
	case record.KindLock:
		result.Lock = newLock(outcome.Lock())
	}
	return result
}
