package ownership

import "github.com/roamkv/roamkv/internal/protocol/admission"

// This file starts the work that has waited for a slot (B2).

func newScheduler(l *Layer) *admission.Scheduler {
	config := &l.config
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
	}, l.startWork)
}

// IsBacklogged reports whether requests wait for a slot.
func (l *Layer) IsBacklogged() bool { return l.scheduler.IsBacklogged() }

// admitWaitingWork fills the slots that have become free.
func (l *Layer) admitWaitingWork() {
	l.advanceResumes()
	l.startDetachments()
	l.scheduler.StartWaiting(l.now.Monotonic)
	l.fireEventTimers()
}

// startWork is the admission.StartFunc of the layer.
func (l *Layer) startWork(work admission.Work, class admission.Class) {
	switch work := work.(type) {
	case *origin:
		l.origins.start(work, class)
	case *pipeline:
		l.startCommit(work)
	case *singleTask:
		l.startSingleTask(work, class)
	}
}

func (l *Layer) startCommit(p *pipeline) {
	switch e := p.entry; {
	case !p.IsAwaited():
		p.slot.Release()
		l.releaseOwnership(e)
	case p.isLoading:
		l.replicator.Load(e.key, e.sequence, p.grantedEntries)
	default:
		l.advancePipeline(e)
	}
}

func (l *Layer) startSingleTask(s *singleTask, class admission.Class) {
	switch {
	case l.admitter.skipLateTask(s.task, class):
		s.slot.Release()
	case class == admission.Locates:
		l.locator.sendLocate(s.task)
	default:
		// An origin that waits for a slot takes this one, so that the acquire does not wait twice.
		if o := l.origins.get(s.request.Key); o.lookupID == 0 {
			s.slot.MoveTo(&o.slot)
		}
		s.slot.Release()
		l.origins.dispatch(s.task)
	}
}
