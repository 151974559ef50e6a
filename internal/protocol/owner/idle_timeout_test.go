package owner

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

const testIdleTimeout = time.Hour

// contentRemovals lists the ways in which a hash with the one field "a" loses its contents.
var contentRemovals = map[string][]record.Operation{
	"deletion":    {record.Delete()},
	"last field":  {record.DeleteFields("a")},
	"expiry":      {record.SetExpiry(1)},
	"replacement": {record.Replace("")},
}

// idleCluster has a session with an idle timeout, whose handle resumes only when it is used.
type idleCluster struct {
	*testCluster
	holder clustermap.Incarnation
	handle *Handle
}

func newIdleCluster(t *testing.T) *idleCluster {
	c := &idleCluster{testCluster: newTestCluster(t, func(config *Config) { config.MaxSweepResumes = 0 }), holder: nodeA}
	c.handle = c.requireSuccess(c.call(nodeA, makeAcquire(0, record.SetField("a", "old"), record.SetIdleTimeout(testIdleTimeout.Milliseconds())))).GetHandle()
	return c
}

func (c *idleCluster) executeByKey(operations ...record.Operation) {
	c.requireSuccess(c.call(nodeC, Request{Payload: &Execute{Step: Step{Operations: operations}}}))
	c.runFor(10 * time.Millisecond)
}

func (c *idleCluster) rejoinHolder() { c.holder = c.rejoin(c.holder) }

func (c *idleCluster) detachHandle() {
	c.nodes[c.holder].Detach(testKey, c.handle.Token())
	c.runUntilIdle()
}

func (c *idleCluster) releaseHandle() { c.requireSuccess(c.call(c.holder, makeRelease(c.handle))) }

func (c *idleCluster) resumeHandle() {
	c.requireSuccess(c.call(c.holder, makeFencedRequest(c.handle, record.CountFields())))
}

func (c *idleCluster) acquireAgain(request Request) {
	c.holder, c.handle = nodeB, c.requireSuccess(c.call(nodeB, request)).GetHandle()
}

func (c *idleCluster) getIdleTimeout() time.Duration {
	return time.Duration(c.execute(nodeC, record.GetIdleTimeout()).Number) * time.Millisecond
}

func TestIdleTimeoutOutlastsContentsOnlyForItsSession(t *testing.T) {
	noStep := func(*idleCluster) {}
	continueSession := func(c *idleCluster) { c.acquireAgain(makeConditionalAcquire(c.handle)) }
	beginSession := func(c *idleCluster) { c.acquireAgain(makeAcquire(0)) }
	for name, test := range map[string]struct {
		// The contents are removed after the first step, and written again after the second.
		first, second, last func(*idleCluster)
		expected            time.Duration
	}{
		"under the handle":        {noStep, noStep, (*idleCluster).releaseHandle, testIdleTimeout},
		"before a resume":         {(*idleCluster).rejoinHolder, noStep, (*idleCluster).resumeHandle, testIdleTimeout},
		"around a resume":         {(*idleCluster).rejoinHolder, (*idleCluster).resumeHandle, noStep, testIdleTimeout},
		"around an expulsion":     {noStep, (*idleCluster).rejoinHolder, (*idleCluster).resumeHandle, testIdleTimeout},
		"before a continuation":   {(*idleCluster).detachHandle, noStep, continueSession, testIdleTimeout},
		"after a release":         {(*idleCluster).releaseHandle, noStep, noStep, 0},
		"around a release":        {noStep, (*idleCluster).releaseHandle, noStep, 0},
		"after a detach":          {(*idleCluster).detachHandle, noStep, noStep, 0},
		"around a detach":         {noStep, (*idleCluster).detachHandle, noStep, 0},
		"after a crash":           {func(c *idleCluster) { c.expel(nodeA) }, noStep, func(c *idleCluster) { c.runFor(2 * gracePeriod) }, 0},
		"around a new session":    {noStep, beginSession, noStep, 0},
		"before a new session":    {(*idleCluster).detachHandle, noStep, beginSession, 0},
		"before a late release":   {(*idleCluster).detachHandle, noStep, (*idleCluster).releaseHandle, 0},
		"before a failed acquire": {(*idleCluster).detachHandle, noStep, (*idleCluster).failContinuation, testIdleTimeout},
		"before a failed change":  {(*idleCluster).detachHandle, noStep, (*idleCluster).failChangeOfContinuation, 0},
	} {
		for removalName, removal := range contentRemovals {
			t.Run(removalName+" "+name, func(t *testing.T) {
				c := newIdleCluster(t)
				test.first(c)
				c.executeByKey(removal...)
				require.False(t, c.execute(nodeC, record.GetType()).Found)
				test.second(c)
				c.executeByKey(record.SetField("a", "new"))
				test.last(c)

				require.Equal(t, test.expected, c.getIdleTimeout())
			})
		}
	}
}

func (c *idleCluster) failContinuation() {
	c.failAcquire(nodeB, makeConditionalAcquire(c.handle))
	c.nodes[nodeB].unblockQuorum()
}

func (c *idleCluster) failChangeOfContinuation() {
	request := makeConditionalAcquire(c.handle)
	request.GetStep().Operations = []record.Operation{record.IncrementField("a", 1)}
	require.Nil(c.t, c.call(nodeB, request).GetHandle())
}

func TestSuspendedIdleTimeoutCanBeRemovedOrReplaced(t *testing.T) {
	var draft record.Draft
	drafted, _ := draft.Apply(record.Record("").WithValue("new"), record.Persist(), record.DefaultMaxBytes)
	drafted, _ = draft.Apply(drafted, record.Delete(), record.DefaultMaxBytes)
	drafted, _ = draft.Apply(drafted, record.SetField("a", "new"), record.DefaultMaxBytes)
	for name, test := range map[string]struct {
		operation record.Operation
		expected  time.Duration
	}{
		"Persist":   {record.Persist(), 0},
		"timeout 0": {record.SetIdleTimeout(0), 0},
		"draft":     {draft.BuildCommit(drafted, ""), 0},
		"timeout":   {record.SetIdleTimeout(time.Minute.Milliseconds()), time.Minute},
	} {
		c := newIdleCluster(t)
		c.rejoinHolder()
		c.executeByKey(record.Delete(), record.SetField("a", "new"))

		require.True(t, c.execute(nodeC, test.operation).Applied, name)

		c.resumeHandle()
		require.Equal(t, test.expected, c.getIdleTimeout(), name)
	}
}

// An operation that only a handle makes succeed, a new timeout on a record without contents, is left out.
func TestStepHasSameEffectOnIdleTimeoutWithAndWithoutHandle(t *testing.T) {
	restored := record.Record("").WithValue("restored")
	choices := []record.Operation{
		record.Delete(), record.SetField("a", "new"), record.Set("new", 0), record.Enqueue("entry"), record.DeleteFields("a"), record.Persist(),
		record.SetIdleTimeout(0), record.SetIdleTimeout(2 * testIdleTimeout.Milliseconds()), record.Restore(restored), record.SetExpiry(-1),
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		held, detached := newIdleCluster(t), newIdleCluster(t)
		if random.IntN(2) == 0 {
			held.executeByKey(record.Delete())
			detached.executeByKey(record.Delete())
		}
		detached.detachHandle()
		var steps [2][]record.Operation
		for index := range steps {
			for range 1 + random.IntN(3) {
				choice := choices[random.IntN(len(choices))]
				if choice.Kind == record.KindSetIdleTimeout && choice.Number != 0 {
					steps[index] = append(steps[index], record.SetField("b", "new"))
				}
				steps[index] = append(steps[index], choice)
			}
			held.executeByKey(steps[index]...)
			detached.executeByKey(steps[index]...)
		}
		detached.acquireAgain(makeConditionalAcquire(detached.handle))

		require.Equal(t, held.getIdleTimeout(), detached.getIdleTimeout(), "steps are %+v", steps)
	}
}

func TestRepeatedAcquireKeepsIdleTimeoutOfFirstRun(t *testing.T) {
	for name, interrupt := range map[string]func(*idleCluster){
		"no step":      func(*idleCluster) {},
		"detach":       (*idleCluster).detachHandle,
		"write by key": func(c *idleCluster) { c.detachHandle(); c.executeByKey(record.SetField("a", "new")) },
	} {
		c := newIdleCluster(t)
		request := makeAcquire(0, record.Delete(), record.SetIdleTimeout(time.Minute.Milliseconds()))
		request.GetStep().RequestID = "id"
		c.acquireAgain(request)
		interrupt(c)
		c.acquireAgain(request)

		require.Equal(t, time.Minute, c.getIdleTimeout(), name)
	}
}
