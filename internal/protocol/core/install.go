package core

import "sync/atomic"

// This file lets the shards of the owner and of the voter install a map in parallel (S1). Whoever locks
// a shard runs its pending step first, so a busy shard never waits for another goroutine to get its mutex.

// pendingStep has a shard's next step of an installation, until that has run.
type pendingStep struct{ next atomic.Pointer[func()] }

// installingPlane is a shard whose lock and tryLock run its pending step.
type installingPlane interface {
	lock()
	tryLock() bool
	unlock()
	getPendingStep() *pendingStep
}

func (p *pendingStep) getPendingStep() *pendingStep { return p }

// runPendingStep requires the shard's mutex.
func (p *pendingStep) runPendingStep() {
	if next := p.next.Load(); next != nil {
		(*next)()
		p.next.Store(nil)
	}
}

// offerToShards makes the installation of next, a later view of their incarnation, the next step of all shards.
// A frame of its epoch may then be delivered, since its shard runs that step first.
func (c *Core) offerToShards(next *view) {
	offerStep(c.shards, func(plane *ownerPlane) { plane.installMap(next) })
	// The first shard of the voter stores the disk's marks before any other writes under next (R8).
	installInVoter := func(voter *voterPlane) { voter.installMap(next) }
	runStep(c.voter.shards[:1], installInVoter)
	offerStep(c.voter.shards[1:], installInVoter)
}

// startOfferedSteps waits for no shard. The owner's begin first, because new homes await their reports (O8).
func (c *Core) startOfferedSteps() {
	for _, plane := range c.shards {
		if !tryStep(plane) {
			plane.enqueue(delivery{run: func(*ownerPlane) {}}) // Its goroutine locks it again.
		}
	}
	for _, voter := range c.voter.shards {
		tryStep(voter)
	}
}

// runStep returns once step has run in all planes, in any order.
func runStep[P installingPlane](planes []P, step func(P)) {
	offerStep(planes, step)
	for _, plane := range planes {
		tryStep(plane)
	}
	awaitSteps(planes)
}

// runStepFromFirst is runStep, except that the first of planes precedes the others.
func runStepFromFirst[P installingPlane](planes []P, step func(P)) {
	runStep(planes[:1], step)
	runStep(planes[1:], step)
}

// offerStep makes step pending in planes, once their earlier steps have run. It requires Core.installMutex.
func offerStep[P installingPlane](planes []P, step func(P)) {
	awaitSteps(planes)
	for _, plane := range planes {
		plane.getPendingStep().next.Store(new(func() { step(plane) }))
	}
}

// tryStep runs the pending step of plane unless that is locked, and reports whether none is left.
func tryStep(plane installingPlane) (hasRun bool) {
	if plane.getPendingStep().next.Load() == nil {
		return true
	}
	if hasRun = plane.tryLock(); hasRun {
		plane.unlock()
	}
	return hasRun
}

// awaitSteps waits only for the planes that nobody else has locked since offerStep.
func awaitSteps[P installingPlane](planes []P) {
	for _, plane := range planes {
		if plane.getPendingStep().next.Load() != nil {
			plane.lock()
			plane.unlock()
		}
	}
}
