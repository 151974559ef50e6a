package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

// newAbsenceCluster returns a cluster in which the record has no owner, and remaining of its grace period is left.
func newAbsenceCluster(t *testing.T, remaining time.Duration) *eventCluster {
	c := newEventCluster(t)
	c.expel(nodeA)
	c.runFor(gracePeriod - remaining)
	return c
}

func TestSlowLoadRestartsGracePeriod(t *testing.T) {
	for name, startLoad := range map[string]func(*eventCluster){
		"hint": func(c *eventCluster) { c.hint(nodeC) },
		"read": func(c *eventCluster) { c.submit(nodeC, makeRequest(record.Get())) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newAbsenceCluster(t, 3*time.Second)
			c.nodes[nodeC].isQuorumBlocked = true
			startLoad(c)
			c.runFor(6 * time.Second)
			c.nodes[nodeC].unblockQuorum()

			c.requireLossAfter(gracePeriod)
		})
	}
}

func TestContinuationIsJudgedByItsSubmission(t *testing.T) {
	for submittedAfter, expected := range map[time.Duration]error{0: nil, 2 * time.Second: clientapi.ErrFenced} {
		c := newAbsenceCluster(t, time.Second)
		c.runFor(submittedAfter)
		c.nodes[nodeC].isQuorumBlocked = true
		continued := c.submit(nodeC, makeConditionalAcquire(c.handle))
		c.runFor(2 * time.Second)
		c.nodes[nodeC].unblockQuorum()

		require.True(t, continued.isDone)
		require.ErrorIs(t, continued.Err, expected)
	}
}

func TestFailedContinuationRestartsOnlyItsOwnGracePeriod(t *testing.T) {
	for _, isStale := range []bool{false, true} {
		c := newAbsenceCluster(t, time.Second)
		request := makeConditionalAcquire(c.handle)
		if request.Timeout = 2 * time.Second; isStale {
			request.AsAcquire().Condition.Token--
		}
		c.nodes[nodeC].isQuorumBlocked = true
		failed := c.submit(nodeC, request)
		c.runFor(3 * time.Second)
		require.ErrorIs(t, failed.Err, clientapi.ErrUnavailable)
		c.nodes[nodeC].unblockQuorum()

		require.Equal(t, isStale, len(c.takeDelivered()) > 0)
		require.Equal(t, isStale, c.call(nodeB, makeConditionalAcquire(c.handle)).Err != nil)
	}
}

func TestOverdueHintShowsOutageOnlyAfterStall(t *testing.T) {
	for _, hasStall := range []bool{false, true} {
		c := newAbsenceCluster(t, 0)
		c.nodes[nodeC].isQuorumBlocked = hasStall
		c.nodes[nodeC].ExpireRecord("other")
		c.runFor(2 * DefaultConfig().MaxHintDelay)
		c.nodes[nodeC].unblockQuorum()

		c.hint(nodeC)

		require.Equal(t, hasStall, len(c.takeDelivered()) == 0)
	}
}
