package placement

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// ReplacementTimer measures for how long some partition has lacked a replica. Every
// coordinator runs one, so that a new leader continues Config.ReplacementDelay (R20).
type ReplacementTimer struct {
	elapsed, updatedAt time.Duration
	// lacksReplica and hasDrainingMember describe the map of epoch.
	epoch                           uint64
	lacksReplica, hasDrainingMember bool
}

// Advance brings the timer up to now. It pauses while the node that is expected to
// return cannot: during its drain, and without a leader.
func (t *ReplacementTimer) Advance(current *clustermap.Map, now time.Duration, hasLeader bool) {
	if t.lacksReplica && !t.hasDrainingMember && hasLeader {
		t.elapsed += now - t.updatedAt
	}
	t.updatedAt = now
	if current == nil || current.Epoch == t.epoch {
		return
	}
	t.epoch, t.hasDrainingMember = current.Epoch, countServingMembers(current) < current.CountStableMembers()
	t.lacksReplica = isPlaced(current) && slices.ContainsFunc(current.Partitions, func(partition *clustermap.Partition) bool {
		return isCopyDeferred(partition) && CountCopies(current, partition) < replicaCount
	})
	if !t.lacksReplica {
		t.elapsed = 0
	}
}

// GetElapsed returns the value for Input.ElapsedReplacementDelay.
func (t *ReplacementTimer) GetElapsed() time.Duration { return t.elapsed }
