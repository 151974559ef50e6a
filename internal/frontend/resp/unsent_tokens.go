package resp

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// This file ends the handles whose tokens no client has received (H23). Its methods require the mutex.

var errHandleWithdrawn = fmt.Errorf("%w: the client closed its connection before the reply, so the new token was withdrawn", clientapi.ErrOutcomeUnknown)

// unsentToken is a handle whose reply may not have reached the kernel.
type unsentToken struct {
	handle *node.Handle
	// endOffset is the end of the reply in the socket's output. With TLS it is a lower bound.
	endOffset int64
}

// respondWithToken writes the reply of an acquire that has succeeded, unless its client has gone.
func (c *connection) respondWithToken(done *call) {
	handle := done.request.Handle
	if c.isBroken || c.socket.isDisconnected() {
		c.withdrawHandle(handle)
		c.output.writeError(errHandleWithdrawn)
		return
	}
	done.respond(c, done)
	c.unsentTokens = append(c.unsentTokens, unsentToken{handle, c.socket.acceptedBytes.Load() + int64(len(c.output.buffer))})
}

func (c *connection) withdrawHandle(handle *node.Handle) {
	c.needsNodeFlush = true
	c.server.node.WithdrawHandle(handle.Key(), handle.Token())
}

func (c *connection) dropSentTokens() {
	for len(c.unsentTokens) > 0 && c.unsentTokens[0].endOffset <= c.socket.sentBytes.Load() {
		c.unsentTokens[0].handle.MarkDelivered()
		c.unsentTokens[0], c.unsentTokens = unsentToken{}, c.unsentTokens[1:]
	}
}

// withdrawUnsentTokens follows the socket's last write.
func (c *connection) withdrawUnsentTokens() {
	c.dropSentTokens()
	for _, unsent := range c.unsentTokens {
		c.withdrawHandle(unsent.handle)
	}
	if len(c.unsentTokens) > 0 {
		c.unsentTokens = nil
		c.server.node.Flush()
	}
}
