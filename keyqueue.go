package roamkv

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// maxWaitersPerKey limits the Update calls that wait for one key on one node.
const maxWaitersPerKey = 4096

// keyQueue admits one Update per key at a time, in order of arrival. Without
// it, the closures of one node would only invalidate each other's reads.
type keyQueue struct {
	mutex sync.Mutex
	// waiters has an entry for each key that has an Update in progress.
	waiters map[string][]chan struct{}
}

func newKeyQueue() *keyQueue { return &keyQueue{waiters: map[string][]chan struct{}{}} }

// enter waits until the caller is admitted. The caller must then call leave.
func (q *keyQueue) enter(ctx context.Context, key string) error {
	q.mutex.Lock()
	waiters, isBusy := q.waiters[key]
	if !isBusy {
		q.waiters[key] = nil
		q.mutex.Unlock()
		return nil
	}
	if len(waiters) >= maxWaitersPerKey {
		q.mutex.Unlock()
		return fmt.Errorf("%w: %d updates already wait for the key", ErrUnavailable, maxWaitersPerKey)
	}
	admitted := make(chan struct{})
	q.waiters[key] = append(waiters, admitted)
	q.mutex.Unlock()

	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		q.abandon(key, admitted)
		return fmt.Errorf("%w: waiting for an earlier update of the key: %w", ErrUnavailable, ctx.Err())
	}
}

// abandon removes a waiter, or passes its admission on if it was just admitted.
func (q *keyQueue) abandon(key string, admitted chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.waiters[key], admitted); index >= 0 {
		q.waiters[key] = slices.Delete(q.waiters[key], index, index+1)
		return
	}
	q.admitNext(key)
}

// leave ends the caller's Update.
func (q *keyQueue) leave(key string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.admitNext(key)
}

// findLongest returns the key with the most waiters, and their count.
func (q *keyQueue) findLongest() (longest monitor.KeyUsage) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	longest.Limit = maxWaitersPerKey
	for key, waiters := range q.waiters {
		if count := int64(len(waiters)); count > longest.Used {
			longest.Key, longest.Used = key, count
		}
	}
	return longest
}

func (q *keyQueue) admitNext(key string) {
	waiters := q.waiters[key]
	if len(waiters) == 0 {
		delete(q.waiters, key)
		return
	}
	close(waiters[0])
	q.waiters[key] = waiters[1:]
}
