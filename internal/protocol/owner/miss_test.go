package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
)

func TestOnlyRepeatedMissWritesTombstone(t *testing.T) {
	c := newTestCluster(t)
	require.False(t, c.execute(nodeA, record.Get()).Found)
	c.runUntilIdle()
	require.Empty(t, c.stored)
	require.Zero(t, c.locate().Owner)

	require.False(t, c.execute(nodeA, record.Get()).Found)

	_, isLocal := c.nodes[nodeA].ReadLocal(testKey)
	require.True(t, isLocal)
}

func TestMissWithoutLeaseNeedsWriteQuorum(t *testing.T) {
	c := newTestCluster(t)
	c.requireSuccess(c.call(nodeA, Request{Key: "confirmed", Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}}, ConfirmRead: true}))
	c.nodes[nodeA].hasLease = false
	c.execute(nodeA, record.Get())

	require.Len(t, c.stored, 2)
}
