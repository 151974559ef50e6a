package goredis

import (
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// This file ends every wait of a pipeline within ReadTimeout of its first byte, which also satisfies WriteTimeout.

const (
	// The calls of a pipeline may take budgetPercent of ReadTimeout. One call gets timeoutPercent
	// of the remainder, so that those that start after its timeout can still run.
	budgetPercent, timeoutPercent = 90, 80
	// MinStallTime separates a stall from the ordinary wait for a commit.
	MinStallTime = 100 * time.Millisecond
	// minTimeoutDivisor lowers the shortest timeout of a call from MinStallTime if ReadTimeout is short.
	minTimeoutDivisor = 10
	// go-redis sends a pipeline of less than minSplitBytes, its smallest default write buffer, in one write.
	minSplitBytes = 4096
	// refusalTimePerByte of unread input is reserved for refusing its commands and for the client to read those replies.
	// Before a timeout, that is limited to maxEarlyReservePercent of ReadTimeout, so that one slow call does not end a large pipeline.
	refusalTimePerByte     = time.Microsecond
	maxEarlyReservePercent = 20
)

// ErrBudgetExhausted refuses the rest of a pipeline. Version 9 does not get its text, so that is for the other clients without a name.
// It is short, because a client may read none of the refusals until it has written its whole pipeline.
var ErrBudgetExhausted = fmt.Errorf("%w: pipeline too slow; to lift its limit, first send CLIENT SETINFO LIB-NAME name", clientapi.ErrUnavailable)

// budget is the time of one pipeline.
type budget struct {
	startedAt  time.Time
	inputBytes int
	// hasOneCommand is set while a command runs that is all the input of its pipeline.
	hasOneCommand bool
	// hasRepeatableWrite is set once a write has started that a resend would apply again.
	hasRepeatableWrite bool
	// burst is the latest that has ended.
	burst Burst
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

// Input describes one read of a connection.
type Input struct {
	Size int
	// SentAfter precedes the sending of the input.
	SentAfter time.Time
	// FollowsIdleTime is set if the socket was empty before, and every earlier command complete and answered.
	FollowsIdleTime bool
	// OverlapsCalls is set if every earlier command was complete, but not every one answered.
	OverlapsCalls bool
}

// RecordInput follows each read, and is the only function that restarts a budget.
// Whatever its state, a budget ends readTimeout after it is exhausted. go-redis has then ended that pipeline.
func (c *Client) RecordInput(input Input) {
	if c.certainty == excluded || input.Size == 0 {
		return
	}
	c.detectMultiplexing(input)
	b, now := &c.budget, time.Now()
	if input.FollowsIdleTime {
		b.idleTime += now.Sub(b.readAt)
	}
	hasExpired := !b.exhaustedAt.IsZero() && now.Sub(b.exhaustedAt) >= c.readTimeout
	if hasExpired || input.FollowsIdleTime && !c.mayContinuePipeline() {
		startedAt := input.SentAfter
		if b.readAt.After(startedAt) {
			startedAt = b.readAt
		}
		*b = budget{startedAt: startedAt, wroteAt: b.wroteAt}
		c.writes.startPipeline(startedAt)
	} else {
		c.recordProgress()
	}
	c.writes.isUnanswered.Store(true)
	b.readAt, b.inputBytes = now, b.inputBytes+input.Size
	if b.exhaustedAt.IsZero() && c.hasBudget() && c.getShare(b.startedAt) < c.getMinTimeout() {
		b.exhaustedAt = now
	}
}

// mayContinuePipeline reports whether input that follows an idle time can belong to the current pipeline.
// go-redis starts no pipeline before it has all replies. A piece can also end exactly after an answered command,
// so a pipeline of several writes that the node has delayed lasts for the whole readTimeout, or until its last piece must have arrived.
// Separate commands are told apart by their idleTime, which includes the waits for their replies.
func (c *Client) mayContinuePipeline() bool {
	b := &c.budget
	return b.inputBytes >= minSplitBytes && max(time.Since(b.delayedAt), b.idleTime) < defaultReadTimeout && time.Since(b.startedAt) < c.readTimeout
}

// RecordWindow precedes commandCount commands of size bytes in all.
func (c *Client) RecordWindow(commandCount, size int) {
	c.budget.hasOneCommand = commandCount == 1 && size == c.budget.inputBytes
}

// RecordError takes the error, or nil, of a wait that began at startedAt.
func (c *Client) RecordError(err error, startedAt time.Time) {
	if (errors.Is(err, clientapi.ErrUnavailable) || errors.Is(err, clientapi.ErrOutcomeUnknown)) && time.Since(startedAt) >= MinStallTime {
		c.RecordTimeout()
	}
}

// RecordTimeout follows a wait that has reached its deadline.
func (c *Client) RecordTimeout() {
	c.budget.hasTimedOut, c.budget.delayedAt = true, time.Now()
	c.recordProgress()
}

// RecordBlockedInput follows a stall during which the client could not finish its write.
func (c *Client) RecordBlockedInput() { c.budget.delayedAt = time.Now() }

// GetDeadline returns the time at which all waits of the pipeline end, if there is one.
func (c *Client) GetDeadline() (deadline time.Time, isLimited bool) {
	return c.getDeadline(c.budget.startedAt), c.hasBudget()
}

func (c *Client) getDeadline(startedAt time.Time) time.Time {
	return startedAt.Add(c.readTimeout * budgetPercent / 100)
}

// getShare returns the part of the remaining time that a call gets.
// Successful calls use up that time too, because any later call may be blocked.
func (c *Client) getShare(startedAt time.Time) time.Duration {
	return time.Until(c.getDeadline(startedAt)) * timeoutPercent / 100
}

func (c *Client) getMinTimeout() time.Duration {
	return min(MinStallTime, c.readTimeout/minTimeoutDivisor)
}

// getRefusalTime returns the time to reserve for unreadBytes of input.
func (c *Client) getRefusalTime(unreadBytes int) time.Duration {
	refusalTime := time.Duration(unreadBytes) * refusalTimePerByte
	if c.budget.hasTimedOut {
		return refusalTime
	}
	return max(min(refusalTime, c.readTimeout*maxEarlyReservePercent/100), c.budget.burst.getRefusalTime(unreadBytes))
}

// IsSlow reports whether the pipeline has used half of its time. GetCallTimeout should then know all of its input.
func (c *Client) IsSlow() bool {
	return c.hasBudget() && time.Since(c.budget.startedAt) >= c.readTimeout/2
}

// GetCallTimeout returns the limit for a request that starts now, or 0 for none. Its error is ErrBudgetExhausted.
// unreadBytes is the known input behind the request.
func (c *Client) GetCallTimeout(unreadBytes int) (time.Duration, error) {
	if !c.hasBudget() {
		return 0, nil
	}
	timeout := c.getShare(c.budget.startedAt) - c.getRefusalTime(unreadBytes)
	if timeout < c.getMinTimeout() {
		c.RecordTimeout()
		return 0, ErrBudgetExhausted
	}
	return timeout, nil
}

// CheckBudget returns the error of GetCallTimeout once a call has timed out, so that the rest of a pipeline is refused cheaply.
func (c *Client) CheckBudget(unreadBytes int) (err error) {
	if c.budget.hasTimedOut {
		_, err = c.GetCallTimeout(unreadBytes)
	}
	return err
}

// RecordWrite takes the start of a request that may change a record.
func (c *Client) RecordWrite(startedAt time.Time) { c.budget.wroteAt = startedAt }

// GetReplyTimeout returns the limit for a wait that delays a reply, other than that for a request.
// A delay before the read does not count for a single command that writes no record, because a resend of that is harmless.
func (c *Client) GetReplyTimeout() (timeout time.Duration, isLimited bool) {
	if !c.hasBudget() {
		return 0, false
	}
	startedAt := c.budget.startedAt
	if b := &c.budget; b.hasOneCommand && b.wroteAt.Before(b.readAt) {
		startedAt = b.readAt
	}
	return min(c.getShare(startedAt), c.nodeTimeout), true
}

// GetScanTimeout has a limit only if a resend could repeat a write, since a scan can be long without a fault.
// go-redis sends all pieces of a pipeline within its WriteTimeout, whose default is its ReadTimeout.
func (c *Client) GetScanTimeout() (timeout time.Duration, isLimited bool) {
	b := &c.budget
	return c.getShare(b.startedAt), c.hasBudget() && !b.wroteAt.IsZero() && b.startedAt.Sub(b.wroteAt) < c.readTimeout
}
