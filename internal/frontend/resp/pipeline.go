package resp

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/runtime/node"
)

const (
	// A connection reads no further commands while this many are in progress, or
	// while they and the replies queued behind them have this size.
	maxPipelineCalls = 1024
	maxPipelineBytes = 16 << 20
	// maxPooledBytes bounds each buffer that a pooled call keeps.
	maxPooledBytes = 16 << 10
)

// call is a command in progress, whose reply later replies must wait for.
type call struct {
	request     node.Request
	isSubmitted bool
	isCancelled bool
	// isWaiting marks a command that waits for notices, events or departures.
	isWaiting bool
	isDone    atomic.Bool
	inbox     *inbox
	usage     *usage
	// respond writes the reply of a call that has not failed.
	respond func(*connection, *call)
	// invocations are the commands whose results the request returns.
	invocations []invocation
	arguments   argumentBuffer
	// acquisition is set for a ROAM.ACQUIRE whose handle must be tracked.
	acquisition *acquisition
	// queryErr is the result of FindAppliedChanges, which replaces request.Err.
	queryErr  error
	startedAt time.Time
	// errorCount, if not 0, makes the reply to a failure an array with that many copies of the error.
	errorCount int

	next *call
	// following holds the replies between this call and the next.
	following replyWriter
	// size is what the call adds to pipeline.size.
	size int
	// resultBytes is the size of the results of a call that is done.
	resultBytes int
	// maxResultBytes is what the call adds to the budget's awaitedBytes until it is done.
	maxResultBytes int
	// isResultRequired marks a call that may return a value and is not a pure read.
	isResultRequired bool
}

var callPool = sync.Pool{New: func() any {
	created := new(call)
	created.request.Done = func(*node.Request) { created.markDone() }
	return created
}}

// markDone runs under the node's lock. The call may be reused once it is done.
func (pending *call) markDone() {
	if pending.acquisition != nil && pending.request.Handle != nil {
		pending.acquisition.token = pending.request.Handle.Token()
	}
	if pending.isSubmitted {
		pending.chargeResults()
	}
	wake := pending.inbox.wake
	pending.isDone.Store(true)
	wake.Raise()
}

// returnToPool pools the call with its small buffers. The node may still refer to
// a request that failed or was cancelled, so such a call is dropped.
func (pending *call) returnToPool() {
	request := &pending.request
	if request.Err != nil || pending.isCancelled || len(pending.invocations) > 1 || measureArguments(pending.arguments.arguments) > maxPooledBytes {
		return
	}
	clear(request.Operations)
	clear(request.Results)
	clear(pending.invocations)
	pending.following.resetBuffer(maxPooledBytes)
	*pending = call{
		request:     node.Request{Done: request.Done, Operations: request.Operations[:0], Results: request.Results[:0]},
		invocations: pending.invocations[:0],
		arguments:   pending.arguments,
		following:   pending.following,
	}
	callPool.Put(pending)
}

// pipeline is the queue of a connection's calls.
type pipeline struct {
	head, tail *call
	// count includes acquireCount.
	count, acquireCount int
	// size is the bytes of the calls and of their following replies, except for
	// the tail's, which still grow.
	size int
	// keyCounts has the number of submitted calls for each key.
	keyCounts map[string]int
}

func (p *pipeline) pushCall(pending *call) {
	if p.tail == nil {
		p.head = pending
	} else {
		p.tail.next = pending
		p.tail.size += len(p.tail.following.buffer)
		p.size += len(p.tail.following.buffer)
	}
	pending.startedAt = time.Now()
	p.tail = pending
	p.count++
	if isAcquire(&pending.request) {
		p.acquireCount++
	}
	p.size += pending.size
	if pending.isSubmitted {
		if p.keyCounts == nil {
			p.keyCounts = make(map[string]int)
		}
		p.keyCounts[pending.request.Key]++
	}
}

// popDone removes the first call, which must be done.
func (p *pipeline) popDone() *call {
	first := p.head
	if p.head = first.next; p.head == nil {
		p.tail = nil
	}
	p.count--
	if isAcquire(&first.request) {
		p.acquireCount--
	}
	p.size -= first.size
	if key := first.request.Key; first.isSubmitted {
		if p.keyCounts[key]--; p.keyCounts[key] == 0 {
			delete(p.keyCounts, key)
		}
	}
	return first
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
	return p.count*callOverheadBytes + p.size + len(p.tail.following.buffer)
}

// getWriter returns the destination of the reply to the current command.
func (c *connection) getWriter() *replyWriter {
	if tail := c.pipeline.tail; tail != nil {
		return &tail.following
	}
	return &c.output
}

func (c *connection) newCall(respond func(*connection, *call)) *call {
	pending := callPool.Get().(*call)
	pending.inbox, pending.usage, pending.respond, pending.following.isRESP3 = c.inbox, c.usage, respond, c.output.isRESP3
	pending.following.reportRetryReason = c.output.reportRetryReason
	return pending
}

// submitCall queues the call and starts its request.
func (c *connection) submitCall(pending *call) {
	pending.isSubmitted, c.needsNodeFlush = true, true
	c.usage.callCount.Add(1)
	pending.size += c.estimateResultBytes(pending)
	pending.maxResultBytes = c.getMaxResultBytes(pending)
	pending.isResultRequired = pending.maxResultBytes > 0 && !pending.isPureRead()
	c.usage.addAwaitedBytes(pending.maxResultBytes)
	c.pipeline.pushCall(pending)
	if pending.request.Err = c.admitCall(pending); pending.request.Err != nil {
		pending.markDone()
		return
	}
	if isAcquire(&pending.request) {
		c.protectRetries(&pending.request)
	}
	c.server.node.Submit(&pending.request)
}

// startAppliedChangesQuery delays the reply of a refused acquire whose request id may have applied its changes.
// The query can take a timeout, so it runs without the mutex.
func (c *connection) startAppliedChangesQuery(first *call) {
	first.isDone.Store(false)
	ctx, cancel := c.newReplyContext()
	go func() {
		defer cancel()
		_, first.queryErr = c.server.node.FindAppliedChanges(ctx, &first.request, first.request.Err)
		first.isDone.Store(true)
		c.inbox.wake.Raise()
	}()
}

// cancelCalls fails the calls in progress whose requests match isSelected.
func (c *connection) cancelCalls(isSelected func(*node.Request) bool) {
	for pending := c.pipeline.head; pending != nil; pending = pending.next {
		if pending.isSubmitted && !pending.isCancelled && isSelected(&pending.request) {
			pending.isCancelled, c.needsNodeFlush = true, true
			c.server.node.Cancel(&pending.request)
		}
	}
}

// runInBackground queues the reply of a slow function, which returns how to
// write that reply.
func (c *connection) runInBackground(run func() (func(*replyWriter), error)) {
	var writeReply func(*replyWriter)
	pending := c.newCall(func(c *connection, _ *call) { writeReply(&c.output) })
	c.pipeline.pushCall(pending)
	go func() {
		writeReply, pending.request.Err = run()
		pending.markDone()
	}()
}

// waitUntilIdle waits until every earlier command has its reply.
func (c *connection) waitUntilIdle() {
	for c.pipeline.count > 0 {
		c.waitForCalls()
	}
}

// runResponder writes replies as they become ready.
func (c *connection) runResponder(stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case <-c.inbox.wake:
		}
		c.mutex.Lock()
		c.writeCompletedCalls()
		c.handleLostHandles()
		c.flushOutput()
		c.pipelineShrank.Signal()
		c.mutex.Unlock()
	}
}

func (c *connection) writeCompletedCalls() {
	for first := c.pipeline.head; first != nil && first.isDone.Load(); first = c.pipeline.head {
		if first.queryErr == nil && node.MayHaveAppliedChanges(&first.request, first.request.Err) {
			c.startAppliedChangesQuery(first)
			return
		}
		done := c.pipeline.popDone()
		switch {
		case done.request.Err != nil:
			c.output.writeErrors(cmp.Or(done.queryErr, done.request.Err), done.errorCount)
		case done.request.Handle != nil:
			c.respondWithToken(done)
		default:
			done.respond(c, done)
		}
		c.recordStall(done)
		c.stalledAt = time.Time{}
		c.output.buffer = append(c.output.buffer, done.following.buffer...)
		c.releaseResults(done)
		done.returnToPool()
		c.flushLargeOutput()
	}
}
