package conn

import (
	"cmp"
	"context"
	"hash/maphash"
	"net"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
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
func (c *Conn) adaptErrors() {
	if omitsReason := c.Library.OmitsRetryReason(); omitsReason != (c.Output.ReportRetryReason != nil) {
		c.WaitUntilIdle()
		if c.Output.ReportRetryReason = nil; omitsReason {
			c.Output.ReportRetryReason = c.server.logRetryReason
		}
	}
}

func (s *Server) logRetryReason(reason string) {
	s.retryWarnings.Do(func() { s.config.Logger.Info("answered TRYAGAIN to a go-redis client", "reason", reason) })
}

// detectBulkLoad passes the end of the input to the library, after reading ahead if the pipeline is long. input is what has been read.
func (c *Conn) detectBulkLoad(input []byte) {
	if c.role != access.RoleNone && c.Library.MayBeBulkLoad() {
		c.mutex.Unlock()
		c.socket.readSenderBacklog(maxBulkLoadBytes)
		c.mutex.Lock()
	}
	c.Library.RecordInputSuffix(c.socket.getInputSuffix(input, goredis.PipeTrailerBytes))
}

// recordStall takes the error of a call that has its reply.
func (c *Conn) recordStall(done *Call) {
	if err := cmp.Or(done.queryErr, done.Request.Err); err != nil && !done.isWaiting {
		c.Library.RecordError(err, done.startedAt)
	}
}

// CheckPipelineTime refuses a command before its call is built. That is faster, and needs no space in the pipeline.
// Like CheckOutput, it is not for a write that may be a resend, whose first run may have been applied.
func (c *Conn) CheckPipelineTime() error {
	return cmp.Or(c.checkBurst(), c.Library.CheckBudget(c.countUnreadBytes()))
}

// admitCall sets the Timeout and the Deadline of a call's request, or returns the error with which it must not start.
func (c *Conn) admitCall(pending *Call) error {
	err := c.limitCall(pending)
	if pending.command.WouldApplyTwice() {
		err = c.Library.CheckWrite(pending.describeWrite, err)
		c.limitWaits()
	}
	return err
}

// limitCall is admitCall without the check for a resend.
func (c *Conn) limitCall(pending *Call) error {
	if err := cmp.Or(c.checkBurst(), c.checkStop(), c.CheckOutput()); err != nil {
		return err
	}
	// The time is read first, so that a pause cannot postpone the deadline.
	now := c.server.node.ReadMonotonicTime()
	maxTimeout, err := c.Library.GetCallTimeout(c.countUnreadBytes())
	if err != nil {
		return err
	}
	pending.Request.Stages = &pending.stages
	if pending.stages.BeginCall(now); maxTimeout != 0 {
		pending.Request.Timeout, pending.Request.Deadline = min(maxTimeout, c.server.node.GetTimeout()), now+maxTimeout
	}
	if !pending.isPureRead() {
		c.Library.RecordWrite(pending.startedAt)
	}
	return nil
}

// WaitForReplyCapacity is waitForCapacity for the memory of a reply. It fails at the deadline of the pipeline, after which no call starts.
func (c *Conn) WaitForReplyCapacity(size int) error {
	if err := c.CheckOutput(); err != nil || c.usage.hasCapacity(size) {
		return err
	}
	deadline, isLimited := c.Library.GetDeadline()
	if !isLimited {
		c.waitForCapacity(c.ctx, size)
		return nil
	}
	ctx, cancel := context.WithDeadline(c.ctx, deadline)
	defer cancel()
	if c.waitForCapacity(ctx, size); ctx.Err() == nil {
		return nil
	}
	c.Library.RecordTimeout()
	return goredis.ErrBudgetExhausted
}

func (c *Conn) newContext(timeout time.Duration, isLimited bool) (context.Context, context.CancelFunc) {
	if !isLimited {
		return c.server.ctx, func() {}
	}
	return context.WithTimeout(c.server.ctx, timeout)
}

// newReplyContext returns the context of a wait that delays a reply, other than that for a submitted request.
func (c *Conn) newReplyContext() (context.Context, context.CancelFunc) {
	return c.newContext(c.Library.GetReplyTimeout())
}

func (c *Conn) newScanContext() (context.Context, context.CancelFunc) {
	return c.newContext(c.Library.GetScanTimeout())
}

// RunWithReplyContext is runInBackground for a function that waits for the cluster.
func (c *Conn) RunWithReplyContext(run func(context.Context) (func(*codec.Writer), error)) {
	ctx, cancel := c.newReplyContext()
	c.runInBackground(new(backgroundCall), func() (func(*codec.Writer), error) {
		defer cancel()
		return run(ctx)
	})
}

// WaitForClusterTime is that of the node, within the budget of the pipeline.
func (c *Conn) WaitForClusterTime() (time.Time, error) {
	ctx, cancel := c.newReplyContext()
	defer cancel()
	startedAt := time.Now()
	now, err := c.server.node.WaitForClusterTime(ctx)
	c.Library.RecordError(err, startedAt)
	return now, err
}

func (pending *Call) describeWrite(hash *maphash.Hash) { pending.command.DescribeWrite(hash) }
