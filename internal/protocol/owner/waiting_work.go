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

// SetBusy is admission.Scheduler.SetBusy.
func (shard *Shard) SetBusy(isBusy bool) { shard.scheduler.SetBusy(isBusy) }

// HasDeferredWrites reports whether StartDeferredWrites is due.
func (shard *Shard) HasDeferredWrites() bool { return shard.scheduler.HasDeferredWrites() }

// StartDeferredWrites starts the waiting requests of about maxCount owned records (B23).
func (shard *Shard) StartDeferredWrites(maxCount int) {
	if shard.beginCall() {
		shard.scheduler.StartDeferredWrites(maxCount, shard.now.Monotonic)
	}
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
