package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
)

const backlogLength = 200

func startAcquireBacklog(t *testing.T, request Request) (*testCluster, []*testRequest) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 1 })
	return c, c.submitAcquires(backlogLength, request)
}

func (c *testCluster) runUntilDone(request *testRequest) {
	for !request.isDone {
		require.True(c.t, c.step(0))
	}
}

func TestAcquireBacklogHasNoOriginsAndKeepsItsOrder(t *testing.T) {
	c, acquires := startAcquireBacklog(t, Request{Payload: &Acquire{}, Unordered: true})
	require.Less(t, len(c.nodes[nodeA].origins.byKey), backlogLength/4)

	for index, acquire := range acquires {
		require.False(t, acquire.isDone, "acquire %d overtook an earlier one", index)
		c.runUntilDone(acquire)
		c.requireSuccess(acquire)
	}
}

func TestOrderedAcquireIsNotOvertaken(t *testing.T) {
	c, _ := startAcquireBacklog(t, Request{Payload: &Acquire{}, Unordered: true})
	c.submit(nodeA, Request{Payload: &Acquire{Step: Step{Operations: []record.Operation{record.Increment(1)}}}})

	require.EqualValues(t, 2, c.execute(nodeA, record.Increment(1)).Number)
}
