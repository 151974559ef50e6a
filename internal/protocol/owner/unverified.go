package owner

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// unverifiedHandle is a handle whose record has left the node, by an expulsion (H6)
// or a transfer (H20). Only the record can tell whether its token is still valid.
type unverifiedHandle struct {
	*Handle
	collections.SetIndex
	// isUrgent is set unless the handle waits for its turn in the sweep.
	isUrgent bool
	// absenceLimit is the longest absence of the process that leaves the token attached (H14).
	absenceLimit time.Duration
	// recordLeftAt is the monotonic time since which the handle awaits a report (H20), or 0.
	recordLeftAt time.Duration
	// successor is the process to which the record was transferred, or 0.
	successor clustermap.Incarnation
	// resume is the handle's one resume in progress, or nil.
	resume *task
	// recordBytes is the size of the record when it left, which the resume brings back.
	recordBytes int64
	// kept is the record's committed copy at an expulsion, or nil (H26).
	kept *versioned.Copy
}

// unverifiedHandles has at most one handle for each key.
type unverifiedHandles struct {
	byKey map[string]*unverifiedHandle
	// all has the same handles, in a deterministic order.
	all collections.IndexedSet[*unverifiedHandle]
	// former has further handles, and unscheduled those from there that the sweep does not know yet.
	former      []*formerHandles
	unscheduled []*unverifiedHandle
	// recordBytes is the sum over all and former, which counts towards Config.MaxMemoryBytes.
	recordBytes int64
	// changed has those whose waiting calls may be able to continue (H7).
	changed []*unverifiedHandle
	// endedCounts and unsent also have the handles that ended while they were current.
	endedCounts EndedHandleCounts
	unsent      unsentReplies
}

func (u *unverifiedHandles) add(h *unverifiedHandle) {
	if u.byKey == nil {
		u.byKey = map[string]*unverifiedHandle{}
	}
	u.byKey[h.key] = h
	u.all.Add(h)
	u.recordBytes += h.recordBytes
}

func (u *unverifiedHandles) find(key string, token uint64) *unverifiedHandle {
	if h := u.findKey(key); h != nil && h.token == token {
		return h
	}
	return nil
}

func (u *unverifiedHandles) isPending(h *unverifiedHandle) bool { return u.all.Contains(h) }

// End ends the handle with token, and reports whether it was unverified.
func (u *unverifiedHandles) End(key string, token uint64, reason clientapi.LossReason) bool {
	h := u.find(key, token)
	if h != nil {
		u.remove(h)
		h.end(reason, u)
	}
	return h != nil
}

func (u *unverifiedHandles) remove(h *unverifiedHandle) {
	delete(u.byKey, h.key)
	u.all.Remove(h)
	u.recordBytes -= h.recordBytes
	h.kept = nil
	u.changed = append(u.changed, h)
}
