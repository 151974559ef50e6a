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
			admission.Sweeps:      config.MaxSweepResumes,
			admission.Hints:       config.MaxHints,
		},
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
	case *singleTask:
		shard.startSingleTask(work, class)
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

func (shard *Shard) startSingleTask(s *singleTask, class admission.Class) {
	switch {
	case shard.admitter.skipLateTask(s.task, class):
		s.slot.Release()
	case class == admission.Locates:
		shard.locator.sendLocate(s.task)
	default:
		// An origin that waits for a slot takes this one, so that the acquire does not wait twice.
		if o := shard.origins.get(s.request.Key); o.lookupID == 0 {
			s.slot.MoveTo(&o.slot)
		}
		s.slot.Release()
		shard.origins.dispatch(s.task)
	}
}
