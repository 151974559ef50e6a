package conn

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/roamkv/roamkv/internal/runtime/node"
)

// This file reserves memory for the results that cannot be dropped, such as that of GETDEL (B17).
//
// While half of the budget is free, such a call reserves the largest size that its results can have.
// Otherwise it is limited: the record's owner refuses it if they are large, and it is repeated with
// their actual size. So the calls that wait for a failed node hold up no others.

// reserveResults precedes the first submission of a call whose result is required.
func (c *Conn) reserveResults(pending *Call) {
	size := int64(pending.maxResultBytes)
	if c.usage.reservedBytes.Add(size)+c.usage.usedBytes.Load() <= c.usage.maxBytes/2 {
		pending.reservedBytes = size
		return
	}
	c.usage.reservedBytes.Add(-size)
	pending.Request.GetStep().MaxResultBytes = smallBytes
	c.pipeline.limited = pending
}

// startRepeatIfRefused reports whether first, which is done, runs again because its results exceeded its limit.
func (c *Conn) startRepeatIfRefused(first *Call) bool {
	refusal, isRefused := errors.AsType[*node.ResultSizeError](first.Request.Err)
	if !isRefused || first.isCancelled || first.queryErr != nil {
		return false
	}
	request, store := &first.Request, c.server.node
	request.Deadline = cmp.Or(request.Deadline, store.ReadMonotonicTime()+store.GetTimeout()-time.Since(first.startedAt))
	ctx, cancel := context.WithTimeout(c.server.ctx, request.Deadline-store.ReadMonotonicTime())
	first.isDone.Store(false)
	go func() {
		defer cancel()
		// The margin lets the record grow meanwhile.
		c.repeatCall(ctx, first, refusal.ByteCount+refusal.ByteCount/4)
	}()
	return true
}

// repeatCall waits without the mutex until the budget has size bytes for the results of first.
func (c *Conn) repeatCall(ctx context.Context, first *Call, size int) {
	isCharged := c.usage.chargeInTurn(ctx, size)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isCharged && ctx.Err() == nil && !first.isCancelled && !c.isBroken {
		first.Request.GetStep().MaxResultBytes, first.prepaidBytes = size, size
		c.usage.addCalls(1)
		c.usage.addAwaitedBytes(first.maxResultBytes)
		c.server.node.Submit(&first.Request)
		c.server.node.Flush()
		return
	}
	if isCharged {
		c.usage.addBytes(-size)
	}
	first.queryErr = first.Request.Err
	first.isDone.Store(true)
	c.wake.Raise()
}

// endReservation follows the charge for the actual results.
func (pending *Call) endReservation() {
	if pending.reservedBytes != 0 {
		pending.usage.reservedBytes.Add(-pending.reservedBytes)
	}
	if pending.prepaidBytes != 0 {
		pending.usage.addBytes(-pending.prepaidBytes)
	}
	pending.reservedBytes, pending.prepaidBytes = 0, 0
}
