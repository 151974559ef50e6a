package conn

import (
	"errors"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Many clients read no reply until they have written their whole pipeline. If the node stopped reading at its limit
// of unread replies, both would wait until one of them gave up, and the client would then resend. So the node
// reads on, and refuses the commands. This file's methods require the mutex.

const (
	// maxUnreadTime is how long a client at the limit may read nothing before its commands are refused.
	maxUnreadTime = 2 * time.Second
	// blockedInputInterval is how often the node then looks for input.
	blockedInputInterval = 2 * time.Millisecond
	// The refusals may add MaxOutputBytes to the backlog, and at least minRefusalBytes.
	minRefusalBytes = 16 << 20
)

var errOutputBlocked = node.WrapUnavailable(errors.New("too many unread replies"))

// waitForBacklog waits until the unread replies are within their limits, or the client cannot read them before it has written more.
func (c *Conn) waitForBacklog() error {
	for {
		full, err := c.socket.checkBacklog()
		if c.isOutputBlocked = false; full.size == 0 {
			return err
		}
		delay := time.Until(full.progressAt.Add(c.Library.LimitDelay(min(maxUnreadTime, c.usage.getStallTimeout()/2))))
		if delay <= 0 && c.hasCapacityForRefusals(full.size) && c.socket.hasPendingInput() {
			c.isOutputBlocked = true
			return nil
		}
		select {
		case <-c.socket.progress:
		case <-time.After(max(delay, blockedInputInterval)):
		}
	}
}

func (c *Conn) hasCapacityForRefusals(backlogBytes int) bool {
	maxBytes := c.server.config.MaxOutputBytes
	return c.role != access.RoleNone && c.ctx.Err() == nil && backlogBytes-maxBytes < max(maxBytes, minRefusalBytes) && !c.usage.isOverdrawn()
}

// CheckOutput returns the error of a command whose reply would exceed the limits.
func (c *Conn) CheckOutput() error {
	if c.isOutputBlocked {
		return errOutputBlocked
	}
	return nil
}
