package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// gracePeriod is the default for which a token outlasts its handle.
const gracePeriod = 45 * time.Second

// findFencingWithoutCause returns a call that was fenced although its token was the
// latest, was not released and was younger than gracePeriod. A call through the
// handle counts only on the process that acquired it.
func findFencingWithoutCause(operations []*operation) *operation {
	acquires := map[uint64]*operation{}
	for _, o := range operations {
		if o.Reply.Token != 0 {
			acquires[o.Reply.Token] = o
		}
	}
	for _, o := range operations {
		acquire := acquires[max(o.Request.Token, o.Request.IfToken)]
		if acquire == nil || o.Reply.Outcome != call.Fenced || o.Request.Generation != 0 || o.ReturnedAt.Sub(acquire.CalledAt) >= gracePeriod {
			continue
		}
		hasToken := o.Request.IfToken != 0 || o.process != nil && o.process == acquire.process
		if hasToken && !slices.ContainsFunc(operations, func(other *operation) bool {
			return other.CalledAt.Before(o.ReturnedAt) && other.mayEnd(acquire.Reply.Token)
		}) {
			return o
		}
	}
	return nil
}

func (o *operation) mayEnd(token uint64) bool {
	if o.Request.Action.IsAcquire() {
		return o.isIndeterminate() || o.Reply.Token > token
	}
	return o.Request.Action == call.Release && o.Request.Token == token
}

func TestCheckerRejectsFencingWithoutCause(t *testing.T) {
	holder, now := new(process), time.Now()
	acquire := &operation{Request: call.Request{Action: call.Acquire}, Reply: call.Reply{Token: 1}, CalledAt: now, process: holder}
	takeover := &operation{Request: call.Request{Action: call.Acquire}, Reply: call.Reply{Token: 2}, CalledAt: now}
	fenced := &operation{Request: call.Request{Token: 1}, Reply: call.Reply{Outcome: call.Fenced}, ReturnedAt: now.Add(time.Second), process: holder}
	refused := &operation{Request: call.Request{Action: call.Acquire}, Reply: call.Reply{Outcome: call.Unavailable}, CalledAt: now}

	require.Same(t, fenced, findFencingWithoutCause([]*operation{acquire, refused, fenced}))
	require.Nil(t, findFencingWithoutCause([]*operation{acquire, takeover, fenced}))
}

// listOneNodeOfEachKind returns an embedded node, and one that serves the Redis protocol.
func (c *cluster) listOneNodeOfEachKind() (nodes []*node) {
	for _, isEmbedded := range []bool{true, false} {
		nodes = append(nodes, pickOne(slices.DeleteFunc(c.listRunning(), func(n *node) bool { return n.isEmbedded != isEmbedded })))
	}
	return nodes
}

func TestHandlesOutlastAbsenceOfTheirNode(t *testing.T) {
	t.Parallel()
	isolate := func(n *node) { n.cluster.network.isolateNodes(linkDropping, n) }
	for _, absence := range []struct {
		fault
		duration time.Duration
	}{
		{fault{"pause", (*node).pause}, 700 * time.Millisecond},
		{fault{"pause", (*node).pause}, 5 * time.Second},
		{fault{"pause", (*node).pause}, 30 * time.Second},
		{fault{"isolate", isolate}, 20 * time.Second},
	} {
		t.Run(absence.name+"/"+absence.duration.String(), func(t *testing.T) {
			runScenario(t, clusterOptions{}, func(c *cluster) {
				for _, absent := range c.listOneNodeOfEachKind() {
					c.checkHandlesAfterAbsence(absent, absence.fault, absence.duration)
				}
			})
		})
	}
}

func (c *cluster) checkHandlesAfterAbsence(absent *node, f fault, duration time.Duration) {
	const keptCount, replacedCount = 40, 8
	var sessions, successors []session
	for range replacedCount + keptCount {
		sessions = append(sessions, absent.openSession(newKey("session")))
	}
	replaced, kept := sessions[:replacedCount], sessions[replacedCount:]
	end := time.Now().Add(duration)
	f.inject(absent)
	for index, s := range replaced {
		successors = append(successors, c.pickNode(absent).openSession(s.key))
		c.pickNode(absent).executeUntilAnswered(call.Request{Action: call.Increment, Key: kept[index].key})
	}
	time.Sleep(time.Until(end))
	absent.resume()
	c.network.healLinks()

	for _, s := range slices.Concat(kept, successors) {
		require.Equal(c.t, call.Succeeded, s.executeUntilAnswered(call.Increment).Outcome, "%s on %s", s.key, s.node)
	}
	for _, s := range replaced {
		require.Equal(c.t, call.Fenced, s.executeUntilAnswered(call.Increment).Outcome, "%s on %s", s.key, s.node)
	}
	c.repairAll()
}

func TestSessionsContinueElsewhereAfterCrashOrDrain(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		for _, stop := range []func(*node){(*node).kill, (*node).beginDrain} {
			stopped := c.pickNode()
			stayed, moved := stopped.openSession(newKey("stayed")), stopped.openSession(newKey("moved"))
			stop(stopped)
			stopped.waitForExit()
			reconnected := c.pickNode(stopped).openSession(moved.key)

			for s, expected := range map[session]call.Outcome{stayed: call.Succeeded, moved: call.Fenced} {
				reply := c.pickNode(stopped).executeUntilAnswered(call.Request{Action: call.Acquire, Key: s.key, IfToken: s.token})
				// An attempt with an unknown outcome may itself have replaced the token.
				if c.history.findOperation(s.key, func(o *operation) bool { return o.Reply.Outcome == call.Unknown }) == nil {
					require.Equal(t, expected, reply.Outcome, s.key)
				}
			}
			require.Equal(t, call.Succeeded, reconnected.executeUntilAnswered(call.Increment).Outcome)
			c.repairAll()
		}
	})
}
