package resp

import (
	"errors"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/support/nonblocking"
)

// This file stops the acquires of a client that has given up, which would otherwise fence the
// handles of its retries (H23). Unread commands can hide the end of the input, so it asks the kernel.

// disconnectCheckInterval applies while acquires are in progress and the connection reads no input.
const disconnectCheckInterval = 10 * time.Millisecond

var errDisconnected = node.WrapUnavailable(errors.New("the client closed its connection before the acquire started"))

func (s *socket) isDisconnected() (isHungUp bool) {
	err := s.raw.Control(func(descriptor uintptr) { isHungUp = nonblocking.IsHungUp(descriptor) })
	return isHungUp || err != nil
}

func isAcquire(request *node.Request) bool { return request.Action == clientapi.Acquire }

// waitForCalls waits until the pipeline may have shrunk. It also runs after the end of the input.
func (c *connection) waitForCalls() {
	if c.pipeline.acquireCount > 0 {
		if c.socket.isDisconnected() {
			c.cancelCalls(isAcquire)
		} else {
			defer time.AfterFunc(disconnectCheckInterval, c.inbox.wake.Raise).Stop()
		}
	}
	c.flushOutput()
	c.pipelineShrank.Wait()
}
