package roamkv

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/ownership"
	"github.com/roamkv/roamkv/internal/record"
)

// Get returns the record. If there is none, its Exists method returns false.
// Get reads local memory and allocates nothing.
func (t target) Get(ctx context.Context, options ...Option) (Record, error) {
	encoded, err := t.read(ctx, mergeOptions(options), ownership.NoTurn)
	return Record{encoded}, err
}

// Set replaces the record with a byte string, and removes its expiry.
func (t target) Set(ctx context.Context, value string, options ...Option) error {
	_, err := t.run(ctx, record.Set(value, 0), options)
	return err
}

// SetWithTTL replaces the record with a byte string that expires after ttl.
func (t target) SetWithTTL(ctx context.Context, value string, ttl time.Duration, options ...Option) error {
	_, err := t.runWithDuration(ctx, ttl, options, func(milliseconds int64) record.Operation {
		return record.Set(value, milliseconds)
	})
	return err
}

// CompareAndSwap replaces the byte string with value if it exists and equals
// expected. It keeps the expiry.
func (t target) CompareAndSwap(ctx context.Context, expected, value string, options ...Option) (swapped bool, err error) {
	result, err := t.run(ctx, record.CompareAndSwap(expected, value), options)
	return result.Applied, err
}

// Delete removes the record's value or fields, and its expiry. Its locks and
// its handle stay.
func (t target) Delete(ctx context.Context, options ...Option) (existed bool, err error) {
	result, err := t.run(ctx, record.Delete(), options)
	return result.Found, err
}

// SetField sets one field, and creates the record if necessary.
func (t target) SetField(ctx context.Context, field, value string, options ...Option) error {
	_, err := t.run(ctx, record.SetField(field, value), options)
	return err
}

// SetFields sets several fields atomically, and leaves the others as they are.
func (t target) SetFields(ctx context.Context, fields map[string]string, options ...Option) error {
	if len(fields) == 0 {
		_, err := t.Get(ctx, options...) // fails if a write would be fenced
		return err
	}
	pairs := make([]string, 0, 2*len(fields))
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		pairs = append(pairs, field, fields[field])
	}
	_, err := t.run(ctx, record.SetFields(pairs...), options)
	return err
}

// DeleteField removes one field. Removing the last one deletes the record.
func (t target) DeleteField(ctx context.Context, field string, options ...Option) (existed bool, err error) {
	result, err := t.run(ctx, record.DeleteFields(field), options)
	return result.Number > 0, err
}

// CompareAndSwapField sets a field to value if it exists and equals expected.
func (t target) CompareAndSwapField(ctx context.Context, field, expected, value string, options ...Option) (swapped bool, err error) {
	result, err := t.run(ctx, record.CompareAndSwapField(field, expected, value), options)
	return result.Applied, err
}

// Increment adds delta to the decimal integer in a field, and returns the sum.
// A missing field counts as 0.
func (t target) Increment(ctx context.Context, field string, delta int64, options ...Option) (int64, error) {
	result, err := t.run(ctx, record.IncrementField(field, delta), options)
	return result.Number, err
}

// Lock takes the record's lock of the given name for ttl. The record need not
// exist. If holder has the lock already, it keeps its token and ttl starts
// again. If another holder has it, Lock does not wait: it returns that holder's
// name and expiry, and [ErrLocked].
func (t target) Lock(ctx context.Context, name, holder string, ttl time.Duration, options ...Option) (Lock, error) {
	result, err := t.runWithDuration(ctx, ttl, options, func(milliseconds int64) record.Operation {
		return record.AcquireLock(name, holder, milliseconds)
	})
	if err != nil {
		return Lock{}, err
	}
	lock := newLock(result.Lock())
	if !result.Applied {
		// Without the token, a deferred Unlock cannot end the other holder's lock.
		lock.Token = ""
		return lock, ErrLocked
	}
	return lock, nil
}

// Unlock releases a lock if token is its current [Lock.Token]. It returns false
// if the lock has expired or has another token.
func (t target) Unlock(ctx context.Context, name, token string, options ...Option) (unlocked bool, err error) {
	if token == "" {
		return false, nil
	}
	result, err := t.run(ctx, record.ReleaseLock(name, "", token), options)
	return result.Applied, err
}

// Expire makes the record expire after ttl, whether or not a handle holds it.
// It does nothing if the record does not exist.
func (t target) Expire(ctx context.Context, ttl time.Duration, options ...Option) (exists bool, err error) {
	result, err := t.runWithDuration(ctx, ttl, options, record.SetExpiry)
	return result.Found, err
}

// ExpireWhenIdle makes the record expire once no handle has held it for
// timeout. The time runs from the handle's release or the death of its node,
// and the next Acquire cancels it. While a handle holds the record, the timeout
// applies and lasts even if the record has no contents. Otherwise the call does
// nothing if the record does not exist.
func (t target) ExpireWhenIdle(ctx context.Context, timeout time.Duration, options ...Option) (exists bool, err error) {
	result, err := t.runWithDuration(ctx, timeout, options, record.SetIdleTimeout)
	return result.Found, err
}

// Persist undoes Expire and ExpireWhenIdle.
func (t target) Persist(ctx context.Context, options ...Option) error {
	_, err := t.run(ctx, record.Persist(), options)
	return err
}

// runWithDuration runs the operation that build makes from duration.
func (t target) runWithDuration(ctx context.Context, duration time.Duration, options []Option, build func(milliseconds int64) record.Operation) (record.Result, error) {
	milliseconds, err := convertToMilliseconds(duration)
	if err != nil {
		return record.Result{}, err
	}
	return t.run(ctx, build(milliseconds), options)
}

// convertToMilliseconds rounds duration up. It rejects a duration that is not
// positive, because an unset variable would otherwise delete the record or keep
// it for ever.
func convertToMilliseconds(duration time.Duration) (int64, error) {
	if duration <= 0 {
		return 0, fmt.Errorf("%w: the duration is %v, but must be positive", ErrInvalidExpiry, duration)
	}
	return (duration - 1).Milliseconds() + 1, nil
}
