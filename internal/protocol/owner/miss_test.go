package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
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

// startUnconfirmedMiss returns a read of testKey at nodeA whose load has found nothing, and whose confirmation is in flight.
func startUnconfirmedMiss(c *testCluster, confirmRead bool) *testRequest {
	node := c.nodes[nodeA]
	node.hasLease, node.isQuorumBlocked = confirmRead, true
	read := c.submit(nodeA, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}}, ConfirmRead: confirmRead})
	c.runUntilIdle()
	node.quorumCalls = nil
	node.OnLoaded(testKey, node.entries.find(testKey).sequence, versioned.Copy{}, false)
	return read
}

func TestMissWithoutTrustedLeaseNeedsConfirmation(t *testing.T) {
	for _, confirmRead := range []bool{false, true} {
		c := newTestCluster(t)
		read := startUnconfirmedMiss(c, confirmRead)
		require.False(t, read.isDone)

		c.nodes[nodeA].isQuorumBlocked = false
		c.runUntilIdle()

		c.requireSuccess(read)
		require.Empty(t, c.stored)
	}
}

func TestRaceReadFollowsConfirmationOfMiss(t *testing.T) {
	c := newTestCluster(t)
	first := startUnconfirmedMiss(c, true)
	second := c.submit(nodeA, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}}, ConfirmRead: true})

	c.nodes[nodeA].isQuorumBlocked = false
	c.runUntilIdle()

	c.requireSuccess(first)
	c.requireSuccess(second)
	require.Len(t, c.stored, 1, "only the write-back follows the second read")
}
