package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

func TestTraceDividesAcquireIntoStages(t *testing.T) {
	c := newTestCluster(t)
	trace := new(clientapi.Trace)
	trace.BeginCall(c.now.Monotonic)
	c.tick(time.Millisecond)
	c.congested = homeNode
	acquire := c.submit(nodeA, Request{Payload: &Acquire{Trace: trace}})
	c.congested = 0
	c.tick(2 * time.Millisecond)
	for !acquire.isDone {
		c.tick(10 * time.Millisecond)
		c.step(0)
	}

	const step = 10 * time.Millisecond
	require.Equal(t, [clientapi.StageCount]time.Duration{time.Millisecond, 2 * time.Millisecond, 2 * step, step, step}, trace.Durations)
	require.Equal(t, c.nodes[nodeA].getName(homeNode), trace.Home)
}
