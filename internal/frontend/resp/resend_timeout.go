package resp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// go-redis also sends a whole pipeline again if its replies take longer than ReadTimeout in total.
// This file makes the timeouts of a pipeline end before the default of that option.

const (
	// goRedisReadTimeout is the default from go-redis 9.22, and earlyGoRedisReadTimeout that of earlier versions.
	goRedisReadTimeout      = 5 * time.Second
	earlyGoRedisReadTimeout = 3 * time.Second
	// The calls of a pipeline may take stallPercent of ReadTimeout. One call gets timeoutPercent
	// of the remainder, so that those that start after its timeout can still run.
	stallPercent, timeoutPercent = 90, 80
	// minStallTime separates a stall from the ordinary wait for a commit. It is also the shortest timeout.
	minStallTime = 100 * time.Millisecond
	// minProgressTimeout is the least to which the duration of a pipeline without a timeout reduces the timeout of a call.
	minProgressTimeout = time.Second
	// Before a timeout, a call also gets latencyFactor times the latency of the pipeline's slowest call.
	latencyFactor = 4
	// go-redis sends a pipeline of less than minSplitBytes, its smallest default write buffer, in one write.
	minSplitBytes = 4096
	// After a timeout, refusalTimePerByte of unread input is reserved for refusing its commands and for the client to read those replies.
	refusalTimePerByte = time.Microsecond
)

var errPipelineStalled = node.WrapUnavailable(errors.New("earlier commands of the pipeline have stalled for most of the client's default ReadTimeout"))

func getGoRedisReadTimeout(version string) time.Duration {
	var major, minor int
	if _, err := fmt.Sscanf(version, "%d.%d", &major, &minor); err == nil && (major > 9 || major == 9 && minor >= 22) {
		return goRedisReadTimeout
	}
	return earlyGoRedisReadTimeout
}

// stallBudget limits the timeouts of the commands of one pipeline.
// The connection's mutex guards it.
type stallBudget struct {
	// readTimeout is 0 if the client does not resend.
	readTimeout time.Duration
	startedAt   time.Time
	// maxLatency is the longest time from the start of a call to its reply.
	maxLatency  time.Duration
	inputBytes  int
	hasTimedOut bool
	// wroteAt is the start of the latest write. It outlasts restart, because a long pipeline arrives in pieces.
	wroteAt time.Time
}

// mayContinuePipeline reports whether input that follows an empty socket can belong to the current pipeline.
// go-redis starts no pipeline before it has all replies. A piece can also end exactly after an answered command,
// so a pipeline of several writes that has timed out lasts for the whole readTimeout.
func (c *connection) mayContinuePipeline(hasPartialCommand bool) bool {
	stalls := &c.pipeline.stalls
	return hasPartialCommand || c.pipeline.count > 0 ||
		stalls.hasTimedOut && stalls.inputBytes >= minSplitBytes && time.Since(stalls.startedAt) < stalls.readTimeout
}

// restart begins the budget of a new pipeline.
func (b *stallBudget) restart() {
	if b.readTimeout != 0 {
		*b = stallBudget{readTimeout: b.readTimeout, startedAt: time.Now(), wroteAt: b.wroteAt}
	}
}

// recordStall takes the latency and the error of a call that has its reply.
func (c *connection) recordStall(done *call) {
	stalls := &c.pipeline.stalls
	if stalls.readTimeout == 0 || done.isWaiting {
		return
	}
	stalls.maxLatency = max(stalls.maxLatency, time.Since(done.startedAt))
	stalls.recordError(cmp.Or(done.queryErr, done.request.Err), done.startedAt)
}

// recordError takes the result of a wait that began at startedAt.
func (b *stallBudget) recordError(err error, startedAt time.Time) {
	if (errors.Is(err, clientapi.ErrUnavailable) || errors.Is(err, clientapi.ErrOutcomeUnknown)) && time.Since(startedAt) >= minStallTime {
		b.hasTimedOut = true
	}
}

// getMaxTimeout returns the limit for a call that starts now, which is its share of the pipeline's remaining time.
// Before a timeout, it stays above the latency of the pipeline's calls, because the client may have a ReadTimeout above the default.
func (b *stallBudget) getMaxTimeout() time.Duration {
	getShare := func(usedTime time.Duration) time.Duration {
		return (b.readTimeout*stallPercent/100 - usedTime) * timeoutPercent / 100
	}
	switch duration := time.Since(b.startedAt); {
	case b.hasTimedOut:
		return getShare(duration)
	case duration < b.readTimeout:
		return min(getShare(0), max(getShare(duration), minProgressTimeout, latencyFactor*b.maxLatency))
	}
	return getShare(0)
}

// limitRequestTimeout sets the Timeout of a call's request, or returns the error with which it must not start.
// Only the goroutine that reads may call it.
func (c *connection) limitRequestTimeout(pending *call) error {
	if c.pipeline.stalls.readTimeout == 0 {
		return nil
	}
	maxTimeout := c.pipeline.stalls.getMaxTimeout()
	if c.pipeline.stalls.hasTimedOut {
		maxTimeout -= time.Duration(c.socket.unreadBytes) * refusalTimePerByte
	}
	if maxTimeout < minStallTime {
		return errPipelineStalled
	}
	pending.request.Timeout = min(maxTimeout, c.server.node.GetTimeout())
	if !pending.isPureRead() {
		c.pipeline.stalls.wroteAt = pending.startedAt
	}
	return nil
}

// newReplyContext returns the context of a wait that delays a reply, other than that for a submitted request.
func (c *connection) newReplyContext() (context.Context, context.CancelFunc) {
	if c.pipeline.stalls.readTimeout == 0 {
		return c.server.ctx, func() {}
	}
	return context.WithTimeout(c.server.ctx, min(c.pipeline.stalls.getMaxTimeout(), c.server.node.GetTimeout()))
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
	c.pipeline.stalls.recordError(err, startedAt)
	return now, err
}

// newScanContext has a deadline only if a resend could repeat a write, since a scan can be long without a fault.
// go-redis sends all pieces of a pipeline within its WriteTimeout, whose default is its ReadTimeout.
func (c *connection) newScanContext() (context.Context, context.CancelFunc) {
	if stalls := &c.pipeline.stalls; stalls.startedAt.Sub(stalls.wroteAt) < stalls.readTimeout && !stalls.wroteAt.IsZero() {
		return context.WithTimeout(c.server.ctx, stalls.getMaxTimeout())
	}
	return context.WithCancel(c.server.ctx)
}
