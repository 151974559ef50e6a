package roamkv

import (
	"context"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

// Get returns the record. If there is none, its Exists method returns false.
// Get reads local memory, and confirms with the replicas that the node still owns the
// record. With [Config.LeaseReads] it omits that round trip, and allocates nothing.
func (r recordRef) Get(ctx context.Context, options ...Option) (Record, error) {
	encoded, err := r.read(ctx, mergeOptions(options), clientapi.NoTurn)
	return Record{encoded}, err
}

// Apply makes changes in order, in one commit, and returns a result for each. If one
// fails, none is applied. Unlike Update, it runs at the record's owner and never conflicts.
func (r recordRef) Apply(ctx context.Context, changes []Change, options ...Option) ([]Result, error) {
	var buffer [maxOperationsPerCall]record.Operation
	operations, err := appendOperations(buffer[:0], changes)
	if err != nil {
		return nil, err
	}
	if len(operations) == 0 {
		_, err := r.Get(ctx, options...) // fails if a write would be fenced
		return nil, err
	}
	c := r.prepareStep(mergeOptions(options), clientapi.NoTurn, operations...)
	defer c.recycle()
	c.executeStep(ctx)
	if err := c.checkStep(); err != nil {
		return nil, err
	}
	results, outcomes := make([]Result, len(changes)), c.execute.Results[len(c.execute.Results)-len(changes):]
	for index := range changes {
		results[index] = changes[index].convertResult(&outcomes[index])
	}
	return results, nil
}

// Set replaces the record with a byte string, and removes its expiry.
func (r recordRef) Set(ctx context.Context, value string, options ...Option) error {
	_, err := r.applyChange(ctx, Set(value), options)
	return err
}

// SetWithTTL replaces the record with a byte string that expires after ttl.
func (r recordRef) SetWithTTL(ctx context.Context, value string, ttl time.Duration, options ...Option) error {
	_, err := r.applyChange(ctx, SetWithTTL(value, ttl), options)
	return err
}

// CompareAndSwap replaces the byte string with value if it exists and equals
// expected. It keeps the expiry.
func (r recordRef) CompareAndSwap(ctx context.Context, expected, value string, options ...Option) (swapped bool, err error) {
	result, err := r.applyChange(ctx, CompareAndSwap(expected, value), options)
	return result.Applied, err
}

// Delete removes the record's value, fields and queue, and its expiry. Its locks
// and its handle stay. Its idle timeout stays only if a handle holds the record.
func (r recordRef) Delete(ctx context.Context, options ...Option) (existed bool, err error) {
	result, err := r.applyChange(ctx, Delete(), options)
	return result.Found, err
}

// SetField sets one field, and creates the record if necessary.
func (r recordRef) SetField(ctx context.Context, field, value string, options ...Option) error {
	_, err := r.applyChange(ctx, SetField(field, value), options)
	return err
}

// SetFields sets several fields atomically, and leaves the others as they are.
func (r recordRef) SetFields(ctx context.Context, fields map[string]string, options ...Option) error {
	if len(fields) == 0 {
		_, err := r.Apply(ctx, nil, options...)
		return err
	}
	_, err := r.applyChange(ctx, SetFields(fields), options)
	return err
}

// DeleteField removes one field. Removing the last one deletes a record without a queue.
func (r recordRef) DeleteField(ctx context.Context, field string, options ...Option) (existed bool, err error) {
	result, err := r.applyChange(ctx, DeleteField(field), options)
	return result.Number > 0, err
}

// CompareAndSwapField sets a field to value if it exists and equals expected.
func (r recordRef) CompareAndSwapField(ctx context.Context, field, expected, value string, options ...Option) (swapped bool, err error) {
	result, err := r.applyChange(ctx, CompareAndSwapField(field, expected, value), options)
	return result.Applied, err
}

// Increment adds delta to the decimal integer in a field, and returns the sum.
// A missing field counts as 0.
func (r recordRef) Increment(ctx context.Context, field string, delta int64, options ...Option) (int64, error) {
	result, err := r.applyChange(ctx, Increment(field, delta), options)
	return result.Number, err
}

// Enqueue appends value to the record's queue, and returns its sequence number. The
// numbers start at 1 and have no gaps. The queue shares the size limit with the fields,
// and leaves them 1/64 of it to grow; see also [EnqueueWithLimit].
//
// A queue keeps its record and its numbering even when it is empty. Delete, Set and an
// expiry remove it. The next one continues the numbering while the record's token is
// live, or within one commit, and otherwise starts at 1 again. So a number is no position
// for a read or a trim, which take a [QueueCursor].
func (r recordRef) Enqueue(ctx context.Context, value string, options ...Option) (sequence uint64, err error) {
	result, err := r.applyChange(ctx, Enqueue(value), options)
	return uint64(result.Number), err
}

// TrimQueueThrough removes the entries up to and including that of cursor, which comes from
// [Record.ReadQueue]. It fails with [ErrQueueReset] if cursor belongs to an earlier queue of the key.
func (r recordRef) TrimQueueThrough(ctx context.Context, cursor QueueCursor, options ...Option) (removedCount int, err error) {
	result, err := r.applyChange(ctx, TrimQueueThrough(cursor), options)
	return int(result.Number), err
}

// Lock takes the record's lock of the given name for ttl. The record need not
// exist. If holder has the lock already, it keeps its token and ttl starts
// again. If another holder has it, Lock does not wait: it returns that holder's
// name and expiry, and [ErrLocked].
func (r recordRef) Lock(ctx context.Context, name, holder string, ttl time.Duration, options ...Option) (Lock, error) {
	result, err := r.applyChange(ctx, TakeLock(name, holder, ttl), options)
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
func (r recordRef) Unlock(ctx context.Context, name, token string, options ...Option) (unlocked bool, err error) {
	if token == "" {
		return false, nil
	}
	result, err := r.applyChange(ctx, Unlock(name, token), options)
	return result.Applied, err
}

// Expire makes the record expire after ttl, whether or not a handle holds it.
// It does nothing if the record does not exist.
func (r recordRef) Expire(ctx context.Context, ttl time.Duration, options ...Option) (exists bool, err error) {
	result, err := r.applyChange(ctx, Expire(ttl), options)
	return result.Found, err
}

// ExpireWhenIdle makes the record expire once no handle has held it for
// timeout. The time runs from the handle's release, or from 1 s after its node has left
// the cluster, and the next Acquire cancels it. While a handle holds the record, the timeout
// applies and lasts even if the record has no contents. Otherwise the call does
// nothing if the record does not exist.
//
// Without a handle, the timeout ends with the contents, so the key's next value does not
// inherit it. A session that continues, by a resume or [IfToken], has it again.
func (r recordRef) ExpireWhenIdle(ctx context.Context, timeout time.Duration, options ...Option) (exists bool, err error) {
	result, err := r.applyChange(ctx, ExpireWhenIdle(timeout), options)
	return result.Found, err
}

// Persist undoes Expire and ExpireWhenIdle.
func (r recordRef) Persist(ctx context.Context, options ...Option) error {
	_, err := r.applyChange(ctx, Persist(), options)
	return err
}
