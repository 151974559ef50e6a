package resp

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/record"
)

// This file applies the budget to one connection. Its methods require the mutex.

const (
	// callOverheadBytes is what a call occupies here, in the node and in the
	// queues to its peers.
	callOverheadBytes = 2 << 10
	// unknownResultBytes is assumed of each pipelined read until one has completed.
	unknownResultBytes = 128 << 10
)

// updateUsage charges the budget for what the connection holds now. The socket
// charges for its backlog, and a call for a large result.
func (c *connection) updateUsage() {
	size := c.inputBytes + c.transaction.size + c.pipeline.measureCalls() + max(cap(c.output.buffer)-initialBufferBytes, 0)
	c.usage.addBytes(size - c.chargedBytes)
	c.chargedBytes = size
}

// applyBackpressure waits until the connection may run another command.
func (c *connection) applyBackpressure() {
	c.updateUsage()
	c.flushLargeOutput()
	for c.pipeline.isFull() || c.pipeline.count > 0 && (c.usage.exceedsShare() || c.usage.exceedsCallShare(c.pipeline.count)) {
		c.waitForCalls()
	}
}

// flushLargeOutput sends replies before the end of a batch, if they are many.
func (c *connection) flushLargeOutput() {
	if size := len(c.output.buffer); size >= outputFlushBytes || size >= smallBytes/2 && c.usage.exceedsShare() {
		c.flushOutput()
	}
}

// waitForRoom waits until the budget permits an allocation of size bytes. It
// releases the mutex meanwhile, so that the connection's own calls can finish.
func (c *connection) waitForRoom(size int) {
	if c.usage.hasRoom(size) {
		return
	}
	c.flushOutput()
	c.mutex.Unlock()
	defer c.mutex.Lock()
	c.usage.waitForRoom(c.ctx)
}

// estimateResultBytes returns the memory to reserve for the results of a call,
// which may be a whole record from another node.
func (c *connection) estimateResultBytes(pending *call) int {
	switch {
	case !pending.returnsContents():
		return 0
	case c.recentResultBytes == 0 && c.pipeline.count > 0:
		return unknownResultBytes
	}
	return c.recentResultBytes
}

func (pending *call) returnsContents() bool {
	return slices.ContainsFunc(pending.request.Operations, func(operation record.Operation) bool {
		return operation.IsReadOnly() || operation.Flags&record.ReturnPrevious != 0
	})
}

// chargeResults records the end of a submitted call. It runs under the node's lock,
// and not under the connection's mutex.
func (pending *call) chargeResults() {
	pending.usage.callCount.Add(-1)
	if pending.request.Err != nil {
		return
	}
	for index := range pending.request.Results {
		pending.resultBytes += len(pending.request.Results[index].Value)
	}
	if pending.resultBytes > smallBytes {
		pending.usage.addBytes(pending.resultBytes)
	}
}

func (c *connection) releaseResults(done *call) {
	if done.resultBytes > smallBytes {
		c.usage.addBytes(-done.resultBytes)
	}
	if done.request.Err == nil && done.returnsContents() {
		c.recentResultBytes = max(done.resultBytes, c.recentResultBytes/2, 1)
	}
}
