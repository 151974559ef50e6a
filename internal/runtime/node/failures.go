package node

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/support/collections"
)

const (
	// failuresPerProcessor in each second take 3% to 10% of it, with their retries.
	failuresPerProcessor = 2000
	burstPerProcessor    = 2 * failuresPerProcessor
	// A round of roundSizePerProcessor runs for under roundInterval, which follows it. So rounds take under half of the time.
	roundSizePerProcessor = 64
	roundInterval         = time.Millisecond
	// maxFailureDelay bounds the callers of an application that does not retry, and so gains nothing from the delay.
	maxFailureDelay = 20 * time.Second
	// The client of a conditional acquire needs the rest of its grace period for another node.
	maxConditionalFailureDelay = time.Second
	// A waiting caller has about callerBytes of stack, context and request. The delayed ones get 1/delayedMemoryDivisor of the memory.
	callerBytes          = 6 << 10
	delayedMemoryDivisor = 4
)

// failurePacer delays retryable failures while their retries would displace other work (B7).
// N callers with the deadline D would otherwise fail N/D times a second, which can take all processors.
// See journal/design/delayed-failures.md.
type failurePacer struct {
	origin time.Time
	// hasSpareCapacity reports whether the node has time for a round of retries. cycleTime has passed since the previous round.
	hasSpareCapacity func(cycleTime time.Duration) bool
	maxDelayedCount  int
	// isDelaying is set while releaseRounds runs.
	isDelaying atomic.Bool
	// round counts the callers that releaseRounds has woken, and that have yet to run.
	round sync.WaitGroup

	mutex sync.Mutex
	// delayed is ordered by the latest time of return, since origin.
	delayed      collections.TimerQueue[*completion]
	delayedCount int
	// creditCount failures may return whatever the load. It was last refilled at refilledAt.
	creditCount    float64
	refilledAt     time.Duration
	processorCount int
}

// newFailurePacer takes an availableBytes of 0 as unlimited.
func newFailurePacer(hasSpareCapacity func(cycleTime time.Duration) bool, availableBytes int64) *failurePacer {
	return &failurePacer{
		origin: time.Now(), hasSpareCapacity: hasSpareCapacity, processorCount: initialProcessorCount, creditCount: float64(burstPerProcessor * initialProcessorCount),
		maxDelayedCount: int(cmp.Or(availableBytes, math.MaxInt64) / delayedMemoryDivisor / callerBytes),
	}
}

// delayFailure reports whether a round will wake waiter. A cancelled call is not delayed, because it is not retried.
func (p *failurePacer) delayFailure(waiter *completion) (isDelayed bool) {
	now := time.Since(p.origin)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.delayedCount == 0 && p.takeCredit(now) || waiter.isDelayCancelled {
		return false
	}
	p.delayed.Set(&waiter.delay, waiter, now+waiter.maxDelay, now)
	if p.delayedCount++; !p.isDelaying.Load() {
		p.isDelaying.Store(true)
		go p.releaseRounds()
	}
	return true
}

// waitForReturn delays the failure of a call that has no request. ctx must have ended.
func (p *failurePacer) waitForReturn(ctx context.Context) {
	waiter := completions.Get().(*completion)
	waiter.pacer, waiter.ctx, waiter.maxDelay = p, ctx, maxFailureDelay
	for isDelayed := !isCancelled(ctx) && p.delayFailure(waiter); isDelayed && !waiter.isFinished.Load(); {
		<-waiter.done
	}
	waiter.recycle()
}

// cancelDelay reports whether the failure of waiter was delayed. No round wakes it then, and no later failure is delayed.
func (p *failurePacer) cancelDelay(waiter *completion) (wasDelayed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	waiter.isDelayCancelled = true
	if wasDelayed = waiter.delay.IsSet(); wasDelayed {
		waiter.delay.Stop()
		p.delayedCount--
	}
	return wasDelayed
}

// takeCredit is a token bucket. The frames of rate.Limiter doubled the stack of
// every caller that had failed once (journal/design/back-pressure.md).
func (p *failurePacer) takeCredit(now time.Duration) (hasCredit bool) {
	if now > p.refilledAt {
		p.creditCount = min(p.creditCount+(now-p.refilledAt).Seconds()*float64(failuresPerProcessor*p.processorCount), float64(burstPerProcessor*p.processorCount))
		p.refilledAt = now
	}
	if hasCredit = p.creditCount >= 1; hasCredit {
		p.creditCount--
	}
	return hasCredit
}

// releaseRounds waits until each round has run, so it keeps the run queue short, and slows down on a starved host.
func (p *failurePacer) releaseRounds() {
	var waiters []*completion
	for hasMore, previousAt := true, time.Now(); hasMore; {
		time.Sleep(roundInterval)
		cycleTime := time.Since(previousAt)
		previousAt = previousAt.Add(cycleTime)
		waiters = p.takeRound(waiters[:0], p.hasSpareCapacity(cycleTime))
		p.round.Add(len(waiters))
		for _, waiter := range waiters {
			waiter.round = &p.round
			waiter.wake()
		}
		p.round.Wait()
		p.mutex.Lock()
		hasMore = p.delayedCount > 0
		p.isDelaying.Store(hasMore)
		p.mutex.Unlock()
	}
}

// takeRound appends the callers that may return to waiters.
func (p *failurePacer) takeRound(waiters []*completion, hasSpareCapacity bool) []*completion {
	now := time.Since(p.origin)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; p.delayedCount > 0 && len(waiters) < roundSizePerProcessor*p.processorCount; p.delayedCount-- {
		oldest := p.delayed.FindFirst()
		if !p.takeCredit(now) && !hasSpareCapacity && now < oldest.delay.GetDueAt() && p.delayedCount <= p.maxDelayedCount {
			break
		}
		oldest.delay.Stop()
		waiters = append(waiters, oldest)
	}
	return waiters
}
