package conn

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

const (
	// A connection reads no further commands while this many are in progress, or
	// while they and the replies queued behind them have this size.
	maxPipelineCalls = 1024
	maxPipelineBytes = 16 << 20
)

// pipeline is the queue of a connection's calls.
type pipeline struct {
	head, tail *Call
	// limited, if not nil, is a call that may be repeated. No command follows it, since that could overtake the repeat.
	limited *Call
	// count includes acquireCount.
	count, acquireCount int
	// size is the bytes of the calls and of their following replies, except for
	// the tail's, which still grow.
	size int
	// keyCounts has the number of submitted calls for each key.
	keyCounts map[string]int
	// barriers has those that are not yet passed.
	barriers []*barrier
}

func (p *pipeline) pushCall(pending *Call) {
	if p.tail == nil {
		p.head = pending
	} else {
		p.tail.next = pending
		p.tail.Size += len(p.tail.following.Buffer)
		p.size += len(p.tail.following.Buffer)
	}
	pending.startedAt = time.Now()
	p.tail = pending
	p.count++
	if isAcquire(&pending.Request) {
		p.acquireCount++
	}
	p.size += pending.Size
	if pending.isSubmitted {
		if p.keyCounts == nil {
			p.keyCounts = make(map[string]int)
		}
		p.keyCounts[pending.Request.Key]++
	}
}

// getCallAfter returns the call that follows previous, or the first one if previous is nil.
func (p *pipeline) getCallAfter(previous *Call) *Call {
	if previous == nil {
		return p.head
	}
	return previous.next
}

// removeCallAfter removes the call that getCallAfter returns, which must be done.
func (p *pipeline) removeCallAfter(previous *Call) {
	done := p.getCallAfter(previous)
	if previous == nil {
		p.head = done.next
	} else {
		previous.next = done.next
	}
	if done.next == nil {
		p.tail = previous
	}
	if p.count--; done == p.limited {
		p.limited = nil
	}
	if isAcquire(&done.Request) {
		p.acquireCount--
	}
	p.size -= done.Size
	if len(p.barriers) > 0 {
		p.advanceBarriers(done)
	}
	if key := done.Request.Key; done.isSubmitted {
		if p.keyCounts[key]--; p.keyCounts[key] == 0 {
			delete(p.keyCounts, key)
		}
	}
}

func (p *pipeline) hasKey(key string) bool { return p.count > 0 && p.keyCounts[key] > 0 }

func (p *pipeline) isFull() bool {
	return p.count >= maxPipelineCalls || p.measureCalls() > maxPipelineBytes
}

// measureCalls returns the bytes of the calls and of the replies between them.
func (p *pipeline) measureCalls() int {
	if p.count == 0 {
		return 0
	}
	return p.count*callOverheadBytes + p.size + len(p.tail.following.Buffer)
}

// GetWriter returns the destination of the reply to the current command.
func (c *Conn) GetWriter() *codec.Writer {
	if c.numbering.isCapturing {
		return &c.numbering.immediate
	}
	if tail := c.pipeline.tail; tail != nil {
		return &tail.following
	}
	return &c.Output
}

// SubmitCall queues the call and starts its request.
func (c *Conn) SubmitCall(pending *Call) {
	if pending.command.WouldApplyTwice() {
		c.waitForEndOfBurst()
	}
	pending.isSubmitted, c.needsNodeFlush = true, true
	c.usage.addCalls(1)
	pending.maxResultBytes = c.getMaxResultBytes(pending)
	pending.isResultRequired = pending.maxResultBytes > 0 && !pending.isPureRead()
	pending.Size += c.estimateResultBytes(pending)
	c.usage.addAwaitedBytes(pending.maxResultBytes)
	c.pipeline.pushCall(pending)
	if pending.Request.Err = c.admitCall(pending); pending.Request.Err != nil {
		pending.markDone()
		return
	}
	if pending.isResultRequired {
		c.reserveResults(pending)
	}
	if acquire := pending.Request.AsAcquire(); acquire != nil {
		c.protectRetries(acquire)
		acquire.AbortReply = c.abortReply
	}
	c.server.node.Submit(&pending.Request)
}

// startAppliedChangesQuery delays the reply of a refused acquire whose request id may have applied its changes.
// The query can take a timeout, so it runs without the mutex.
func (c *Conn) startAppliedChangesQuery(first *Call) {
	first.isDone.Store(false)
	ctx, cancel := c.newReplyContext()
	go func() {
		defer cancel()
		_, first.queryErr = c.server.node.FindAppliedChanges(ctx, &first.Request, first.Request.Err)
		first.isDone.Store(true)
		c.wake.Raise()
	}()
}

// cancelCalls fails the calls in progress whose requests match isSelected.
func (c *Conn) cancelCalls(isSelected func(*node.Request) bool) {
	for pending := c.pipeline.head; pending != nil; pending = pending.next {
		if pending.isSubmitted && !pending.isCancelled && isSelected(&pending.Request) {
			pending.isCancelled, c.needsNodeFlush = true, true
			c.server.node.Cancel(&pending.Request)
		}
	}
}

// WaitUntilIdle waits until every earlier command has its reply.
func (c *Conn) WaitUntilIdle() {
	for c.pipeline.count > 0 {
		c.waitForCalls()
	}
}

// runResponder writes replies as they become ready.
func (c *Conn) runResponder(stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case <-c.wake:
		}
		c.mutex.Lock()
		c.endReplyDelay()
		c.writeCompletedCalls()
		c.handler.HandleWakeup()
		c.flushOutput()
		c.pipelineShrank.Signal()
		c.mutex.Unlock()
	}
}

// writeCompletedCalls stops at the first call that is not done, unless the replies are numbered.
func (c *Conn) writeCompletedCalls() {
	var skipped *Call
	now := time.Now()
	for next := c.pipeline.head; next != nil; next = c.pipeline.getCallAfter(skipped) {
		isDone := next.isDone.Load()
		if isDone && next.queryErr == nil && node.MayHaveAppliedChanges(&next.Request, next.Request.Err) {
			c.startAppliedChangesQuery(next)
			isDone = false
		}
		if isDone && next == c.pipeline.limited {
			isDone = !c.startRepeatIfRefused(next)
		}
		switch {
		case isDone:
			c.pipeline.removeCallAfter(skipped)
			c.reportIfSlow(next, now)
			c.writeCallReply(next)
		case c.numbering.isEnabled:
			skipped = next
		default:
			return
		}
	}
}

func (c *Conn) writeCallReply(done *Call) {
	if c.numbering.isEnabled {
		c.writeReplyIndex(done.commandIndex)
	}
	switch {
	case done.Request.Err != nil:
		done.command.WriteFailure(cmp.Or(done.queryErr, done.Request.Err))
	case done.Request.GetHandle() != nil:
		c.respondWithToken(done)
	default:
		done.command.WriteReply()
	}
	c.recordStall(done)
	c.stalledAt = time.Time{}
	c.Output.Buffer = append(c.Output.Buffer, done.following.Buffer...)
	c.releaseResults(done)
	done.command.Recycle()
	c.flushLargeOutput()
}
