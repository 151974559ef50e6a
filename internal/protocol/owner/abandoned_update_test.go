package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func makeUpdateCommit(id string, guard record.Operation, value string) Request {
	request := makeRequestWithID(id, guard)
	request.GetStep().Operations, request.AsExecute().KeepsOwner = append(request.GetOperations(), record.Replace(record.Record("").WithValue(value))), true
	return request
}

func (c *testCluster) readRevisionGuard() record.Operation {
	result := c.execute(nodeA, record.Read())
	return record.RequireRevision(result.Record().Revision())
}

func (c *testCluster) hasCommittedUpdate(node clustermap.Incarnation, id string, guard record.Operation, value string) bool {
	return !record.HasFailedGuard(c.requireSuccess(c.call(node, makeUpdateCommit(id, guard, value))).GetResults())
}

func TestFailedRepeatOfUpdateStopsDelayedFirstAttempt(t *testing.T) {
	for _, initial := range []string{"", "initial"} {
		for _, repeater := range []clustermap.Incarnation{nodeA, nodeC} {
			c := newTestCluster(t)
			if c.acquire(nodeA); initial != "" {
				c.execute(nodeA, record.Set(initial, 0))
			}
			first := c.submit(nodeB, makeUpdateCommit("id", c.readRevisionGuard(), "first"))
			delayed := c.intercept(lookup.KindRequest)
			c.nodes[nodeB].Cancel(&first.Request)
			require.ErrorIs(t, first.Err, clientapi.ErrOutcomeUnknown)

			require.False(t, c.hasCommittedUpdate(repeater, "id", record.RejectAnyRevision(), ""))
			c.acquire(homeNode)
			c.deliver(delayed)
			c.runUntilIdle()

			require.Equal(t, initial, c.execute(nodeA, record.Get()).Value)
		}
	}
}

func TestFailedUpdateCostsOnlyItsOwnIDOneConflict(t *testing.T) {
	for _, exists := range []bool{false, true} {
		c := newTestCluster(t)
		if exists {
			c.execute(nodeA, record.Set("initial", 0))
		}
		guard := c.readRevisionGuard()
		require.False(t, c.hasCommittedUpdate(nodeA, "id", record.RejectAnyRevision(), ""))
		require.Equal(t, guard, c.readRevisionGuard())

		require.False(t, c.hasCommittedUpdate(nodeA, "id", guard, "retried"))
		require.True(t, c.hasCommittedUpdate(nodeA, "id", c.readRevisionGuard(), "retried"))
		require.Equal(t, "retried", c.execute(nodeA, record.Get()).Value)

		guard = c.readRevisionGuard()
		require.False(t, c.hasCommittedUpdate(nodeA, "failed", record.RejectAnyRevision(), ""))
		require.True(t, c.hasCommittedUpdate(nodeA, "other", guard, "other"))
	}
}

func TestFailedUpdatesStayWithinRequestLog(t *testing.T) {
	const maxLogBytes = 500
	c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = maxLogBytes })
	var err error
	for id := "id"; err == nil; id += "+" {
		require.Less(t, len(id), 100)
		err = c.call(nodeA, makeUpdateCommit(id, record.RejectAnyRevision(), "")).Err
	}

	require.ErrorIs(t, err, clientapi.ErrUnavailable)
	require.LessOrEqual(t, len(c.stored[testKey].Log.Data), maxLogBytes)
}
