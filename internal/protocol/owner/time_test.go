package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
)

func TestJobWaitsForClusterTime(t *testing.T) {
	c := newTestCluster(t)
	handle, clusterTime := c.acquire(nodeA), c.now.Cluster
	c.now.Cluster = 0
	write := c.submit(nodeA, makeFencedRequest(handle, record.Set("value", time.Minute.Milliseconds())))
	c.runUntilIdle()
	require.False(t, write.isDone)

	c.now.Cluster = clusterTime
	c.runFor(time.Second)

	c.requireSuccess(write)
	require.True(t, c.execute(nodeB, record.Get()).Found)
}
