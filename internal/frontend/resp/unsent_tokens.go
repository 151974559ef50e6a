package resp

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// This file ends the handles whose tokens no client has received (H21). Its methods require the mutex.

var errHandleDiscarded = fmt.Errorf("%w: the client closed its connection before the reply, so the new handle has ended", clientapi.ErrOutcomeUnknown)

// unsentToken is a handle whose reply may not have reached the kernel.
type unsentToken struct {
	handle *node.Handle
	// endOffset is the end of the reply in the socket's output. With TLS it is a lower bound.
	endOffset int64
}

// respondWithToken writes the reply of an acquire that has succeeded, unless its client has gone.
func (c *connection) respondWithToken(done *call) {
	handle := done.request.Handle
	if c.isBroken || c.socket.IsDisconnected() {
		c.discardHandle(handle)
		c.output.writeError(errHandleDiscarded)
		return
	}
	done.respond(c, done)
	c.unsentTokens = append(c.unsentTokens, unsentToken{handle, c.socket.acceptedBytes.Load() + int64(len(c.output.buffer))})
}

func (c *connection) discardHandle(handle *node.Handle) {
	c.needsNodeFlush = true
	c.server.node.DiscardHandle(handle.Key(), handle.Token())
}

func (c *connection) dropSentTokens() {
	for len(c.unsentTokens) > 0 && c.unsentTokens[0].endOffset <= c.socket.sentBytes.Load() {
		if handle := c.unsentTokens[0].handle; handle.MarkDelivered() {
			c.server.node.Submit(&node.Request{Key: handle.Key(), Token: handle.Token(), Unordered: true, Done: func(*node.Request) {}})
			c.server.node.Flush()
		}
		c.unsentTokens[0], c.unsentTokens = unsentToken{}, c.unsentTokens[1:]
	}
}

// discardUnsentTokens follows the socket's last write.
func (c *connection) discardUnsentTokens() {
	c.dropSentTokens()
	for _, unsent := range c.unsentTokens {
		c.discardHandle(unsent.handle)
	}
	if len(c.unsentTokens) > 0 {
		c.unsentTokens = nil
		c.server.node.Flush()
	}
}
