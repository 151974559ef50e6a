package conn

import (
	"slices"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// This file lets a command follow earlier ones without holding up a connection that numbers its replies.

// maxBarriers limits such commands that have not started, and so the scans that outlast their client.
const maxBarriers = 16

// barrier is passed once the awaited calls before commandIndex have their replies.
type barrier struct {
	commandIndex int64
	isAwaited    func(*Call) bool
	pendingCount int
	passed       chan struct{}
}

// IsUnordered reports whether the connection numbers its replies.
func (c *Conn) IsUnordered() bool { return c.numbering.isEnabled }

// followCalls returns a channel that closes once the earlier calls that match isAwaited have their replies.
// If the replies are in order, it waits for all of them itself.
func (c *Conn) followCalls(isAwaited func(*Call) bool) <-chan struct{} {
	if !c.IsUnordered() {
		c.WaitUntilIdle()
	}
	for len(c.pipeline.barriers) >= maxBarriers {
		c.waitForCalls()
	}
	added := &barrier{commandIndex: c.numbering.commandIndex, isAwaited: isAwaited, passed: make(chan struct{})}
	for pending := c.pipeline.head; pending != nil; pending = pending.next {
		if isAwaited(pending) {
			added.pendingCount++
		}
	}
	if added.pendingCount == 0 {
		close(added.passed)
	} else {
		c.pipeline.barriers = append(c.pipeline.barriers, added)
	}
	return added.passed
}

// advanceBarriers follows the removal of done.
func (p *pipeline) advanceBarriers(done *Call) {
	p.barriers = slices.DeleteFunc(p.barriers, func(b *barrier) bool {
		if done.commandIndex < b.commandIndex && b.isAwaited(done) {
			if b.pendingCount--; b.pendingCount == 0 {
				close(b.passed)
			}
		}
		return b.pendingCount == 0
	})
}

// FollowRequests returns a channel that closes once the earlier commands on records have their replies.
func (c *Conn) FollowRequests() <-chan struct{} {
	return c.followCalls(func(earlier *Call) bool { return earlier.isSubmitted })
}

// RunAfterCallsOfKey runs request, which must change nothing, after the earlier commands on its key. writeReply follows its success.
func (c *Conn) RunAfterCallsOfKey(request *node.Request, writeReply func(*codec.Writer)) {
	key := request.Key
	passed := c.followCalls(func(earlier *Call) bool { return earlier.isSubmitted && earlier.Request.Key == key })
	c.runInBackground(&backgroundCall{Call: Call{Size: len(key)}}, func() (func(*codec.Writer), error) {
		<-passed
		done := make(chan struct{})
		request.Done = func(*node.Request) { close(done) }
		c.server.node.Submit(request)
		c.server.node.Flush()
		<-done
		return writeReply, request.Err
	})
}
