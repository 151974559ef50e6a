package owner

import (
	"slices"
	"time"
)

// This file finds the pipelines that need a tick, without visiting the others (B16).

const (
	// checkAgeDivisor makes the interval between two checks of a pipeline or a lookup a fraction of its age.
	checkAgeDivisor = 4
	// checkResolution lets the pipelines of one tick share a bucket.
	checkResolution = 8 * time.Millisecond
)

// scheduleCheck sets the timer of p, which is new or has just been checked.
func (shard *Shard) scheduleCheck(p *pipeline) {
	now := shard.now.Monotonic
	interval := min(max((now-p.startedAt)/checkAgeDivisor, shard.config.getRetryPause()), shard.config.MaxRetryInterval)
	dueAt := max((now + interval).Truncate(checkResolution), now+1)
	if p.isLoading && slices.ContainsFunc(p.queued, func(j job) bool { return j.task != nil && !j.task.isDone() }) {
		p.awaitedAt = dueAt
	}
	shard.pipelineTimers.Set(&p.timer, p, dueAt, now)
	shard.scheduleDeadlines(p)
}

// scheduleDeadlines makes the next check of p no later than its deadlines.
func (shard *Shard) scheduleDeadlines(p *pipeline) {
	now := shard.now.Monotonic
	if p.abandonAt > now {
		shard.pipelineTimers.SetIfEarlier(&p.timer, p, p.abandonAt, now)
	}
	if p.turn.holder != 0 {
		shard.pipelineTimers.SetIfEarlier(&p.timer, p, max(p.turn.expiresAt, now+1), now)
	}
	shard.awaitsTime = shard.awaitsTime || p.awaitsTime
}

func (shard *Shard) tickPipelines() {
	if shard.awaitsTime && shard.now.IsSynchronized() {
		shard.awaitsTime = false
		shard.pipelines.VisitAll(shard.checkPipeline)
	}
	for p := range shard.pipelineTimers.TakeAllDue(shard.now.Monotonic) {
		e := p.entry
		if shard.checkPipeline(p); e.pipeline == p {
			shard.scheduleCheck(p)
		}
	}
}

func (shard *Shard) checkPipeline(p *pipeline) {
	switch {
	case p.abandonAt != 0 && shard.now.Monotonic >= p.abandonAt, p.isLoading && shard.isLoadAbandoned(p):
		shard.releaseOwnership(p.entry)
	case p.turn.holder != 0 && shard.now.Monotonic >= p.turn.expiresAt:
		p.turn = turnState{}
		shard.advancePipeline(p.entry)
	case p.awaitsTime:
		p.dropAbandonedJobs()
		shard.advancePipeline(p.entry)
	case p.sent != nil || p.isLoading || len(p.confirming) > 0:
		p.dropAbandonedJobs()
	}
}
