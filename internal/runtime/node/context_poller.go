package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/support/prefetch"
)

const (
	// A poll is followed by a pause of pollPauseFactor times its duration, within these bounds.
	minPollPause, maxPollPause = 10 * time.Millisecond, 100 * time.Millisecond
	pollPauseFactor            = 30
	pollBatchSize              = 16
)

// contextPoller wakes the callers that do not watch their contexts, once those end (B7).
// context.AfterFunc would allocate for each call, and start a goroutine at each deadline.
type contextPoller struct {
	mutex sync.Mutex
	// added has the completions that were listed since the last poll.
	added     []*completion
	isRunning bool
}

// poller serves all nodes of the process, as the pool of completions does.
var poller contextPoller

// pollState is the part of a completion that the poller reads. A completion stays listed from
// one call to the next, until a poll finds it idle. So most calls do not touch the poller's mutex.
type pollState struct {
	pollMutex sync.Mutex
	// polledContext is nil unless a call needs polls. The poller may then read the completion's pacer.
	polledContext context.Context
	isListed      bool
}

func (p *contextPoller) addCall(waiter *completion) {
	waiter.pollMutex.Lock()
	wasListed := waiter.isListed
	waiter.polledContext, waiter.isListed = waiter.ctx, true
	if waiter.pollMutex.Unlock(); wasListed {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.added = append(p.added, waiter); !p.isRunning {
		p.isRunning = true
		go p.pollCalls()
	}
}

func (*contextPoller) removeCall(waiter *completion) {
	waiter.pollMutex.Lock()
	waiter.polledContext = nil
	waiter.pollMutex.Unlock()
}

// pollCalls returns once no call is left.
func (p *contextPoller) pollCalls() {
	var listed []*completion
	for pause := minPollPause; ; {
		time.Sleep(pause)
		if listed = p.takeAdded(listed); len(listed) == 0 {
			return
		}
		startedAt, kept := time.Now(), listed[:0]
		for batch := range slices.Chunk(listed, pollBatchSize) {
			kept = pollBatch(batch, kept)
		}
		clear(listed[len(kept):])
		listed, pause = kept, min(max(pollPauseFactor*time.Since(startedAt), minPollPause), maxPollPause)
	}
}

func (p *contextPoller) takeAdded(listed []*completion) []*completion {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	listed = append(listed, p.added...)
	p.added, p.isRunning = nil, len(listed) > 0
	return listed
}

// pollBatch appends those that need a further poll to kept, which may overlap batch. Its stages overlap their cache misses.
func pollBatch(batch, kept []*completion) []*completion {
	for _, waiter := range batch {
		prefetch.Object(&waiter.pollState)
	}
	for _, waiter := range batch {
		waiter.pollMutex.Lock()
	}
	var contextErrors [pollBatchSize]error
	for index, waiter := range batch {
		if waiter.polledContext != nil {
			contextErrors[index] = waiter.polledContext.Err()
		}
	}
	for index, waiter := range batch {
		err := contextErrors[index]
		if waiter.isListed = waiter.polledContext != nil && (err == nil || !waiter.handleContextError(err)); waiter.isListed {
			kept = append(kept, waiter)
		}
		waiter.pollMutex.Unlock()
	}
	return kept
}

// handleContextError wakes the caller if that has to act, and reports whether it needs no further poll.
func (c *completion) handleContextError(err error) (isFinal bool) {
	if !errors.Is(err, context.Canceled) {
		// A failure that would be delayed is left to the core's timeout, which saves a wake-up.
		if hasEnded := c.stepCount.Load() == 0; hasEnded || c.pacer.isDelaying.Load() {
			return hasEnded
		}
	}
	c.done.Raise()
	return true
}
