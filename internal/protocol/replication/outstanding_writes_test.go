package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// R3: an acknowledgement without a sync must not count towards a quorum of synced copies.
func TestRequireSyncDiscardsUnsyncedAcknowledgements(t *testing.T) {
	c, owner := newMemoryCluster(t, "abc")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(matchNodes("oa"))
	c.takePackets()
	owner.client.RequireSync("key")
	c.now += 2 * DefaultConfig().RetransmitTimeout
	owner.client.Tick()
	c.deliver(matchNodes("oab"))
	c.getNode("b").sync()
	c.deliver(matchNodes("oab"))
	require.NotZero(t, c.getNode("a").store.CountUnsynced())
	require.Empty(t, owner.committed, "a crash of a and the loss of the disk of b would lose it")
	c.runUntilIdle(matchNodes("oab"))
	require.Len(t, owner.committed, 1)
}

func TestRequireSyncCompletesWithoutThirdVoter(t *testing.T) {
	c, owner := newMemoryCluster(t, "abc")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(matchNodes("oab"))
	owner.client.RequireSync("key")
	c.runFor(10*time.Second, matchNodes("oab"))
	require.Len(t, owner.committed, 1)
}
