package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// A poll is followed by a pause of pollPauseFactor times its duration, within these bounds.
	minCancellationPause, maxCancellationPause = 10 * time.Millisecond, 100 * time.Millisecond
	pollPauseFactor                            = 30
)

// cancellationPoller wakes the cancelled callers that do not watch their contexts (B7).
// context.AfterFunc would also start a goroutine at each deadline, which is the cost that they avoid.
type cancellationPoller struct {
	mutex sync.Mutex
	// added has the calls since the last poll.
	added     []unwatchedCall
	isRunning bool
}

// unwatchedCall has ended once the callCount of waiter differs.
type unwatchedCall struct {
	ctx       context.Context
	waiter    *completion
	callCount uint32
}

func (p *cancellationPoller) addCall(waiter *completion) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.added = append(p.added, unwatchedCall{waiter.ctx, waiter, waiter.callCount.Load()})
	if !p.isRunning {
		p.isRunning = true
		go p.pollCalls()
	}
}

// pollCalls returns once no call is left.
func (p *cancellationPoller) pollCalls() {
	var calls []unwatchedCall
	for pause := minCancellationPause; ; {
		time.Sleep(pause)
		if calls = p.takeAdded(calls); len(calls) == 0 {
			return
		}
		startedAt := time.Now()
		calls = slices.DeleteFunc(calls, unwatchedCall.poll)
		pause = min(max(pollPauseFactor*time.Since(startedAt), minCancellationPause), maxCancellationPause)
	}
}

func (p *cancellationPoller) takeAdded(calls []unwatchedCall) []unwatchedCall {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	calls = append(calls, p.added...)
	clear(p.added)
	if p.added, p.isRunning = p.added[:0], len(calls) > 0; !p.isRunning {
		p.added = nil
	}
	return calls
}

// poll reports whether the call needs no further poll. Its wake-up may reach the waiter's next call, which ignores it.
func (c unwatchedCall) poll() (isFinal bool) {
	if c.waiter.callCount.Load() != c.callCount {
		return true
	}
	err := c.ctx.Err()
	if errors.Is(err, context.Canceled) {
		c.waiter.done.Raise()
	}
	return err != nil
}
