package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
)

func TestResumeOffersKeptCopyAndThenDropsIt(t *testing.T) {
	c := newTestCluster(t)
	c.startSession(time.Minute)
	c.execute(nodeB, record.Increment(1))
	committed := c.stored[testKey]

	returned := c.nodes[c.rejoin(nodeA)]
	unverified := returned.handles.unverified.byKey[testKey]
	c.runFor(time.Second)

	require.Equal(t, &committed, returned.lastKept)
	require.Nil(t, unverified.kept, "the queues of the sweep may still refer to the handle")
}
