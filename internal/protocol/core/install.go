package core

import "sync/atomic"

// This file lets the shards of the owner and of the voter install a map in parallel (S1). Whoever locks
// a shard runs its pending step first, so a busy shard never waits for another goroutine to get its mutex.

// pendingStep has a shard's next step of an installation, until that has run. Core.installMutex allows only one.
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

// installInShards returns once all shards have next, a later view of their incarnation. The owner's begin
// first, because new homes await their reports (O8).
func (c *Core) installInShards(next *view) {
	offerStep(c.shards, func(plane *ownerPlane) { plane.installMap(next) })
	// The first shard of the voter stores the disk's marks before any other writes under next (R8).
	runStepFromFirst(c.voter.shards, func(voter *voterPlane) { voter.installMap(next) })
	awaitSteps(c.shards)
}

// runStep returns once step has run in all planes, in any order.
func runStep[P installingPlane](planes []P, step func(P)) {
	offerStep(planes, step)
	awaitSteps(planes)
}

// runStepFromFirst is runStep, except that the first of planes precedes the others.
func runStepFromFirst[P installingPlane](planes []P, step func(P)) {
	runStep(planes[:1], step)
	runStep(planes[1:], step)
}

// offerStep makes step pending in planes, and runs it in those that are not locked.
func offerStep[P installingPlane](planes []P, step func(P)) {
	for _, plane := range planes {
		plane.getPendingStep().next.Store(new(func() { step(plane) }))
	}
	for _, plane := range planes {
		if plane.getPendingStep().next.Load() != nil && plane.tryLock() {
			plane.unlock()
		}
	}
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
