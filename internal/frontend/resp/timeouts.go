package resp

import (
	"cmp"
	"context"
	"hash/maphash"
	"net"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
)

// This file applies the limits of package goredis to the waits of a connection. Its methods require the mutex.

// getHost returns what the connections of one client have in common.
func getHost(address net.Addr) string {
	if tcpAddress, isTCP := address.(*net.TCPAddr); isTCP {
		return tcpAddress.IP.String()
	}
	return ""
}

// adaptErrors follows a command that may have identified the library.
func (c *connection) adaptErrors() {
	if omitsReason := c.library.OmitsRetryReason(); omitsReason != (c.output.reportRetryReason != nil) {
		c.waitUntilIdle()
		if c.output.reportRetryReason = nil; omitsReason {
			c.output.reportRetryReason = c.server.logRetryReason
		}
	}
}

func (s *Server) logRetryReason(reason string) {
	s.retryWarnings.Do(func() { s.config.Logger.Info("answered TRYAGAIN to a go-redis client", "reason", reason) })
}

// recordStall takes the error of a call that has its reply.
func (c *connection) recordStall(done *call) {
	if err := cmp.Or(done.queryErr, done.request.Err); err != nil && !done.isWaiting {
		c.library.RecordError(err, done.startedAt)
	}
}

// checkPipelineTime refuses a command before its call is built. That is faster, and needs no space in the pipeline.
func (c *connection) checkPipelineTime() error { return c.library.CheckBudget(c.socket.unreadBytes) }

// admitCall sets the Timeout and the Deadline of a call's request, or returns the error with which it must not start.
func (c *connection) admitCall(pending *call) error {
	if err := cmp.Or(c.checkStop(), c.checkOutput()); err != nil {
		return err
	}
	// The time is read first, so that a pause cannot postpone the deadline.
	now := c.server.node.ReadMonotonicTime()
	maxTimeout, err := c.library.GetCallTimeout(c.socket.unreadBytes)
	if err != nil {
		return err
	}
	if maxTimeout != 0 {
		pending.request.Timeout, pending.request.Deadline = min(maxTimeout, c.server.node.GetTimeout()), now+maxTimeout
	}
	if pending.isPureRead() {
		return nil
	}
	if c.library.RecordWrite(pending.startedAt); pending.wouldApplyTwice() {
		return c.library.CheckWrite(pending.describeWrite)
	}
	return nil
}

// wouldApplyTwice reports whether the client may resend the call by itself, and a record would then change again.
func (pending *call) wouldApplyTwice() bool {
	return pending.request.RequestID == "" && pending.errorCount == 0 &&
		slices.ContainsFunc(pending.invocations, func(queued invocation) bool { return queued.command.parse != nil && queued.command.hasFlag(isWrite) })
}

func (pending *call) describeWrite(hash *maphash.Hash) {
	maphash.WriteComparable(hash, pending.request.Token)
	maphash.WriteComparable(hash, pending.request.Key)
	for index := range pending.invocations {
		maphash.WriteComparable(hash, pending.invocations[index].command.name)
		for _, argument := range pending.invocations[index].arguments {
			maphash.WriteComparable(hash, argument)
		}
	}
}

// waitForReplyRoom is waitForRoom for the memory of a reply. It fails at the deadline of the pipeline, after which no call starts.
func (c *connection) waitForReplyRoom(size int) error {
	if err := c.checkOutput(); err != nil || c.usage.hasRoom(size) {
		return err
	}
	deadline, isLimited := c.library.GetDeadline()
	if !isLimited {
		c.waitForRoom(c.ctx, size)
		return nil
	}
	ctx, cancel := context.WithDeadline(c.ctx, deadline)
	defer cancel()
	if c.waitForRoom(ctx, size); ctx.Err() == nil {
		return nil
	}
	c.library.RecordTimeout()
	return goredis.ErrBudgetExhausted
}

func (c *connection) newContext(timeout time.Duration, isLimited bool) (context.Context, context.CancelFunc) {
	if !isLimited {
		return c.server.ctx, func() {}
	}
	return context.WithTimeout(c.server.ctx, timeout)
}

// newReplyContext returns the context of a wait that delays a reply, other than that for a submitted request.
func (c *connection) newReplyContext() (context.Context, context.CancelFunc) {
	return c.newContext(c.library.GetReplyTimeout())
}

func (c *connection) newScanContext() (context.Context, context.CancelFunc) {
	return c.newContext(c.library.GetScanTimeout())
}

// runWithReplyContext is runInBackground for a function that waits for the cluster.
func (c *connection) runWithReplyContext(run func(context.Context) (func(*replyWriter), error)) {
	ctx, cancel := c.newReplyContext()
	c.runInBackground(func() (func(*replyWriter), error) {
		defer cancel()
		return run(ctx)
	})
}

// waitForClusterTime is that of the node, within the budget of the pipeline.
func (c *connection) waitForClusterTime() (time.Time, error) {
	ctx, cancel := c.newReplyContext()
	defer cancel()
	startedAt := time.Now()
	now, err := c.server.node.WaitForClusterTime(ctx)
	c.library.RecordError(err, startedAt)
	return now, err
}
