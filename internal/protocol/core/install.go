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

// installInShards returns once all shards have next, a later view of their incarnation. It waits only
// for those that nobody else has locked since. The owner is first, because new homes await its reports (O8).
func (c *Core) installInShards(next *view) {
	planes := make([]installingPlane, 0, len(c.shards)+len(c.voter.shards))
	for _, plane := range c.shards {
		planes = append(planes, plane)
	}
	for _, plane := range c.voter.shards {
		planes = append(planes, plane)
	}
	for _, plane := range planes {
		plane.getPendingView().next.Store(next)
	}
	for _, plane := range planes {
		if plane.getPendingView().next.Load() != nil && plane.tryLock() {
			plane.unlock()
		}
	}
	for _, plane := range planes {
		if plane.getPendingView().next.Load() != nil {
			plane.lock()
			plane.unlock()
		}
	}
}
