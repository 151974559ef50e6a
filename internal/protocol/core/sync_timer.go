package core

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// syncTimer times the sync of one mutation of the store after another.
type syncTimer struct {
	// position is 0 unless a sync has been awaited since startedAt.
	position           uint64
	startedAt, endedAt time.Duration
	lastDelay          time.Duration
}

// syncDelays has the delay of the last sync, and that of the one in progress so far. Each is 0 if there was none of late.
type syncDelays struct{ last, pending time.Duration }

// measureSyncDelays requires the mutex of the first shard, which has partition 0.
func (c *Core) measureSyncDelays(now time.Duration, current *view) syncDelays {
	syncedPosition, timer := c.voter.syncedPosition.Load(), &c.voter.syncTimer
	if timer.position != 0 && timer.position <= syncedPosition {
		*timer = syncTimer{endedAt: now, lastDelay: now - timer.startedAt}
	}
	if timer.position != 0 {
		return syncDelays{last: timer.lastDelay, pending: now - timer.startedAt}
	}
	if now-timer.endedAt > c.config.Membership.Health.PingInterval {
		if current.getDemotion().Has(clustermap.SlowDisk | clustermap.Late) {
			// A disk without replicas must still show whether it has recovered.
			c.store.SetSyncMark(0, c.store.GetSyncMark(0))
		} else {
			timer.lastDelay = 0
		}
	}
	if position := c.store.Position(); position > syncedPosition {
		timer.position, timer.startedAt = position, now
	}
	return syncDelays{last: timer.lastDelay}
}
