package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// The model of the history assumes right clocks, so these scenarios have no load and record nothing.

// startEmbeddedCluster returns three nodes whose wall clocks can be set.
func startEmbeddedCluster(t *testing.T) *cluster {
	c := createCluster(t, clusterOptions{nodeCount: 3})
	for _, n := range c.nodes {
		n.isEmbedded = true
	}
	c.repairAll()
	return c
}

func (c *cluster) setWallClockOffsets(offset time.Duration, nodes ...*node) {
	c.logEvent("set the clocks of %v to the offset %v", nodes, offset)
	for _, n := range nodes {
		current := n.process.Load()
		c.waitUntil(n.name+" is connected", func() bool { return current.connection.Load() != nil })
		require.NoError(c.t, (*current.connection.Load()).(rpcConnection).Call("Service.SetWallClockOffset", offset, new(struct{})))
	}
}

// stepClusterTime sets all wall clocks and cluster time to offset from the machine's clock.
func (c *cluster) stepClusterTime(offset time.Duration) {
	c.setWallClockOffsets(offset, c.nodes...)
	c.waitUntil("cluster time has stepped", func() bool {
		n := c.pickNode()
		if clusterTime := n.getStatus().Clocks.ClusterTime; (time.Until(clusterTime) - offset).Abs() < retryWindow/6 {
			return true
		}
		step, err := n.process.Load().admin.StepTime(c.t.Context(), true)
		c.logEvent("step-time: %+v, error: %v", step, err)
		return false
	})
	c.waitUntilHealthy()
}

// O22: the record forgets the id, and then all clocks return to the time of that id.
func TestTimedIDAppliesOnceDespiteWrongClocks(t *testing.T) {
	c := startEmbeddedCluster(t)
	key := newKey("timed")
	newIncrement := func() call.Request {
		return call.Request{Action: call.Increment, Key: key, RequestID: newRequestID()}
	}
	applyIncrement := func(request call.Request) {
		c.waitUntil(request.RequestID+" succeeds", func() bool { return c.pickNode().attemptCall(request).Outcome == call.Succeeded })
	}
	first, createdAt := newIncrement(), time.Now()
	applyIncrement(first)
	time.Sleep(faultFreePeriod)
	applyIncrement(newIncrement())
	c.stepClusterTime(time.Until(createdAt))

	for _, n := range c.nodes {
		if reply := n.attemptCall(first); !reply.IsRetryable() {
			require.Equal(t, call.Reply{Outcome: call.Succeeded, Value: 1}, reply, "the repeat on %s", n)
		}
		require.EqualValues(t, 2, n.attemptUntilAnswered(call.Get, key).Value)
	}
}

// T7
func TestWrongClocksMoveDeadlineOnlyBySlew(t *testing.T) {
	// estimateError is less than the guarantees assume, and far less than any offset.
	const timeToLive, estimateError = 10 * time.Second, 3 * time.Second
	t.Parallel()
	for name, offsets := range map[string][]time.Duration{
		"one ahead": {time.Hour}, "one behind": {-time.Hour}, "two ahead": {time.Hour, time.Hour}, "two behind": {-time.Hour, -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			c := startEmbeddedCluster(t)
			key, tolerance := newKey("expiring"), estimateError
			if 2*len(offsets) > len(c.nodes) {
				tolerance += timeToLive / 20
			}
			require.Equal(t, call.Succeeded, c.nodes[0].attemptUntilAnswered(call.Increment, key).Outcome)
			require.Equal(t, call.Succeeded, c.nodes[0].attemptUntilAnswered(call.Acquire, key).Outcome)
			calledAt := time.Now()
			c.waitUntil("the record has a deadline", func() bool {
				return c.nodes[0].attemptCall(call.Request{Action: call.Expire, Key: key, TimeToLive: timeToLive}).Outcome == call.Succeeded
			})
			returnedAt := time.Now()
			for index, offset := range offsets {
				c.setWallClockOffsets(offset, c.nodes[index])
			}
			c.waitUntil("the record expires", func() bool {
				age := time.Since(returnedAt)
				exists := c.pickNode().attemptUntilAnswered(call.Get, key).Value != 0
				require.False(t, exists && age > timeToLive+tolerance, "the record exists after %v", age)
				return !exists
			})
			c.logEvent("the record expired after %v", time.Since(calledAt))
			require.Greater(t, time.Since(calledAt), timeToLive-tolerance)
		})
	}
}
