package collections

import (
	"container/heap"
	"iter"
	"math/bits"
	"time"
)

// bucketShift makes a bucket at most 1/128 as wide as its distance from the present. So there are
// at most 256 buckets for each power of two, and a timer is moved about once before it is due.
const bucketShift = 8

// Timer is embedded in an element of a TimerQueue, which must not copy it while it is set. The zero value is stopped.
type Timer[T any] struct {
	previous, next *Timer[T]
	element        T
	dueAt          time.Duration
}

// IsSet reports whether the timer is in a queue.
func (t *Timer[T]) IsSet() bool { return t.next != nil }

// GetDueAt returns the time of the latest setting.
func (t *Timer[T]) GetDueAt() time.Duration { return t.dueAt }

// Stop takes the timer out of its queue, if it is in one.
func (t *Timer[T]) Stop() {
	if t.IsSet() {
		t.previous.next, t.next.previous = t.next, t.previous
		t.previous, t.next = nil, nil
	}
}

// TimerQueue finds the elements that are due without visiting the others. Setting and stopping
// a timer take constant time and allocate nothing, except for a new bucket. The zero value is empty.
type TimerQueue[T any] struct {
	// A bucket is the sentinel of a ring of timers. Its dueAt is no later than theirs.
	buckets bucketHeap[T]
	byDueAt map[time.Duration]*Timer[T]
	// latest is the bucket of the last call of Set, or nil.
	latest *Timer[T]
}

// Set makes TakeAllDue yield element from dueAt on. It replaces an earlier setting of timer.
func (q *TimerQueue[T]) Set(timer *Timer[T], element T, dueAt, now time.Duration) {
	timer.Stop()
	width := time.Duration(1) << bits.Len64(uint64(max(dueAt-now, 0))>>bucketShift)
	bucket := q.getBucket(dueAt &^ (width - 1))
	*timer = Timer[T]{previous: bucket.previous, next: bucket, element: element, dueAt: dueAt}
	bucket.previous.next, bucket.previous = timer, timer
}

// SetIfEarlier is Set, unless timer is already due by dueAt.
func (q *TimerQueue[T]) SetIfEarlier(timer *Timer[T], element T, dueAt, now time.Duration) {
	if !timer.IsSet() || dueAt < timer.dueAt {
		q.Set(timer, element, dueAt, now)
	}
}

func (q *TimerQueue[T]) getBucket(dueAt time.Duration) *Timer[T] {
	if q.latest != nil && q.latest.dueAt == dueAt {
		return q.latest
	}
	if q.latest = q.byDueAt[dueAt]; q.latest == nil {
		if q.byDueAt == nil {
			q.byDueAt = map[time.Duration]*Timer[T]{}
		}
		q.latest = &Timer[T]{dueAt: dueAt}
		q.latest.previous, q.latest.next = q.latest, q.latest
		q.byDueAt[dueAt] = q.latest
		heap.Push(&q.buckets, q.latest)
	}
	return q.latest
}

// FindFirst returns an element of the earliest bucket, or the zero value if no timer is set.
// Another may be due earlier, by up to 1/128 of the time for which it was set.
func (q *TimerQueue[T]) FindFirst() (element T) {
	for len(q.buckets) > 0 {
		if bucket := q.buckets[0]; bucket.next != bucket {
			return bucket.next.element
		}
		q.removeFirstBucket()
	}
	return element
}

func (q *TimerQueue[T]) removeFirstBucket() {
	delete(q.byDueAt, heap.Pop(&q.buckets).(*Timer[T]).dueAt)
	q.latest = nil
}

// TakeAllDue stops each timer that is due at now, and yields its element. The loop may set and stop
// timers. One that it sets to now or earlier is yielded again.
func (q *TimerQueue[T]) TakeAllDue(now time.Duration) iter.Seq[T] {
	return func(yield func(T) bool) {
		for len(q.buckets) > 0 && q.buckets[0].dueAt <= now {
			switch bucket, first := q.buckets[0], q.buckets[0].next; {
			case first == bucket:
				q.removeFirstBucket()
			case first.dueAt > now:
				q.Set(first, first.element, first.dueAt, now)
			default:
				if first.Stop(); !yield(first.element) {
					return
				}
			}
		}
	}
}

// bucketHeap implements heap.Interface.
type bucketHeap[T any] []*Timer[T]

func (h *bucketHeap[T]) Len() int           { return len(*h) }
func (h *bucketHeap[T]) Less(a, b int) bool { return (*h)[a].dueAt < (*h)[b].dueAt }
func (h *bucketHeap[T]) Swap(a, b int)      { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *bucketHeap[T]) Push(bucket any)    { *h = append(*h, bucket.(*Timer[T])) }

func (h *bucketHeap[T]) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return removed
}
