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
	c.now += 2 * DefaultConfig().RetransmitTimeout
	owner.client.Tick()
	c.deliver(allPackets)
	c.getNode("b").sync()
	c.getNode("c").sync()
	c.deliver(allPackets)
	require.NotZero(t, c.getNode("a").store.CountUnsynced())
	require.Empty(t, owner.committed)
	c.runFor(time.Second, allPackets)
	require.Len(t, owner.committed, 1)
}
