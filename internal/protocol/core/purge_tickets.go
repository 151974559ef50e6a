package core

import (
	"maps"
	"slices"
	"sync"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// purgeTickets order the voter's lists of tombstones and the owner's barriers (L14).
// No other mutex is acquired while its own is held.
type purgeTickets struct {
	mutex      sync.Mutex
	lastTicket uint64
	// pending has each partition's last ticket, until a barrier has begun and ended since that was issued.
	pending map[clustermap.PartitionID]uint64
}

func (t *purgeTickets) issueTicket(partition clustermap.PartitionID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pending == nil {
		t.pending = map[clustermap.PartitionID]uint64{}
	}
	t.lastTicket++
	t.pending[partition] = t.lastTicket
}

func (t *purgeTickets) isPending(partition clustermap.PartitionID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pending[partition] != 0
}

// listPending returns the partitions that need a barrier, and the argument of recordBarrier for it.
func (t *purgeTickets) listPending() (partitions []clustermap.PartitionID, lastTicket uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.pending) == 0 {
		return nil, t.lastTicket
	}
	return slices.Sorted(maps.Keys(t.pending)), t.lastTicket
}

// recordBarrier notes that partition has passed a barrier that began after lastTicket was issued.
func (t *purgeTickets) recordBarrier(partition clustermap.PartitionID, lastTicket uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pending[partition] <= lastTicket {
		delete(t.pending, partition)
	}
}
