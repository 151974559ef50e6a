package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// startStalledWithdrawal leaves a record without an owner, whose provisional token has replaced
// that of replaced. The token's process is present as stalled, but withdraws nothing.
func startStalledWithdrawal(t *testing.T) (c *testCluster, replaced *Handle, stalled clustermap.Incarnation) {
	c = newTestCluster(t, func(config *Config) { config.MaxHints = 0 })
	replaced = c.acquire(nodeA)
	c.failAcquire(nodeB, makeAcquire(0))
	return c, replaced, c.rejoin(nodeB)
}

func TestCancelledAttemptsDoNotShortenWaitOfLaterAcquire(t *testing.T) {
	c, replaced, stalled := startStalledWithdrawal(t)
	first, later := c.submit(nodeC, makeConditionalAcquire(replaced)), c.submit(nodeC, makeConditionalAcquire(replaced))
	for !first.isDone {
		c.runFor(10 * time.Millisecond)
	}
	require.ErrorIs(t, first.Err, clientapi.ErrUnavailable)
	c.runFor(500 * time.Millisecond)
	require.NoError(t, later.Err)

	c.nodes[stalled].config.MaxHints = 1
	c.rejoin(stalled)
	c.runFor(time.Second)

	c.requireSuccess(later)
}

// The third node's request arrives at each step of the load that precedes the cancellation.
func TestCancelledAttemptDelaysNoOtherNode(t *testing.T) {
	for name, request := range map[string]Request{"transfer": makeAcquire(0), "forward": makeRequest(record.Get())} {
		t.Run(name, func(t *testing.T) {
			for stepCount, hasMoreSteps := 0, true; hasMoreSteps; stepCount++ {
				c, replaced, _ := startStalledWithdrawal(t)
				c.submit(nodeC, makeConditionalAcquire(replaced))
				later := c.submit(nodeC, makeAcquire(0))
				for range stepCount {
					hasMoreSteps = c.step(0)
				}

				c.requireSuccess(c.call(homeNode, request))

				require.True(t, hasMoreSteps || later.AttemptCount == 1 && !later.isDone, "an attempt was cancelled")
			}
		})
	}
}
