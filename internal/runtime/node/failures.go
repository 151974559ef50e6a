package node

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Failures return at once up to unthrottledFailureRate a second, or in a burst that
	// covers every device of a server.
	unthrottledFailureRate  = 2000
	unthrottledFailureBurst = 1 << 15
	// For overloadTime after a call has succeeded in a backlog, the cause is overload and
	// not an outage. Such a burst would then displace useful work, so it is smaller.
	overloadFailureBurst = 1 << 11
	overloadTime         = time.Second
	// Beyond that they return in batches of failuresPerProcessor.
	failuresPerProcessor = 64
	// batchInterval lets the node's own goroutines run between two batches. Without it they get no work done.
	batchInterval = time.Millisecond
	// The processors can return maxTimelyBatches in a quarter of a second, so several go at once.
	// Once an overload has exceeded that, calls are late in any case. Until none waits, batches then go
	// singly, because each hop of a commit waits for a whole round.
	maxTimelyBatches      = 240
	timelyBatchesPerRound = 18
	// A late round takes one more batch for each lateBatchesPerExtraBatch that wait, so that callers cannot pile up.
	lateBatchesPerExtraBatch = 2 * maxTimelyBatches
)

// failurePacer limits the share of the processors that failed calls and their
// retries take (B7). Tens of thousands of callers with short deadlines would
// otherwise keep the node's own goroutines from running, and so fail for ever.
//
// A batch must have run before the next begins, which keeps the run queue short.
// See journal/design/deadlines.md.
type failurePacer struct {
	origin time.Time
	// refilledAt is the time since origin at which a whole burst is allowed again.
	refilledAt atomic.Int64
	// overloadedUntil is a time since origin too.
	overloadedUntil atomic.Int64
	isBacklogged    func() bool

	mutex sync.Mutex
	// batches is not empty while releaseBatches runs.
	batches []*failureBatch
	// isLate is set from when batches exceeds maxTimelyBatches until it is empty.
	isLate bool
}

type failureBatch struct {
	freeCount int
	released  chan struct{}
	// waiters are the callers that do not wait for released.
	waiters []*completion
	callers sync.WaitGroup
}

func newFailurePacer(isBacklogged func() bool) *failurePacer {
	return &failurePacer{origin: time.Now(), isBacklogged: isBacklogged}
}

func (p *failurePacer) recordSuccess() {
	if !p.isBacklogged() {
		return
	}
	// Truncation keeps concurrent callers from writing one cache line.
	if until := int64(time.Since(p.origin).Truncate(tickInterval) + overloadTime); until > p.overloadedUntil.Load() {
		p.overloadedUntil.Store(until)
	}
}

// waitForPermit returns when the caller may report its failure. A cancelled call needs
// no permit, because it is not retried.
func (p *failurePacer) waitForPermit(ctx context.Context) {
	if isCancelled(ctx) || p.takeCredit() {
		return
	}
	batch := p.joinBatch(nil)
	select {
	case <-batch.released:
	case <-ctx.Done():
		if !isCancelled(ctx) {
			<-batch.released
		}
	}
	batch.callers.Done()
}

// deferWakeup is waitForPermit for a caller that is still asleep. It reports whether a batch will wake it.
func (p *failurePacer) deferWakeup(waiter *completion) bool {
	return !isCancelled(waiter.ctx) && !p.takeCredit() && p.joinBatch(waiter) != nil
}

func isCancelled(ctx context.Context) bool { return errors.Is(ctx.Err(), context.Canceled) }

// takeCredit is a token bucket. The frames of rate.Limiter doubled the stack of
// every caller that had failed once (journal/design/back-pressure.md).
func (p *failurePacer) takeCredit() bool {
	const interval = int64(time.Second / unthrottledFailureRate)
	now, burst := int64(time.Since(p.origin)), int64(unthrottledFailureBurst)
	if now < p.overloadedUntil.Load() {
		burst = overloadFailureBurst
	}
	for {
		previous := p.refilledAt.Load()
		next := max(previous, now) + interval
		if next-now > burst*interval {
			return false
		}
		if p.refilledAt.CompareAndSwap(previous, next) {
			return true
		}
	}
}

func (p *failurePacer) joinBatch(waiter *completion) *failureBatch {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.batches) == 0 {
		go p.releaseBatches()
	}
	if len(p.batches) == 0 || p.batches[len(p.batches)-1].freeCount == 0 {
		p.batches = append(p.batches, &failureBatch{freeCount: failuresPerProcessor * runtime.GOMAXPROCS(0), released: make(chan struct{})})
	}
	last := p.batches[len(p.batches)-1]
	last.freeCount--
	last.callers.Add(1)
	if waiter != nil {
		waiter.batch, last.waiters = last, append(last.waiters, waiter)
	}
	return last
}

// releaseBatches waits until each batch has run, so it slows down on a starved host.
func (p *failurePacer) releaseBatches() {
	for hasMore := true; hasMore; {
		// In an outage, the interval only keeps a few callers from spinning on instant refusals.
		isOverloaded := p.isOverloaded()
		if isOverloaded || !p.hasFullBatch() {
			time.Sleep(batchInterval)
		}
		var released []*failureBatch
		released, hasMore = p.takeBatches(isOverloaded)
		for _, batch := range released {
			close(batch.released)
			for _, waiter := range batch.waiters {
				waiter.finishStep()
			}
		}
		for _, batch := range released {
			batch.callers.Wait()
		}
	}
}

func (p *failurePacer) takeBatches(isOverloaded bool) (taken []*failureBatch, hasMore bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count, isLate := min(timelyBatchesPerRound, len(p.batches)), p.isLate || len(p.batches) > maxTimelyBatches
	if isLate && isOverloaded {
		count = min(count, 1+len(p.batches)/lateBatchesPerExtraBatch)
	}
	taken, p.batches = p.batches[:count], p.batches[count:]
	hasMore = len(p.batches) > 0
	p.isLate = isLate && hasMore
	return taken, hasMore
}

func (p *failurePacer) hasFullBatch() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.batches[0].freeCount == 0
}

// isOverloaded is false in an outage, which has no useful work to displace.
func (p *failurePacer) isOverloaded() bool {
	return p.isBacklogged() && int64(time.Since(p.origin)) < p.overloadedUntil.Load()
}
