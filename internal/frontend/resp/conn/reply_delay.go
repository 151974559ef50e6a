package conn

import "time"

// This file sends the replies of a pipeline in one write, with one wake-up of the responder, although its calls
// end at different times. It does so only for a client that had all earlier replies, and so probably awaits all of these.

// maxReplyDelay is the longest that a reply waits for those of later commands.
const maxReplyDelay = 10 * time.Millisecond

// mayDelayReplies is for the end of a batch that began without calls in progress.
func (c *Conn) mayDelayReplies() bool {
	if c.pipeline.count == 0 || c.pipeline.count == 1 && len(c.Output.Buffer) == 0 ||
		c.hasPendingInput || c.numbering.isEnabled || len(c.unsentTokens) > 0 {
		return false
	}
	for pending := c.pipeline.head; pending != nil; pending = pending.next {
		if !pending.isSubmitted || isAcquire(&pending.Request) {
			return false
		}
	}
	return true
}

// delayReplies replaces flushOutput. The delay ends with the last call, or with any other wake-up or flush.
func (c *Conn) delayReplies() {
	if c.replyTimer == nil {
		c.replyTimer = time.AfterFunc(c.server.maxReplyDelay, c.wake.Raise)
	} else {
		c.replyTimer.Reset(c.server.maxReplyDelay)
	}
	c.usage.delaysReplies.Store(true)
	c.flushNode()
}

// endReplyDelay reports whether there was one. Calls may then be done without having woken the responder.
func (c *Conn) endReplyDelay() (wasDelayed bool) {
	if wasDelayed = c.usage.delaysReplies.Load(); wasDelayed {
		c.usage.delaysReplies.Store(false)
		c.replyTimer.Stop()
	}
	return wasDelayed
}

// needsWakeup is for a call that has just been marked done. Any goroutine may call it.
func (u *usage) needsWakeup() bool { return !u.delaysReplies.Load() || u.ownCallCount.Load() == 0 }
