package conn

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
)

// waitingCallBytes is what the two goroutines of a waiting command add to callOverheadBytes.
const waitingCallBytes = 4 << 10

// RunWaitingCommand is runInBackground for a command that ends with the connection's input, or at a stop.
func (c *Conn) RunWaitingCommand(run func(context.Context) (func(*codec.Writer), error)) {
	if c.waits.ctx == nil || c.waits.isLimited {
		c.waits.ctx, c.waits.cancel = context.WithCancel(c.ctx)
		c.waits.isLimited = false
	}
	ctx := c.waits.ctx
	c.limitWaits()
	c.runInBackground(&backgroundCall{Call: Call{Size: waitingCallBytes}}, func() (func(*codec.Writer), error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.stopping, cancel)()
		return run(ctx)
	})
	c.pipeline.tail.isWaiting = true
}

// limitWaits follows each write and each waiting command. It ends the waits within the budget of a pipeline that has both.
func (c *Conn) limitWaits() {
	if c.waits.ctx == nil || c.waits.isLimited {
		return
	}
	if timeout, isLimited := c.Library.GetWaitTimeout(); isLimited {
		c.waits.isLimited = true
		time.AfterFunc(timeout, c.waits.cancel)
	}
}

// waitScope lets a connection end its waiting commands before their timeouts.
type waitScope struct {
	// ctx is nil until a command needs it.
	ctx    context.Context
	cancel context.CancelFunc
	// isLimited is set once a timer cancels ctx, which later commands then do not use.
	isLimited bool
	// blockedAt is when a waiting command began to keep much memory in use, or zero.
	blockedAt    time.Time
	isCheckArmed atomic.Bool
}

// endWaitsIfStalled makes the waiting commands reply as at their timeout, if the commands and replies behind
// them hold memory that others need. The client is then disconnected only if it does not read those replies.
func (c *Conn) endWaitsIfStalled() {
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
			c.wake.Raise()
		})
	}
}
