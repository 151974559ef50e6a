package owner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

func TestResumeOffersKeptCopyAndThenDropsIt(t *testing.T) {
	c := newTestCluster(t)
	c.startSession(time.Minute)
	c.execute(nodeB, record.Increment(1))
	committed := c.stored[testKey]
	committed.Time = 0 // Only the voters keep it (F1).

	returned := c.nodes[c.rejoin(nodeA)]
	unverified := returned.handles.unverified.byKey[testKey]
	c.runFor(time.Second)

	require.Equal(t, &committed, returned.lastKept)
	require.Nil(t, unverified.kept, "the queues of the sweep may still refer to the handle")
}

func TestHandlesOfFormerIncarnationCountBeforeTheyAreListed(t *testing.T) {
	const handleCount = 20
	c := newTestCluster(t, func(config *Config) { config.MaxKeysPerMessage = 1 })
	c.acquireKeys(handleCount)
	// The listing begins with the latest.
	replaced, heldBytes := c.nodes[nodeB].entries.find(strconv.Itoa(0)).handle, c.nodes[nodeB].memory.ownedBytes

	self := c.rejoin(c.rejoin(nodeB))
	node := c.nodes[self]
	require.Len(t, node.handles.unverified.all, 2)
	require.Equal(t, handleCount, node.process.CountUnverified())
	require.Len(t, node.process.ListUnverified(), handleCount)
	require.Equal(t, heldBytes, node.memory.getReservedBytes())
	_, isRead := replaced.Read()
	require.False(t, isRead)
	require.True(t, node.HasHandle(replaced.Key(), replaced.Token()))

	c.call(self, Request{Key: replaced.Key(), Payload: &Acquire{}})
	require.Equal(t, clientapi.TakenOver, replaced.LossReason())
	c.runFor(time.Second)

	require.Equal(t, handleCount, node.Stats().Handles)
	require.Zero(t, node.handles.unverified.recordBytes)
	require.Empty(t, node.handles.unverified.former)
}
