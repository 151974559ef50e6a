package roamkv

import (
	"context"
	"time"
)

// The operations by key delegate to recordRef, which also implements them for
// Handle.

func (n *Node) selectKey(key string) recordRef { return recordRef{node: n, key: key} }

// Get returns the record. If there is none, its Exists method returns false.
// With [Config.LeaseReads], Get at the record's owner reads local memory and allocates nothing.
func (n *Node) Get(ctx context.Context, key string, options ...Option) (Record, error) {
	return n.selectKey(key).Get(ctx, options...)
}

// Apply is [Handle.Apply] by key.
func (n *Node) Apply(ctx context.Context, key string, changes []Change, options ...Option) ([]Result, error) {
	return n.selectKey(key).Apply(ctx, changes, options...)
}

// Set is [Handle.Set] by key.
func (n *Node) Set(ctx context.Context, key, value string, options ...Option) error {
	return n.selectKey(key).Set(ctx, value, options...)
}

// SetWithTTL is [Handle.SetWithTTL] by key.
func (n *Node) SetWithTTL(ctx context.Context, key, value string, ttl time.Duration, options ...Option) error {
	return n.selectKey(key).SetWithTTL(ctx, value, ttl, options...)
}

// CompareAndSwap is [Handle.CompareAndSwap] by key.
func (n *Node) CompareAndSwap(ctx context.Context, key, expected, value string, options ...Option) (swapped bool, err error) {
	return n.selectKey(key).CompareAndSwap(ctx, expected, value, options...)
}

// Delete is [Handle.Delete] by key.
func (n *Node) Delete(ctx context.Context, key string, options ...Option) (existed bool, err error) {
	return n.selectKey(key).Delete(ctx, options...)
}

// SetField is [Handle.SetField] by key.
func (n *Node) SetField(ctx context.Context, key, field, value string, options ...Option) error {
	return n.selectKey(key).SetField(ctx, field, value, options...)
}

// SetFields is [Handle.SetFields] by key.
func (n *Node) SetFields(ctx context.Context, key string, fields map[string]string, options ...Option) error {
	return n.selectKey(key).SetFields(ctx, fields, options...)
}

// DeleteField is [Handle.DeleteField] by key.
func (n *Node) DeleteField(ctx context.Context, key, field string, options ...Option) (existed bool, err error) {
	return n.selectKey(key).DeleteField(ctx, field, options...)
}

// CompareAndSwapField is [Handle.CompareAndSwapField] by key.
func (n *Node) CompareAndSwapField(ctx context.Context, key, field, expected, value string, options ...Option) (swapped bool, err error) {
	return n.selectKey(key).CompareAndSwapField(ctx, field, expected, value, options...)
}

// Increment is [Handle.Increment] by key.
func (n *Node) Increment(ctx context.Context, key, field string, delta int64, options ...Option) (int64, error) {
	return n.selectKey(key).Increment(ctx, field, delta, options...)
}

// Enqueue is [Handle.Enqueue] by key.
func (n *Node) Enqueue(ctx context.Context, key, value string, options ...Option) (sequence uint64, err error) {
	return n.selectKey(key).Enqueue(ctx, value, options...)
}

// TrimQueueThrough is [Handle.TrimQueueThrough] by key.
func (n *Node) TrimQueueThrough(ctx context.Context, key string, cursor QueueCursor, options ...Option) (removedCount int, err error) {
	return n.selectKey(key).TrimQueueThrough(ctx, cursor, options...)
}

// Update is [Handle.Update] by key.
func (n *Node) Update(ctx context.Context, key string, modify func(*Draft) error, options ...Option) error {
	return n.selectKey(key).Update(ctx, modify, options...)
}

// UpdateWithResult is [Handle.UpdateWithResult] by key.
func (n *Node) UpdateWithResult(ctx context.Context, key string, modify func(*Draft) (result string, err error), options ...Option) (string, error) {
	return n.selectKey(key).UpdateWithResult(ctx, modify, options...)
}

// Lock is [Handle.Lock] by key.
func (n *Node) Lock(ctx context.Context, key, name, holder string, ttl time.Duration, options ...Option) (Lock, error) {
	return n.selectKey(key).Lock(ctx, name, holder, ttl, options...)
}

// Unlock is [Handle.Unlock] by key.
func (n *Node) Unlock(ctx context.Context, key, name, token string, options ...Option) (unlocked bool, err error) {
	return n.selectKey(key).Unlock(ctx, name, token, options...)
}

// Expire is [Handle.Expire] by key.
func (n *Node) Expire(ctx context.Context, key string, ttl time.Duration, options ...Option) (exists bool, err error) {
	return n.selectKey(key).Expire(ctx, ttl, options...)
}

// ExpireWhenIdle is [Handle.ExpireWhenIdle] by key.
func (n *Node) ExpireWhenIdle(ctx context.Context, key string, timeout time.Duration, options ...Option) (exists bool, err error) {
	return n.selectKey(key).ExpireWhenIdle(ctx, timeout, options...)
}

// Persist is [Handle.Persist] by key.
func (n *Node) Persist(ctx context.Context, key string, options ...Option) error {
	return n.selectKey(key).Persist(ctx, options...)
}
