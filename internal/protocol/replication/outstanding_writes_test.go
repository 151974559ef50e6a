package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// L4: an acknowledgement without a sync must not count for a write that makes a synced entry obsolete.
func TestRequireSyncDiscardsUnsyncedAcknowledgements(t *testing.T) {
	c, owner := newMemoryCluster(t)
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(func(p packet) bool { return p.kind == KindWriteRequest })
	earlierReplies := c.takePackets()
	earlierReplies[0].deliver()
	owner.client.RequireSync("key")
	for _, duplicate := range earlierReplies {
		duplicate.deliver()
	}
	for range 2 * DefaultConfig().RetransmitTimeout / tickInterval {
		c.tick()
	}
	c.deliver(allPackets)
	c.getNode("b").sync()
	c.getNode("c").sync()
	c.deliver(allPackets)
	require.NotZero(t, c.getNode("a").store.CountUnsynced())
	require.Empty(t, owner.committed)
	c.runFor(time.Second, allPackets)
	require.Len(t, owner.committed, 1)
}
