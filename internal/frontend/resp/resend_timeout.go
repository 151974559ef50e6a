package resp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// go-redis also sends a whole pipeline again if writing it takes longer than WriteTimeout, or reading all its replies
// longer than ReadTimeout. This file ends every wait of a pipeline within ReadTimeout of its first byte, which satisfies both.

const (
	// goRedisReadTimeout is the default from go-redis 9.22, and earlyGoRedisReadTimeout that of earlier versions.
	goRedisReadTimeout      = 5 * time.Second
	earlyGoRedisReadTimeout = 3 * time.Second
	// A client may declare a ReadTimeout within these bounds.
	minDeclaredReadTimeout, maxDeclaredReadTimeout = time.Second, 24 * time.Hour
	// The calls of a pipeline may take stallPercent of ReadTimeout. One call gets timeoutPercent
	// of the remainder, so that those that start after its timeout can still run.
	stallPercent, timeoutPercent = 90, 80
	// minStallTime separates a stall from the ordinary wait for a commit. It is also the shortest timeout.
	minStallTime = 100 * time.Millisecond
	// go-redis sends a pipeline of less than minSplitBytes, its smallest default write buffer, in one write.
	minSplitBytes = 4096
	// refusalTimePerByte of unread input is reserved for refusing its commands and for the client to read those replies.
	// Before a timeout, that is limited to maxEarlyReservePercent of ReadTimeout, so that one slow call does not end a large pipeline.
	refusalTimePerByte     = time.Microsecond
	maxEarlyReservePercent = 20
)

// errPipelineStalled is a finished reply, because the rest of a pipeline must be refused quickly.
var errPipelineStalled error = replyError(retryPrefix + " unavailable: the pipeline has taken most of the client's ReadTimeout: " +
	"shorten it, or raise ReadTimeout and declare that with an IdentitySuffix such as read_timeout=60s")

var declaredReadTimeoutPattern = regexp.MustCompile(`read_timeout=([^,;)]*)`)

// getGoRedisReadTimeout returns the ReadTimeout that libraryName declares. Otherwise, and with an error, it returns the default of version.
func getGoRedisReadTimeout(libraryName, version string) (time.Duration, error) {
	defaultTimeout := earlyGoRedisReadTimeout
	var major, minor int
	if _, err := fmt.Sscanf(version, "%d.%d", &major, &minor); err == nil && (major > 9 || major == 9 && minor >= 22) {
		defaultTimeout = goRedisReadTimeout
	}
	match := declaredReadTimeoutPattern.FindStringSubmatch(libraryName)
	if match == nil {
		return defaultTimeout, nil
	}
	declared, err := time.ParseDuration(match[1])
	if err != nil || declared < minDeclaredReadTimeout || declared > maxDeclaredReadTimeout {
		return defaultTimeout, newError("ERR read_timeout '%s' in lib-name is not a duration from %v to %v", match[1], minDeclaredReadTimeout, maxDeclaredReadTimeout)
	}
	return declared, nil
}

// stallBudget limits the timeouts of the commands of one pipeline.
// The connection's mutex guards it.
type stallBudget struct {
	// readTimeout is 0 if the client does not resend.
	readTimeout time.Duration
	startedAt   time.Time
	inputBytes  int
	// hasOneCommand is set while a command runs that is all the input of its pipeline.
	hasOneCommand bool
	// hasTimedOut is also set by a refusal for lack of time.
	hasTimedOut bool
	// delayedAt is the latest time of a timeout, of such a refusal, or of a stall that blocked the client's write.
	delayedAt time.Time
	// wroteAt is the start of the latest write. It outlasts a restart, because a long pipeline arrives in pieces.
	wroteAt time.Time
	// readAt is the time of the latest read, and exhaustedAt that of the first read that found no time for a call.
	readAt, exhaustedAt time.Time
	// idleTime is the sum of the intervals between reads at whose end the pipeline may have been complete.
	idleTime time.Duration
}

// updateStallBudget follows each read of size bytes, and is the only function that restarts a budget.
// Whatever its state, a budget ends readTimeout after it is exhausted. go-redis has then ended that pipeline.
func (c *connection) updateStallBudget(size int, followsEmptySocket, hasPartialCommand bool) {
	stalls := &c.pipeline.stalls
	if stalls.readTimeout == 0 {
		return
	}
	now := time.Now()
	if followsEmptySocket && !hasPartialCommand && c.pipeline.count == 0 {
		stalls.idleTime += now.Sub(stalls.readAt)
	}
	hasExpired := !stalls.exhaustedAt.IsZero() && now.Sub(stalls.exhaustedAt) >= stalls.readTimeout
	if hasExpired || followsEmptySocket && !c.mayContinuePipeline(hasPartialCommand) {
		*stalls = stallBudget{readTimeout: stalls.readTimeout, startedAt: getLaterTime(c.socket.sentAfter, stalls.readAt), wroteAt: stalls.wroteAt}
	}
	stalls.readAt, stalls.inputBytes = time.Now(), stalls.inputBytes+size
	if stalls.exhaustedAt.IsZero() && stalls.getMaxTimeout() < minStallTime {
		stalls.exhaustedAt = stalls.readAt
	}
}

// mayContinuePipeline reports whether input that follows an empty socket can belong to the current pipeline.
// go-redis starts no pipeline before it has all replies. A piece can also end exactly after an answered command,
// so a pipeline of several writes that the node has delayed lasts for the whole readTimeout, or until its last piece must have arrived.
// Separate commands are told apart by their idleTime, which includes the waits for their replies.
func (c *connection) mayContinuePipeline(hasPartialCommand bool) bool {
	stalls := &c.pipeline.stalls
	return hasPartialCommand || c.pipeline.count > 0 ||
		stalls.inputBytes >= minSplitBytes && max(time.Since(stalls.delayedAt), stalls.idleTime) < goRedisReadTimeout && time.Since(stalls.startedAt) < stalls.readTimeout
}

// recordStall takes the error of a call that has its reply.
func (c *connection) recordStall(done *call) {
	stalls := &c.pipeline.stalls
	if !done.isWaiting {
		stalls.recordError(cmp.Or(done.queryErr, done.request.Err), done.startedAt)
	}
}

// recordError takes the result of a wait that began at startedAt.
func (b *stallBudget) recordError(err error, startedAt time.Time) {
	if (errors.Is(err, clientapi.ErrUnavailable) || errors.Is(err, clientapi.ErrOutcomeUnknown)) && time.Since(startedAt) >= minStallTime {
		b.recordTimeout()
	}
}

func (b *stallBudget) recordTimeout() { b.hasTimedOut, b.delayedAt = true, time.Now() }

// recordBlockedInput follows a readAhead during a stall.
func (c *connection) recordBlockedInput() {
	if c.pipeline.stalls.readTimeout != 0 && c.socket.hasBlockedInput() {
		c.pipeline.stalls.delayedAt = time.Now()
	}
}

// getDeadline returns the time at which all waits of the pipeline end.
func (b *stallBudget) getDeadline() time.Time {
	return b.startedAt.Add(b.readTimeout * stallPercent / 100)
}

// getMaxTimeout returns the limit for a call that starts now, which is its share of the pipeline's remaining time.
// Successful calls use up that time too, because any later call may be blocked.
func (b *stallBudget) getMaxTimeout() time.Duration {
	return time.Until(b.getDeadline()) * timeoutPercent / 100
}

// getRefusalTime returns the time to reserve for unreadBytes of input.
func (b *stallBudget) getRefusalTime(unreadBytes int) time.Duration {
	refusalTime := time.Duration(unreadBytes) * refusalTimePerByte
	if b.hasTimedOut {
		return refusalTime
	}
	return min(refusalTime, b.readTimeout*maxEarlyReservePercent/100)
}

// readAheadInSlowPipeline lets getRefusalTime count the rest of a pipeline that has used half of its time without a stall.
func (c *connection) readAheadInSlowPipeline() {
	if stalls := &c.pipeline.stalls; stalls.readTimeout != 0 && time.Since(stalls.startedAt) >= stalls.readTimeout/2 {
		c.socket.readAhead()
	}
}

// getCallTimeout returns the limit for a request that starts now, or the error with which it must not start.
// Without a budget it returns 0, which is no limit, and never an error. Only the goroutine that reads may call it.
func (c *connection) getCallTimeout() (time.Duration, error) {
	stalls := &c.pipeline.stalls
	if stalls.readTimeout == 0 {
		return 0, nil
	}
	maxTimeout := stalls.getMaxTimeout() - stalls.getRefusalTime(c.socket.unreadBytes)
	if maxTimeout < minStallTime {
		stalls.recordTimeout()
		return 0, errPipelineStalled
	}
	return maxTimeout, nil
}

// checkPipelineTime refuses a command before its call is built. That is faster, and needs no space in the pipeline.
func (c *connection) checkPipelineTime() (err error) {
	if c.pipeline.stalls.hasTimedOut {
		_, err = c.getCallTimeout()
	}
	return err
}

// limitRequestTimeout sets the Timeout and the Deadline of a call's request, or returns the error with which it must not start.
func (c *connection) limitRequestTimeout(pending *call) error {
	if c.pipeline.stalls.readTimeout == 0 {
		return nil
	}
	// The time is read first, so that a pause cannot postpone the deadline.
	now := c.server.node.ReadMonotonicTime()
	maxTimeout, err := c.getCallTimeout()
	if err != nil {
		return err
	}
	pending.request.Timeout, pending.request.Deadline = min(maxTimeout, c.server.node.GetTimeout()), now+maxTimeout
	if !pending.isPureRead() {
		c.pipeline.stalls.wroteAt = pending.startedAt
	}
	return nil
}

// waitForReplyRoom is waitForRoom for the memory of a reply. It fails at the deadline of the pipeline, after which no call starts.
func (c *connection) waitForReplyRoom(size int) error {
	if c.pipeline.stalls.readTimeout == 0 || c.usage.hasRoom(size) {
		c.waitForRoom(c.ctx, size)
		return nil
	}
	ctx, cancel := context.WithDeadline(c.ctx, c.pipeline.stalls.getDeadline())
	defer cancel()
	if c.waitForRoom(ctx, size); ctx.Err() == nil {
		return nil
	}
	c.pipeline.stalls.recordTimeout()
	return errPipelineStalled
}

// newReplyContext returns the context of a wait that delays a reply, other than that for a submitted request.
// A pause of the node does not count for a single command that writes no record, because a resend of that is harmless.
func (c *connection) newReplyContext() (context.Context, context.CancelFunc) {
	stalls := c.pipeline.stalls
	if stalls.readTimeout == 0 {
		return c.server.ctx, func() {}
	}
	if stalls.hasOneCommand && stalls.wroteAt.Before(stalls.readAt) {
		stalls.startedAt = stalls.readAt
	}
	return context.WithTimeout(c.server.ctx, min(stalls.getMaxTimeout(), c.server.node.GetTimeout()))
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
