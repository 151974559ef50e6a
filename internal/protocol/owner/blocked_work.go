package owner

import "slices"

// This file keeps the work that waits for a blocked partition or log from using the
// slots and the memory that other keys need (B2).

// expireSlots runs on each tick. The work of a partition without a quorum loses its slot
// but continues, since an owner with a log or a lease may still answer it.
func (shard *Shard) expireSlots() {
	timeline := shard.host.GetTimeline()
	if timeline.LacksAnyQuorum() {
		shard.scheduler.ReleaseSlots(timeline.LacksQuorum)
	}
	// No map shows which keys wait for a log, but it explains a window in which nothing completes.
	if timeline.HasBlockedLog() {
		shard.scheduler.ResetBackOff()
	}
	shard.scheduler.SetMemberCount(len(shard.clusterMap.Members))
	shard.admitter.updateRateLimits()
	shard.scheduler.ExpireSlots(shard.now.Monotonic)
}

// isLoadAbandoned runs on each check of a load. A load outlasts its last caller, so that
// a retry finds the progress of a slow one, but only briefly while memory is short.
func (shard *Shard) isLoadAbandoned(p *pipeline) bool {
	if slices.ContainsFunc(p.queued, func(j job) bool { return j.task != nil && !j.task.isDone() }) {
		p.awaitedAt = shard.now.Monotonic
	}
	// The origin of a forwarded batch repeats it within this time, for as long as its callers wait.
	retention := shard.config.MaxSlotTimeout + shard.config.MaxRetryInterval
	if shard.memory.isAbove(evictionPercent) && !slices.ContainsFunc(p.queued, func(j job) bool { return j.forwarded != nil }) {
		retention = shard.config.RetryInterval
	}
	// A transfer has its own deadline (O5).
	return p.transfer == nil && shard.now.Monotonic-max(p.grantedAt, p.awaitedAt) >= retention
}
