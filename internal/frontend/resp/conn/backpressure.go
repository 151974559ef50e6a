package conn

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// This file applies the budget to one connection. Its methods require the mutex.

const (
	// callOverheadBytes is what a call occupies here, in the node and in the
	// queues to its peers.
	callOverheadBytes = 2 << 10
	// unknownResultBytes is assumed of each pipelined read until one has completed.
	unknownResultBytes = 128 << 10
	// A connection is blocked, and not queued behind large results, once it has had no reply
	// for blockedTimeout while those arrived at less than minTransferBytesPerSecond.
	blockedTimeout            = 5 * disconnectCheckInterval
	minTransferBytesPerSecond = 16 << 20
)

var errBudgetOverdrawn = node.WrapUnavailable(errors.New("the unread replies of all clients exceed max_client_memory_bytes"))

// updateUsage charges the budget for what the connection holds now. The socket
// charges for its backlog, and a call for a large result.
func (c *Conn) updateUsage() {
	size := c.inputBytes + c.handler.GetTransaction().Size + c.pipeline.measureCalls() + max(cap(c.Output.Buffer)-initialBufferBytes, 0)
	c.usage.addBytes(size - c.chargedBytes)
	c.chargedBytes = size
}

// applyBackpressure waits until the connection may run another command.
func (c *Conn) applyBackpressure() {
	c.updateUsage()
	c.flushLargeOutput()
	for c.pipeline.isFull() || c.pipeline.limited != nil || c.pipeline.count > 0 && c.exceedsAnyShare() {
		c.waitForCalls()
	}
}

func (c *Conn) exceedsAnyShare() bool {
	return c.usage.exceedsShare() || c.usage.exceedsCallShare(c.pipeline.count) ||
		c.usage.awaitsTooMuch(c.server.config.MaxOutputBytes, c.canIgnoreOtherReads())
}

// canIgnoreOtherReads reports whether the connection seems to wait for a failed node while memory is free.
// Reads of that node fill awaitedBytes without using memory, and would limit the connection to one read
// per timeout. isOverdrawn bounds the additional results, so the last call must not await one that it
// cannot refuse. The pipeline must not be empty.
func (c *Conn) canIgnoreOtherReads() bool {
	if !c.isBlocked() || c.usage.isContended() {
		return false
	}
	last := c.pipeline.tail
	return !last.isResultRequired || last.isDone.Load()
}

func (c *Conn) isBlocked() bool {
	if c.stalledAt.IsZero() {
		return false
	}
	stallTime, receivedBytes := time.Since(c.stalledAt), c.usage.receivedBytes.Load()-c.receivedBytesAtStall
	return stallTime >= blockedTimeout && float64(receivedBytes) < minTransferBytesPerSecond*stallTime.Seconds()
}

// flushLargeOutput sends replies before the end of a batch, if they are many.
func (c *Conn) flushLargeOutput() {
	if c.hasLargeOutput() {
		c.flushOutput()
	}
}

func (c *Conn) hasLargeOutput() bool {
	size := len(c.Output.Buffer)
	return size >= outputFlushBytes || size >= smallBytes/2 && c.usage.exceedsShare()
}

// waitForCapacity waits until the budget permits an allocation of size bytes, or ctx ends. It
// releases the mutex meanwhile, so that the connection's own calls can finish.
func (c *Conn) waitForCapacity(ctx context.Context, size int) {
	if c.usage.hasCapacity(size) {
		return
	}
	c.flushOutput()
	c.mutex.Unlock()
	defer c.mutex.Lock()
	c.usage.waitForCapacity(ctx)
}

// estimateResultBytes returns the memory to reserve for the results of a call,
// which may be a whole record from another node. A required result that is large has its own reservation (B17).
func (c *Conn) estimateResultBytes(pending *Call) int {
	switch {
	case !pending.returnsContents():
		return 0
	case pending.isResultRequired:
		return min(c.recentResultBytes, smallBytes)
	case c.recentResultBytes == 0 && c.pipeline.count > 0:
		return unknownResultBytes
	}
	return c.recentResultBytes
}

func (pending *Call) returnsContents() bool {
	return slices.ContainsFunc(pending.Request.GetOperations(), func(operation record.Operation) bool {
		return operation.IsReadOnly() || operation.Flags&record.ReturnPrevious != 0
	})
}

// getMaxResultBytes returns the size that the results of a call can have, whatever earlier results were.
func (c *Conn) getMaxResultBytes(pending *Call) int {
	valueCount := 0
	for index := range pending.Request.GetOperations() {
		switch operation := &pending.Request.GetOperations()[index]; operation.Kind { //nolint:exhaustive // the other kinds return no stored value
		case record.KindRead, record.KindGet, record.KindGetRange, record.KindGetField, record.KindReadQueue:
			valueCount++
		default:
			if operation.Flags&record.ReturnPrevious != 0 {
				valueCount++
			}
		}
	}
	if valueCount == 0 {
		return 0
	}
	maxRecordBytes := clustermap.DefaultParameters.MaxRecordBytes
	if current := c.server.node.Map(); current != nil {
		maxRecordBytes = current.Settings.GetParameters().MaxRecordBytes
	}
	return min(valueCount*maxRecordBytes, clustermap.RecordBytesLimit)
}

// isPureRead reports whether the call leaves no trace, so that it may still fail after it has run.
func (pending *Call) isPureRead() bool {
	request := &pending.Request
	return request.GetAction() == clientapi.Execute && request.GetRequestID() == "" &&
		!slices.ContainsFunc(request.GetOperations(), func(operation record.Operation) bool { return !operation.IsReadOnly() })
}

// chargeResults records the end of a submitted call. It runs under the node's lock,
// and not under the connection's mutex.
func (pending *Call) chargeResults() {
	pending.usage.addCalls(-1)
	defer pending.usage.addAwaitedBytes(-pending.maxResultBytes)
	defer pending.endReservation()
	if pending.Request.Err != nil {
		return
	}
	pending.resultBytes = node.MeasureResults(pending.Request.GetResults())
	if pending.resultBytes <= smallBytes {
		return
	}
	pending.usage.receivedBytes.Add(int64(pending.resultBytes))
	if pending.usage.isOverdrawn() && pending.isPureRead() {
		pending.Execute.Results, pending.Request.Err, pending.resultBytes = nil, errBudgetOverdrawn, 0
	} else {
		pending.usage.addBytes(pending.resultBytes)
	}
}

func (c *Conn) releaseResults(done *Call) {
	if done.resultBytes > smallBytes {
		// The charge moves to the output in one step, or another connection could take the memory in between.
		c.chargedBytes += done.resultBytes
		c.updateUsage()
	}
	if done.Request.Err == nil && done.returnsContents() {
		c.recentResultBytes = max(done.resultBytes, c.recentResultBytes/2, 1)
	}
}
