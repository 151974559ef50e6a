package ownership

import (
	"cmp"
	"time"
)

const (
	// slotTimeoutMargin times the median latency passes before a slot expires.
	slotTimeoutMargin = 8
	// medianStepDivisor makes each sample move the median by a sixteenth.
	medianStepDivisor = 16
	minMedian         = 100 * time.Microsecond
	// Above targetLatency for each round trip, or its callers' timeout over
	// timeoutMargin, a window narrows in proportion, by a factor of up to maxNarrowing.
	targetLatency = 75 * time.Millisecond
	timeoutMargin = 5
	maxNarrowing  = 8
)

// updateMedian moves the estimate of a median one step towards sample.
func updateMedian(median, sample time.Duration) time.Duration {
	step := median / medianStepDivisor
	if sample < median {
		step = -step
	}
	return max(median+step, minMedian)
}

// slot is the state of one key's lookup, load, write or confirmation in a window.
type slot struct {
	setIndex
	// window is the one that admitted the work, until the work ends.
	window *window
	// weight is the share of the window that the slot holds, or 0 once it has expired.
	weight    int
	startedAt time.Duration
}

func (s *slot) isHeld() bool { return s.weight > 0 }

// setWeight changes the share of a held slot. A weight of 0 frees it.
func (s *slot) setWeight(weight int) {
	if !s.isHeld() {
		return
	}
	s.window.heldWeight += weight - s.weight
	if s.weight = weight; weight == 0 {
		s.window.holders.remove(s)
	}
}

// release ends work that did not complete.
func (s *slot) release() {
	s.setWeight(0)
	s.window = nil
}

// complete ends work that has been answered, and records its latency.
func (s *slot) complete(now time.Duration) {
	if s.window != nil {
		s.window.recordLatency(now - s.startedAt)
		s.release()
	}
}

// moveTo passes the slot to the next stage of the same work.
func (s *slot) moveTo(next *slot) {
	next.release()
	next.window, next.startedAt = s.window, s.startedAt
	if s.isHeld() {
		s.window.hold(next, s.startedAt)
	}
	s.release()
}

// window bounds one class of work in flight (B2).
//
// Work that waits for a dead or slow peer must not hold back the rest, so a slot
// expires once it is far older than the median. In overload all work is slow and
// the median rises, so slots do not expire and the bound holds.
type window struct {
	limit, heldWeight int
	holders           indexedSet[*slot]
	medianLatency     time.Duration
	// medianTimeout is that of the tasks that have waited, or 0.
	medianTimeout time.Duration
	// extraRoundTrips is how many round trips the work takes besides one commit.
	extraRoundTrips int
	// isFixed keeps the window from narrowing, so that its work gains on the rest in overload.
	isFixed bool
	// stallTimeout doubles while full windows expire and nothing completes.
	stallTimeout time.Duration
	// hasPromptCompletion is set if work took at most targetLatency since the last tick.
	hasPromptCompletion bool
}

func (w *window) hasFreeSlot() bool { return w.heldWeight < w.getLimit() }

// getLimit narrows the window while its work is slow. On a node with little
// capacity, a whole window would queue for seconds in its peers' sockets.
func (w *window) getLimit() int {
	if w.isFixed {
		return w.limit
	}
	target := targetLatency * time.Duration(1+w.extraRoundTrips)
	if w.medianTimeout != 0 {
		target = min(target, w.medianTimeout/timeoutMargin)
	}
	if w.medianLatency <= target {
		return w.limit
	}
	return max(int(time.Duration(w.limit)*target/w.medianLatency), w.limit/maxNarrowing, 1)
}

// hold gives s a weight of 1, even if the window is full.
func (w *window) hold(s *slot, startedAt time.Duration) {
	s.release()
	s.window, s.weight, s.startedAt = w, 1, startedAt
	w.heldWeight++
	w.holders.add(s)
}

func (w *window) recordLatency(latency time.Duration) {
	w.hasPromptCompletion = w.hasPromptCompletion || latency <= targetLatency
	w.medianLatency, w.stallTimeout = updateMedian(w.medianLatency, latency), 0
}

func (w *window) recordTimeout(timeout time.Duration) {
	w.medianTimeout = updateMedian(cmp.Or(w.medianTimeout, timeout), timeout)
}

func (w *window) expireSlots(now time.Duration, config *Config) {
	timeout := min(max(slotTimeoutMargin*w.medianLatency, w.stallTimeout, config.MinSlotTimeout), config.MaxSlotTimeout)
	wasFull := !w.hasFreeSlot()
	w.hasPromptCompletion = false
	w.holders.visitAll(func(s *slot) {
		if now-s.startedAt >= timeout {
			s.setWeight(0)
		}
	})
	if wasFull && w.hasFreeSlot() {
		w.stallTimeout = 2 * timeout
	}
}

// admissionQueue is a window and the elements that wait for it, in order of arrival.
type admissionQueue[T any] struct {
	window
	waiting []T
}

// admitsAtOnce reports whether a new element may start without waiting.
func (q *admissionQueue[T]) admitsAtOnce() bool { return len(q.waiting) == 0 && q.hasFreeSlot() }

// startWaiting passes the oldest elements to start, while a slot is free or
// needsSlot returns false.
func (q *admissionQueue[T]) startWaiting(needsSlot func(T) bool, start func(T)) {
	for len(q.waiting) > 0 && (q.hasFreeSlot() || !needsSlot(q.waiting[0])) {
		start(takeFirst(&q.waiting))
	}
}

// takeFirst removes the first element of queue, which must not be empty, and returns it.
func takeFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}
