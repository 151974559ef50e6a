package faulttest

import (
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// retryWindow is for how long a request id is promised to be remembered.
const retryWindow = 30 * time.Second

var lastID atomic.Int64

// newID returns a number that the test binary never uses again.
func newID() int64 { return lastID.Add(1) }

// newValue returns a value that no other write, nor increments of one, produces.
func newValue() int64 { return newID() * 1_000_000 }

// attemptCall sends request once, and records nothing.
func (n *node) attemptCall(request call.Request) call.Reply {
	if current := n.process.Load(); current != nil && current.isRunning() {
		if established := current.connection.Load(); established != nil {
			return (*established).execute(request)
		}
	}
	return call.Reply{Outcome: call.Unavailable, Error: "not connected"}
}

// execute makes one attempt, and records it.
func (n *node) execute(request call.Request) call.Reply {
	o := &operation{Node: n.name, Request: request, CalledAt: time.Now()}
	called := n.process.Load()
	o.Reply, o.ReturnedAt = n.attemptCall(request), time.Now()
	if called != nil && called == n.process.Load() && !called.isDraining.Load() {
		o.process = called
	}
	n.cluster.history.addOperation(o)
	return o.Reply
}

// executeOnce sends a request with an id to n and then to random nodes, until
// two have answered. The answers must be equal, and count as one operation.
func (n *node) executeOnce(request call.Request) call.Reply {
	const maxAttempts = 5
	c := n.cluster
	o := &operation{Node: n.name, Request: request, Reply: call.Reply{Outcome: call.Unavailable}, CalledAt: time.Now()}
	defer c.history.addOperation(o)
	for attempt := 0; attempt < maxAttempts && time.Since(o.CalledAt) < retryWindow/3; attempt++ {
		reply := n.attemptCall(request)
		switch {
		case o.Reply.IsRetryable():
			if o.ReturnedAt = time.Now(); o.Reply.Outcome != call.Unknown || !reply.IsRetryable() {
				o.Reply = reply
			}
		case !reply.IsRetryable():
			if reply != o.Reply {
				c.t.Errorf("a repeat on %s returned %+v, after: %s", n, reply, o)
			}
			return reply
		}
		// An Update is HINCRBY in the Redis protocol, which is another command.
		if next := pickOne(c.nodes); request.Action != call.Update || next.isEmbedded == n.isEmbedded {
			n = next
		}
	}
	return o.Reply
}

// executeUntilAnswered repeats request, as a new operation each time, while it fails retryably.
func (n *node) executeUntilAnswered(request call.Request) call.Reply {
	reply := n.execute(request)
	for deadline := time.Now().Add(waitTimeout); reply.IsRetryable() && time.Now().Before(deadline) && !n.cluster.t.Failed(); {
		time.Sleep(pollInterval)
		reply = n.execute(request)
	}
	return reply
}

// session is a handle, as a client knows it.
type session struct {
	node  *node
	key   string
	token uint64
}

func (s session) newRequest(action call.Action) call.Request {
	return call.Request{Action: action, Key: s.key, Token: s.token}
}

func (s session) execute(action call.Action) call.Reply { return s.node.execute(s.newRequest(action)) }

func (s session) executeUntilAnswered(action call.Action) call.Reply {
	return s.node.executeUntilAnswered(s.newRequest(action))
}

// tryOpenSession acquires key and increments it through the handle. It starts
// again if a delayed acquire ends the handle in between.
func (n *node) tryOpenSession(key string) (opened session, reply call.Reply) {
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); {
		if reply = n.executeUntilAnswered(call.Request{Action: call.Acquire, Key: key}); reply.Outcome != call.Succeeded {
			break
		}
		opened = session{n, key, reply.Token}
		if reply = opened.executeUntilAnswered(call.Increment); reply.Outcome != call.Fenced {
			break
		}
	}
	return opened, reply
}

func (n *node) openSession(key string) session {
	opened, reply := n.tryOpenSession(key)
	require.Equal(n.cluster.t, call.Succeeded, reply.Outcome, "acquire and write %q on %s: %s", key, n, reply.Error)
	return opened
}
