package owner

import (
	"math"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// Process is the state that outlasts an incarnation. A node has one for each shard, which it passes
// to that shard of each incarnation and guards with the same lock. The zero value is empty.
type Process struct {
	unverified unverifiedHandles
	// detachQueue has the tokens that may be attached to the process without a handle (H18).
	detachQueue []queuedDetachment
	// deferredByPartition has those that wait for their partition, and readyDeferred those
	// of its values that have none in progress.
	deferredByPartition map[clustermap.PartitionID]*deferredDetachments
	readyDeferred       []*deferredDetachments
	// pausedDiscards is ordered by dueAt (H25).
	pausedDiscards []pausedDiscard
	// lastLeaseAt precedes the start of the latest absence. It is monotonic, like expiresAt.
	lastLeaseAt time.Duration
	// expiresAt is when the handles end unless the process has rejoined (H17).
	expiresAt time.Duration
	// maxAbsence is the grace period, with the margin for drift.
	maxAbsence time.Duration
	// lastMap is the last map of the latest shard that has closed, or nil.
	lastMap *clustermap.Map
	// drain is nil until BeginDrain.
	drain *drainSchedule
}

// CountUnverified returns the number of unverified handles.
func (p *Process) CountUnverified() int { return p.unverified.count() }

// CountEndedHandles counts from the start of the process.
func (p *Process) CountEndedHandles() EndedHandleCounts { return p.unverified.endedCounts }

// IsUnverified reports whether the handle with token may still resume.
func (p *Process) IsUnverified(key string, token uint64) bool {
	return p.unverified.find(key, token) != nil
}

// EndUnverified ends the handle with token and queues the token (H18). It reports
// whether the handle was unverified.
func (p *Process) EndUnverified(key string, token uint64, reason clientapi.LossReason) bool {
	h := p.unverified.find(key, token)
	if h != nil {
		p.unverified.End(key, token, reason)
		p.queueDetachment(key, makeDetachment(h.Handle))
	}
	return h != nil
}

// DiscardHandle is Shard.DiscardHandle for a handle that is not current.
func (p *Process) DiscardHandle(key string, token uint64) {
	p.unverified.End(key, token, clientapi.Released)
	p.queueDetachment(key, lookup.Detachment{Token: token, IsDiscarded: true, Inherited: p.unverified.unsent.takeInherited(key, token)})
}

// EndAllUnverified is EndUnverified for every handle.
func (p *Process) EndAllUnverified(reason clientapi.LossReason) {
	p.unverified.listFormer(math.MaxInt)
	p.unverified.all.VisitAll(func(h *unverifiedHandle) { p.EndUnverified(h.key, h.token, reason) })
}

// RestartAbsence gives the handles a whole grace period from now, because an outage may have restarted that of their tokens (H17, N6).
func (p *Process) RestartAbsence(now time.Duration) { p.expiresAt = now + p.maxAbsence }

// ExpireHandles ends the handles once the process has been outside the cluster for a
// grace period (H17), and those that a drain has reached. Call it only while the process has no shard.
func (p *Process) ExpireHandles(now time.Duration) {
	if now >= p.expiresAt {
		p.EndAllUnverified(clientapi.Expired)
	}
	for p.drain != nil && p.unverified.count() > p.drain.countKeptHandles(now) {
		h := p.unverified.findFirst()
		p.drain.recordEndedHandle(h.Handle)
		p.EndUnverified(h.key, h.token, clientapi.Drained)
	}
}

// BeginDrain is Shard.Drain for a process that has no shard.
func (p *Process) BeginDrain(now, period time.Duration) {
	p.drain = &drainSchedule{startedAt: now, period: period, handleCount: p.CountUnverified()}
}
