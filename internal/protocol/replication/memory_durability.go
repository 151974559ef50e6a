package replication

import (
	"container/heap"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// With memory durability a write commits once all three voters have received it, or else
// once a write quorum has synced it. It then survives one crash and the loss of another disk (R3).

// unsyncedCopyCount is the number of copies that replace a sync.
const unsyncedCopyCount = 3

// needsEveryReplica reports whether the acknowledgements of write may precede their syncs.
func (c *Client) needsEveryReplica(write *request) bool {
	return write.kind == writeKind && c.clusterMap.Settings.MemoryDurability && !write.options.NeedsSync
}

// canAwaitEveryReplica reports whether configuration has enough replicas, and all should answer promptly.
func (c *Client) canAwaitEveryReplica(configuration *clustermap.Partition) bool {
	isDelayed := func(replica clustermap.Replica) bool {
		delay := c.classifyVoter(replica.Incarnation)
		return delay != responsiveVoter && delay != drainingVoter
	}
	return len(configuration.Voters) == unsyncedCopyCount && (len(configuration.Next) == 0 || len(configuration.Next) == unsyncedCopyCount) &&
		!slices.ContainsFunc(configuration.Voters, isDelayed) && !slices.ContainsFunc(configuration.Next, isDelayed)
}

func (t *tally) hasEveryReplica(configuration *clustermap.Partition) bool {
	return t.voters.count() == len(configuration.Voters) && t.next.count() == len(configuration.Next)
}

// scheduleSyncRequest limits the wait for the last replica of write, which has a write quorum.
func (c *Client) scheduleSyncRequest(write *request) {
	write.retransmitAt = min(write.retransmitAt, c.sender.Now().Monotonic+max(c.config.HedgeTimeout, c.meanLatency))
	heap.Fix(&c.queue, write.queueIndex)
}

// requestSyncs starts write again for synced acknowledgements, because a replica is late.
func (c *Client) requestSyncs(write *request, now time.Duration) {
	configuration := c.getConfiguration(write)
	for _, replica := range slices.Concat((^write.replied.voters).appendReplicas(nil, configuration.Voters), (^write.replied.next).appendReplicas(nil, configuration.Next)) {
		c.markLate(replica.Incarnation, now)
	}
	c.stats.Hedges++
	write.options.NeedsSync = true
	c.beginAttempt(write, now)
}
