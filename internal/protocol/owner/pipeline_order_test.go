package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

func TestBatchOfEarlierIncarnationPrecedesLaterWrite(t *testing.T) {
	c := newTestCluster(t)
	c.acquire(nodeB)
	c.submit(nodeA, makeRequest(record.Set("first", 0)))
	delayed := c.intercept(lookup.KindForwardedBatch)
	rejoined := c.rejoin(nodeA)
	c.changeMap(c.makeHomeChange(nodeC))
	c.runFor(time.Second)
	c.requireSuccess(c.callWithTicks(rejoined, makeRequest(record.Set("second", 0))))

	c.deliver(delayed)
	c.runUntilIdle()

	require.Equal(t, "second", c.execute(nodeB, record.Get()).Value)
}
