package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func (c *testCluster) submitIncrementWithoutTimeout() *testRequest {
	return c.submit(nodeB, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Increment(1)}}}, Timeout: clientapi.MaxDuration})
}

// requireNoSecondRun makes the origin of increment retry it on a record that was deleted.
func (c *testCluster) requireNoSecondRun(increment *testRequest) {
	c.expel(nodeA)
	c.runUntilIdle()
	require.ErrorIs(c.t, increment.Err, clientapi.ErrOutcomeUnknown)
	require.False(c.t, c.execute(nodeC, record.Get()).Found)
}

func TestRaceReconfigurationCommitsDuringFirstWrite(t *testing.T) {
	c := newTestCluster(t)
	increment := c.submitIncrementWithoutTimeout()
	c.intercept(lookup.KindRequest)
	c.now = c.now.Add(DefaultConfig().BatchWindow / 2)

	c.commitReconfiguration()
	c.changeMap(c.makeHomeChange(nodeC))
	c.runUntilIdle()

	require.Equal(t, int64(1), c.requireSuccess(increment).GetResults()[0].Number)
}

func TestRaceBatchOfFastClockFollowsPurge(t *testing.T) {
	const clockError = time.Hour
	for _, deletionDelay := range []time.Duration{0, DefaultConfig().BatchWindow} {
		c := newTestCluster(t)
		handle := c.acquire(nodeA)
		c.now.Cluster += clockError
		increment := c.submitIncrementWithoutTimeout()
		c.now.Cluster -= clockError
		c.intercept(lookup.KindAnswer)
		c.now = c.now.Add(deletionDelay)
		c.requireSuccess(c.call(nodeA, makeFencedRequest(handle, record.Delete())))

		c.now = c.now.Add(max(0, time.Duration(c.stored[testKey].Deadline)*time.Millisecond-c.now.Cluster))
		c.purge()

		c.requireNoSecondRun(increment)
	}
}

func TestUnsynchronizedOriginForwardsNothing(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeA)
	synchronized := c.now
	c.now.Cluster = 0
	increment := c.submitIncrementWithoutTimeout()
	require.Empty(t, c.packets)

	c.now = synchronized
	c.runFor(time.Second)
	c.requireSuccess(increment)
}
