package resp

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/runtime/node"
)

// go-redis also sends a whole pipeline again if its replies take longer than ReadTimeout in total.
// This file makes the timeouts of a pipeline end before the default of that option.

const (
	// goRedisReadTimeout is the default from go-redis 9.22, and earlyGoRedisReadTimeout that of earlier versions.
	goRedisReadTimeout      = 5 * time.Second
	earlyGoRedisReadTimeout = 3 * time.Second
	// The calls of a pipeline may stall for stallPercent of ReadTimeout. One call gets timeoutPercent
	// of the remainder, so that those that start after its timeout can still run.
	stallPercent, timeoutPercent = 90, 80
	// minStallTime separates a stall from the ordinary wait for a commit. It is also the shortest timeout.
	minStallTime = 100 * time.Millisecond
)

var errPipelineStalled = node.WrapUnavailable(errors.New("earlier commands of the pipeline have stalled for most of the client's default ReadTimeout"))

func getGoRedisReadTimeout(version string) time.Duration {
	var major, minor int
	if _, err := fmt.Sscanf(version, "%d.%d", &major, &minor); err == nil && (major > 9 || major == 9 && minor >= 22) {
		return goRedisReadTimeout
	}
	return earlyGoRedisReadTimeout
}

// stallBudget limits the timeouts of the commands that have arrived since the socket last had no input.
// The connection's mutex guards it.
type stallBudget struct {
	// readTimeout is 0 if the client does not resend.
	readTimeout time.Duration
	// emptyReadCount is the socket's at the latest command.
	emptyReadCount uint64
	stallTime      time.Duration
	hasWrite       bool
}

// recordStall precedes the reset of stalledAt.
func (c *connection) recordStall(done *call) {
	if c.pipeline.stalls.readTimeout == 0 || c.stalledAt.IsZero() || done.isWaiting {
		return
	}
	if stallTime := time.Since(c.stalledAt); stallTime >= minStallTime {
		c.pipeline.stalls.stallTime += stallTime
	}
}

// getMaxTimeout returns the limit for a call that starts now. Only the goroutine that reads may call it.
func (c *connection) getMaxTimeout() time.Duration {
	stalls := &c.pipeline.stalls
	if stalls.emptyReadCount != c.socket.emptyReadCount {
		*stalls = stallBudget{readTimeout: stalls.readTimeout, emptyReadCount: c.socket.emptyReadCount}
	}
	return (stalls.readTimeout*stallPercent/100 - stalls.stallTime) * timeoutPercent / 100
}

// limitRequestTimeout sets the Timeout of a call's request, or returns the error with which it must not start.
func (c *connection) limitRequestTimeout(pending *call) error {
	if c.pipeline.stalls.readTimeout == 0 {
		return nil
	}
	maxTimeout := c.getMaxTimeout()
	if maxTimeout < minStallTime {
		return errPipelineStalled
	}
	pending.request.Timeout = min(maxTimeout, c.server.node.GetTimeout())
	c.pipeline.stalls.hasWrite = c.pipeline.stalls.hasWrite || !pending.isPureRead()
	return nil
}

// newScanContext has a deadline only if a resend would repeat a write, since a scan can be long without a fault.
func (c *connection) newScanContext() (context.Context, context.CancelFunc) {
	if maxTimeout := c.getMaxTimeout(); c.pipeline.stalls.hasWrite {
		return context.WithTimeout(c.server.ctx, maxTimeout)
	}
	return context.WithCancel(c.server.ctx)
}
