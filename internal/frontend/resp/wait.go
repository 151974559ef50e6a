package resp

import (
	"context"
	"sync/atomic"
	"time"
)

// This file has what the commands that wait for notices, events or departures share.

// maxWaitTimeout bounds one such command, whose client may have gone without a close.
const maxWaitTimeout = time.Minute

// waitInBackground runs wait, whose context ends after timeout or once the node is isolated.
// An isolated node fails instead of sending a reply without elements (N9).
func (c *connection) waitInBackground(timeout time.Duration, wait func(context.Context) (writeReply func(*replyWriter), elementCount int, err error)) {
	c.runWaitingCommand(func(ctx context.Context) (func(*replyWriter), error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		go func() {
			if c.server.node.WaitForIsolation(ctx, true) && c.server.node.CheckIsolation() != nil {
				cancel()
			}
		}()
		writeReply, elementCount, err := wait(ctx)
		if err == nil && elementCount == 0 {
			err = c.server.node.CheckIsolation()
		}
		return writeReply, err
	})
}

// runWaitingCommand is runInBackground for a command that ends with the connection's input, or at a stop.
func (c *connection) runWaitingCommand(run func(context.Context) (func(*replyWriter), error)) {
	if c.waits.ctx == nil {
		c.waits.ctx, c.waits.cancel = context.WithCancel(c.ctx)
	}
	ctx := c.waits.ctx
	c.runInBackground(func() (func(*replyWriter), error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.server.stopping, cancel)()
		return run(ctx)
	})
	c.pipeline.tail.isWaiting = true
}

// waitScope lets a connection end its waiting commands before their timeouts.
type waitScope struct {
	// ctx is nil until a command needs it.
	ctx    context.Context
	cancel context.CancelFunc
	// blockedAt is when a waiting command began to keep much memory in use, or zero.
	blockedAt    time.Time
	isCheckArmed atomic.Bool
}

// endWaitsIfStalled makes the waiting commands reply as at their timeout, if the commands and replies behind
// them hold memory that others need. The client is then disconnected only if it does not read those replies.
func (c *connection) endWaitsIfStalled() {
	waits := &c.waits
	switch head := c.pipeline.head; {
	case head == nil || !head.isWaiting || waits.ctx == nil || c.usage.heldBytes.Load() <= smallBytes:
		waits.blockedAt = time.Time{}
		return
	case waits.blockedAt.IsZero():
		waits.blockedAt = time.Now()
	case c.usage.hasStalled(waits.blockedAt):
		waits.cancel()
		waits.ctx, waits.blockedAt = nil, time.Time{}
		return
	}
	if !waits.isCheckArmed.Swap(true) {
		time.AfterFunc(time.Until(c.usage.getNextStallCheck()), func() {
			waits.isCheckArmed.Store(false)
			c.inbox.wake.Raise()
		})
	}
}

func parseCursorAndTimeout(arguments []string) (cursor int64, timeout time.Duration, err error) {
	if cursor, err = parseInteger(arguments[0]); err != nil || cursor < 0 {
		return 0, 0, newError("ERR cursor '%s' is not 0 or the result of an earlier call", truncateArgument(arguments[0]))
	}
	timeout, err = parseWaitTimeout(arguments[1])
	return cursor, timeout, err
}

func parseWaitTimeout(argument string) (time.Duration, error) {
	milliseconds, err := parseInteger(argument)
	if err != nil || milliseconds < 0 {
		return 0, newError("ERR timeout '%s' is not a non-negative number of milliseconds", truncateArgument(argument))
	}
	if milliseconds == 0 || milliseconds > maxWaitTimeout.Milliseconds() {
		return maxWaitTimeout, nil
	}
	return time.Duration(milliseconds) * time.Millisecond, nil
}
