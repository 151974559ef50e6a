package conn

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// This file ends the handles whose tokens no client has received (H21). Its methods require the mutex.

// overdueReplyTimeout is how long a client has to read an overdue reply, once the node no longer delays it.
const overdueReplyTimeout = 3 * time.Second

var errHandleDiscarded = fmt.Errorf("%w: the client closed its connection before the reply, so the new handle has ended", clientapi.ErrOutcomeUnknown)

// unsentToken is a handle whose reply may not have reached the kernel.
type unsentToken struct {
	handle *node.Handle
	// endOffset is the end of the reply in the socket's output. With TLS it is a lower bound.
	endOffset int64
}

// respondWithToken writes the reply of an acquire that has succeeded, unless its client has gone.
func (c *Conn) respondWithToken(done *Call) {
	handle := done.Request.GetHandle()
	if c.isBroken || c.socket.IsDisconnected() {
		c.discardHandle(handle)
		c.Output.WriteError(errHandleDiscarded)
		return
	}
	done.command.WriteReply()
	c.unsentTokens = append(c.unsentTokens, unsentToken{handle, c.socket.acceptedBytes.Load() + int64(len(c.Output.Buffer))})
}

// abortReply ends the commands that delay the reply with the token of handle. Only if the client then still
// does not read that reply, it ends the connection, which discards handle (H25). It is called without the mutex.
func (c *Conn) abortReply(handle *node.Handle) {
	go func() {
		c.mutex.Lock()
		if c.dropSentTokens(); handle.IsUndelivered() {
			if c.waits.ctx != nil {
				c.waits.cancel()
				c.waits.ctx = nil
			}
			c.cancelCalls(func(*node.Request) bool { return true })
			c.flushNode()
		}
		c.mutex.Unlock()
		time.Sleep(overdueReplyTimeout)
		c.mutex.Lock()
		c.dropSentTokens()
		c.mutex.Unlock()
		if handle.IsUndelivered() {
			c.abortCalls()
		}
	}()
}

func (c *Conn) discardHandle(handle *node.Handle) {
	c.needsNodeFlush = true
	c.server.node.DiscardHandle(handle.Key(), handle.Token())
}

func (c *Conn) dropSentTokens() {
	for len(c.unsentTokens) > 0 && c.unsentTokens[0].endOffset <= c.socket.sentBytes.Load() {
		if handle := c.unsentTokens[0].handle; handle.MarkDelivered() {
			c.server.node.Submit(&node.Request{Key: handle.Key(), Payload: &node.Execute{Token: handle.Token()}, Unordered: true, Done: func(*node.Request) {}})
			c.server.node.Flush()
		}
		c.unsentTokens[0], c.unsentTokens = unsentToken{}, c.unsentTokens[1:]
	}
}

// discardUnsentTokens follows the socket's last write.
func (c *Conn) discardUnsentTokens() {
	c.dropSentTokens()
	for _, unsent := range c.unsentTokens {
		c.discardHandle(unsent.handle)
	}
	if len(c.unsentTokens) > 0 {
		c.unsentTokens = nil
		c.server.node.Flush()
	}
}

// DetachHandle ends a handle, and leaves its token valid for the grace period.
func (c *Conn) DetachHandle(key string, token uint64) {
	c.needsNodeFlush = true
	c.server.node.Detach(key, token)
}
