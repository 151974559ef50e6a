package schedule

import (
	"cmp"
	"slices"
	"time"
)

// timerBucketWidth is short, so that a Writer that runs during the traffic never sorts all of a fault's reconnects at once.
const timerBucketWidth = 20 * time.Millisecond

// timer is an action at a time that is known in advance.
type timer struct {
	at   time.Duration
	rank uint32
	// eventIndex is the event that requires the timer.
	eventIndex int32
	// sequence orders the timers of one time.
	sequence int
	run      func(*generator, timer)
}

// timerQueue yields timers in order of time. The zero value is empty.
type timerQueue struct {
	// buckets is indexed by time. Those before firstIndex are empty.
	buckets    []timerBucket
	firstIndex int
	addedCount int
}

type timerBucket struct {
	timers   []timer
	isSorted bool
}

func (q *timerQueue) addTimer(added timer) {
	added.sequence = q.addedCount
	q.addedCount++
	index := int(added.at / timerBucketWidth)
	if missingCount := index + 1 - len(q.buckets); missingCount > 0 {
		q.buckets = append(q.buckets, make([]timerBucket, missingCount)...)
	}
	q.buckets[index] = timerBucket{timers: append(q.buckets[index].timers, added)}
	q.firstIndex = min(q.firstIndex, index)
}

func (q *timerQueue) peekFirst() (first timer, found bool) {
	for ; q.firstIndex < len(q.buckets); q.firstIndex++ {
		bucket := &q.buckets[q.firstIndex]
		if len(bucket.timers) == 0 {
			bucket.timers = nil
			continue
		}
		if !bucket.isSorted {
			slices.SortFunc(bucket.timers, func(a, b timer) int { return cmp.Or(cmp.Compare(a.at, b.at), a.sequence-b.sequence) })
			bucket.isSorted = true
		}
		return bucket.timers[0], true
	}
	return timer{}, false
}

// removeFirst removes the timer that peekFirst has just found.
func (q *timerQueue) removeFirst() {
	bucket := &q.buckets[q.firstIndex]
	bucket.timers = bucket.timers[1:]
}
