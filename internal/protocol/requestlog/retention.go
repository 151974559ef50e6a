package requestlog

import (
	"cmp"
	"math"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file decides when a record forgets a request id (O20), and refuses a repeat that
// arrives after that (O22). All times are cluster times in Unix milliseconds.

// DropExpired removes the entries whose retention has ended.
func (r *Log) DropExpired(c *Context) { r.trim(c, math.MaxUint64) }

// trim also drops the expired entries that would stay, while the log exceeds maxKeptBytes.
func (r *Log) trim(c *Context, maxKeptBytes uint64) {
	if r.IsEmpty() {
		return
	}
	now, uncommittedBytes := c.Now.UnixMilli(), r.end-c.BaseEnd
	r.ownedSince = cmp.Or(r.ownedSince, now)
	for !r.IsEmpty() {
		oldest, _ := cutLoggedRequest(r.data)
		retention := r.getRetention(c, oldest.expiresAt)
		expiredBy := now
		if c.precedesStepBack(oldest.expiresAt) {
			// Dropping it makes the floor refuse new ids (O22), so it stays while there is space, unless that does so already.
			retention.requiredUntil, expiredBy = r.getOutageExpiry(c), oldest.expiresAt
			if c.precedesStepBack(r.getFloor(c.Record)) {
				retention.preferredUntil = c.GetRetentionEnd(retention.requiredUntil)
			}
		}
		keptBytes := uncommittedBytes
		if now < retention.preferredUntil {
			keptBytes = max(keptBytes, min(maxKeptBytes, c.getSpareLogBytes()))
		}
		if now < retention.requiredUntil || !r.dropOldest(expiredBy, keptBytes) {
			return
		}
		r.droppedExpiry = max(r.droppedExpiry, oldest.expiresAt, c.getFormat5Floor(retention))
	}
}

// precedesStepBack reports whether expiresAt is so far ahead that cluster time has since been
// stepped back (T8). That step was an outage, from which the entry's retention counts.
func (c *Context) precedesStepBack(expiresAt int64) bool {
	return c.Now.IsSynchronized() && expiresAt > c.getExpiry()+c.RetryWindow.Milliseconds()
}

// requestRetention says for how long a record keeps a request id.
type requestRetention struct {
	// requiredUntil is the id's expiry, before which no lack of space drops it.
	requiredUntil int64
	// preferredUntil applies while the log is within getSpareLogBytes.
	preferredUntil int64
}

// getRetention is for an entry with storedExpiry. It is zero if that is 0.
func (r *Log) getRetention(c *Context, storedExpiry int64) requestRetention {
	if storedExpiry == 0 {
		return requestRetention{}
	}
	expiresAt := max(storedExpiry, r.getOutageExpiry(c))
	retention := requestRetention{requiredUntil: expiresAt, preferredUntil: c.GetRetentionEnd(expiresAt)}
	if r != nil && c.Timeline.FollowsLastGap(r.ownedSince) {
		// The absence of this node kept no repeat from a record that it did not own.
		retention.requiredUntil = max(storedExpiry, r.getPartitionOutageExpiry(c))
	}
	return retention
}

// getSpareLogBytes returns the length up to which a log keeps expired entries.
func (c *Context) getSpareLogBytes() uint64 {
	if c.IsMemoryShort {
		return 0
	}
	return uint64(c.MaxBytes / 2) // The other half is for the ids that have not expired.
}

// getOutageExpiry returns the expiry of a request that ran at the end of the last outage of
// this node or of the record's partition.
func (r *Log) getOutageExpiry(c *Context) int64 {
	connectedSince := min(c.Timeline.GetConnectedSince(), c.Now.UnixMilli())
	return max(r.getPartitionOutageExpiry(c), connectedSince+c.RetryWindow.Milliseconds())
}

// getPartitionOutageExpiry is getOutageExpiry without the outages of only this node that have ended.
func (r *Log) getPartitionOutageExpiry(c *Context) int64 {
	timeline, now := c.Timeline, c.Now.UnixMilli()
	availableSince := now
	if !timeline.IsOutdated(now) {
		availableSince = timeline.GetAvailableSince(c.Partition)
		if timeline.HasBlockedLog() && r != nil && r.ownedSince != 0 {
			// A blocked log delays only grants (L10), so repeats have reached the record since it got this owner.
			availableSince = max(timeline.GetAcquirableSince(c.Partition), r.ownedSince)
		}
	}
	return min(availableSince, now) + c.RetryWindow.Milliseconds()
}

// GetRetentionEnd returns until when the latest log keeps its last entry if it has space, or 0 if it is empty.
func (r *Log) GetRetentionEnd(c *Context) int64 {
	return r.getRetention(c, r.getLastExpiry()).preferredUntil
}

// GetCommittedRetentionEnd returns from when a write would empty the log of an idle record, or 0 if that is empty.
func (r *Log) GetCommittedRetentionEnd(c *Context) int64 {
	retention := r.getRetention(c, r.getCommittedExpiry())
	if c.getSpareLogBytes() == 0 {
		return retention.requiredUntil
	}
	return retention.preferredUntil
}

// TakeFloor returns the floor for the write that omits the dropped entries, if there are any.
func (r *Log) TakeFloor(stored FloorSource) (floor int64, hasRisen bool) {
	if r == nil || r.droppedExpiry == 0 {
		return 0, false
	}
	floor, r.droppedExpiry = r.getFloor(stored), 0
	return floor, true
}

// getFloor returns the latest expiry of a request that the record has dropped.
func (r *Log) getFloor(stored FloorSource) int64 {
	if r == nil {
		return stored.GetRequestFloor()
	}
	return max(stored.GetRequestFloor(), r.droppedExpiry)
}

// CheckAge returns lookup.StatusApplied if request, which is not in the log, has certainly not run.
// It trusts a floor even if that is in the future, because cluster time may have gone back (O22).
func (r *Log) CheckAge(c *Context, request *Request) lookup.Status {
	now, floor := c.Now.UnixMilli(), r.getFloor(c.Record)
	if request.Token == Format5RepeatOnlyToken {
		return lookup.StatusRequestIDExpired
	}
	createdAt, err := clientapi.ParseRequestIDTime(request.ID)
	if err != nil {
		return c.checkFormat5RequestAge(request.FirstSeenAt, floor)
	}
	const maxConfigNumber = 1 << 32
	if 0 < floor && floor < maxConfigNumber {
		// Format 3 stored a configuration number in place of the floor, so any entry that has expired may be lost.
		floor = now
	}
	switch earliestExpiry := createdAt + c.GetRepeatPeriod().Milliseconds(); {
	case c.precedesRestore(createdAt), earliestExpiry <= floor:
		return lookup.StatusRequestIDExpired
	case earliestExpiry > c.getExpiry():
		return lookup.StatusRequestIDAhead
	}
	return lookup.StatusApplied
}

// precedesRestore reports whether a request id from createdAt may have run in the cluster whose records this one has.
func (c *Context) precedesRestore(createdAt int64) bool {
	return c.RestoredAt != 0 && createdAt < c.RestoredAt
}
