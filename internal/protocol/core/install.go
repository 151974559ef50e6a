package core

import "sync/atomic"

// This file lets the shards of the owner and of the voter install a map in parallel (S1). Whoever locks
// a shard installs its pending map first, so a busy shard never waits for another goroutine to get its mutex.

// pendingView has the next view of a shard's incarnation, from its announcement until the shard has installed it.
type pendingView struct{ next atomic.Pointer[view] }

// installingPlane is a shard whose lock and tryLock install its pending view.
type installingPlane interface {
	lock()
	tryLock() bool
	unlock()
	getPendingView() *pendingView
}

func (p *pendingView) getPendingView() *pendingView { return p }

// installPending requires the shard's mutex.
func (p *pendingView) installPending(install func(*view)) {
	if next := p.next.Load(); next != nil {
		install(next)
		p.next.Store(nil)
	}
}

// installInShards returns once all shards have next, a later view of their incarnation. The owner's begin
// first, because new homes await their reports (O8).
func (c *Core) installInShards(next *view) {
	offerView(c.shards, next)
	// The first shard of the voter stores the disk's marks before any other writes under next (R8).
	offerView(c.voter.shards[:1], next)
	awaitViews(c.voter.shards[:1])
	offerView(c.voter.shards[1:], next)
	awaitViews(c.voter.shards[1:])
	awaitViews(c.shards)
}

// offerView makes next pending in planes, and installs it in those that are not locked.
func offerView[P installingPlane](planes []P, next *view) {
	for _, plane := range planes {
		plane.getPendingView().next.Store(next)
	}
	for _, plane := range planes {
		if plane.getPendingView().next.Load() != nil && plane.tryLock() {
			plane.unlock()
		}
	}
}

// awaitViews waits only for the planes that nobody else has locked since offerView.
func awaitViews[P installingPlane](planes []P) {
	for _, plane := range planes {
		if plane.getPendingView().next.Load() != nil {
			plane.lock()
			plane.unlock()
		}
	}
}
