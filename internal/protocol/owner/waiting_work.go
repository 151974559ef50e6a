package owner

import "github.com/roamkv/roamkv/internal/protocol/admission"

// This file starts the work that has waited for a slot (B2).

func newScheduler(shard *Shard) *admission.Scheduler {
	config := &shard.config
	return admission.NewScheduler(admission.Config{
		Limits: [...]int{
			admission.Commits:     config.MaxOtherCommits,
			admission.FirstWrites: config.MaxLookups,
			admission.Writes:      config.MaxLocalWrites,
			admission.Loads:       config.MaxLookups,
			admission.Resumes:     config.MaxLookups,
			admission.Acquires:    config.MaxLookups,
			admission.Forwards:    config.MaxLookups,
			admission.Locates:     config.MaxLookups,
			admission.Expiries:    config.MaxHints,
			admission.Sweeps:      config.MaxSweepResumes,
			admission.Hints:       config.MaxHints,
		},
		MaxGrowth:      config.MaxWindowGrowth,
		MinSlotTimeout: config.MinSlotTimeout, MaxSlotTimeout: config.MaxSlotTimeout,
	}, shard.startWork)
}

// IsBacklogged reports whether requests wait for a slot.
func (shard *Shard) IsBacklogged() bool { return shard.scheduler.IsBacklogged() }

// admitWaitingWork fills the slots that have become free.
func (shard *Shard) admitWaitingWork() {
	shard.advanceResumes()
	shard.startDetachments()
	shard.scheduler.StartWaiting(shard.now.Monotonic)
	shard.fireEventTimers()
}

// startWork is the admission.StartFunc of the shard.
func (shard *Shard) startWork(work admission.Work, class admission.Class) {
	switch work := work.(type) {
	case *origin:
		shard.origins.start(work, class)
	case *pipeline:
		shard.startCommit(work)
	case *waitingKey:
		shard.intake.start(work)
	case *waitingHint:
		shard.hints.startExpiryHint(work)
	case *locateAttempt:
		if shard.admitter.skipLateTask(work.task, class) {
			work.slot.Release()
		} else {
			shard.locator.sendLocate(work.task)
		}
	}
}

func (shard *Shard) startCommit(p *pipeline) {
	switch e := p.entry; {
	case !p.IsAwaited():
		p.slot.Release()
		shard.releaseOwnership(e)
	case p.isLoading:
		shard.startLoad(e)
	default:
		shard.advancePipeline(e)
	}
}

// DeferredWrites lets the node decide when the requests for owned records leave their queue (B23).
type DeferredWrites struct{ shard *Shard }

// SetBusy is admission.Scheduler.SetBusy.
func (d DeferredWrites) SetBusy(isBusy bool) { d.shard.scheduler.SetBusy(isBusy) }

// IsDue reports whether StartWrites would start any.
func (d DeferredWrites) IsDue() bool { return d.shard.scheduler.HasDeferredWrites() }

// StartWrites starts the waiting requests of about maxCount records.
func (d DeferredWrites) StartWrites(maxCount int) {
	if d.shard.beginCall() {
		d.shard.scheduler.StartDeferredWrites(maxCount, d.shard.now.Monotonic)
	}
}
