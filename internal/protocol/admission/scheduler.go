// Package admission decides when a node's work may start. It implements rules B2, B3
// and B5 of docs/protocol/back-pressure.md, on which safety does not depend.
//
// Each class of work has a window, which bounds what is in flight, and a queue. Work
// waits in that queue before anything is done for it, and never behind another class.
package admission

import (
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/support/quantile"
)

// Work is what waits for a slot.
type Work interface {
	GetSlot() *Slot
	// IsAwaited returns false once the work needs no slot, because its callers have given up.
	IsAwaited() bool
}

// StartFunc continues work that has waited, and now holds a slot of class. It may call the scheduler.
type StartFunc func(work Work, class Class)

// Scheduler admits the work of one node. It is not safe for concurrent use. All of its
// times are monotonic.
type Scheduler struct {
	config   Config
	start    StartFunc
	classes  [classCount]classState
	distance distance
	slowNode slowNode
}

type classState struct {
	window
	queue
	// blocked has the work that waits for congested peers (B5).
	blocked blockedQueues
}

// NewScheduler returns a scheduler without work.
func NewScheduler(config Config, start StartFunc) *Scheduler {
	s := &Scheduler{config: config, start: start, distance: distance{maxGrowth: config.MaxGrowth}}
	for class := range classCount {
		s.classes[class].initialize(class, config.Limits[class], &s.distance)
	}
	s.classes[Acquires].competitor, s.classes[Loads].competitor = &s.classes[Writes], &s.classes[Writes]
	s.classes[Acquires].successor = &s.classes[Loads]
	return s
}

// SetMemberCount lets the windows of a large cluster grow.
func (s *Scheduler) SetMemberCount(memberCount int) {
	for class := range classCount {
		s.classes[class].peerGrowth = min(memberCount/membersPerGrowth, maxPeerGrowth, s.config.MaxGrowth)
	}
}

// SetLimit replaces the entry of class in Config.Limits.
func (s *Scheduler) SetLimit(class Class, limit int) { s.classes[class].limit = limit }

// CountFreeSlots returns how much new work of class may start without waiting.
func (s *Scheduler) CountFreeSlots(class Class) int {
	switch c := &s.classes[class]; {
	case len(c.groups) == 0:
		return max(0, c.getLimit()-c.heldWeight)
	case c.recovery.isActive:
		return max(0, recoveryFactor*c.getLimit()-c.heldWeight)
	}
	return 0
}

// CountWaiting returns an upper bound of the work in the queue of class.
func (s *Scheduler) CountWaiting(class Class) int { return s.classes[class].memberCount }

// IsQueued reports whether work is in the queue of class.
func (s *Scheduler) IsQueued(work Work, class Class) bool {
	return s.classes[class].contains(work.GetSlot())
}

// IsBacklogged reports whether callers' requests for records wait.
func (s *Scheduler) IsBacklogged() bool {
	return slices.ContainsFunc([]Class{FirstWrites, Writes, Loads, Resumes, Acquires, Forwards}, func(class Class) bool {
		return len(s.classes[class].groups) > 0 || s.HasBlockedWork(class)
	})
}

// Admit reports whether work holds a slot of class. If not, it waits in a group
// with other work for peers.
func (s *Scheduler) Admit(work Work, class Class, peers Peers, now time.Duration) bool {
	switch c, slot := &s.classes[class], work.GetSlot(); {
	case slot.IsHeld() && slot.window == &c.window:
		return true
	case c.contains(slot):
		return false
	case s.CountFreeSlots(class) > 0:
		c.acquireSlot(slot, now)
		return true
	default:
		s.Enqueue(work, class, peers)
		return false
	}
}

// Enqueue makes work wait for a slot of class, in a group with other work for peers.
func (s *Scheduler) Enqueue(work Work, class Class, peers Peers) {
	c := &s.classes[class]
	c.add(work, peers, c.getMaxGroupSize())
	c.recovery.queuedCount++
}

// Hold gives slot to work that must not wait, even if the window of class is full.
func (s *Scheduler) Hold(slot *Slot, class Class, now time.Duration) {
	s.classes[class].acquireSlot(slot, now)
}

// Block keeps work out of the queue of class while peers are congested. Slots expire, so
// windows alone do not bound what a node queues at one slow peer (B5).
func (s *Scheduler) Block(work Work, class Class, peers Peers) {
	if c, slot := &s.classes[class], work.GetSlot(); !slot.IsWaiting() || slot.group.queue.blockedIn != &c.blocked {
		c.blocked.getQueue(peers).add(work, peers, c.getMaxGroupSize())
	}
}

// IsBlocked reports whether work waits for congested peers.
func (s *Scheduler) IsBlocked(work Work) bool {
	slot := work.GetSlot()
	return slot.IsWaiting() && slot.group.queue.blockedIn != nil
}

// HasBlockedWork reports whether any work of class waits for congested peers.
func (s *Scheduler) HasBlockedWork(class Class) bool { return len(s.classes[class].blocked.queues) > 0 }

// Unblock moves blocked groups to the head of their queue, unless isBlocked is true of
// an awaited member. At the tail, they could be blocked again whenever their turn came.
func (s *Scheduler) Unblock(isBlocked func(Work, Class, Peers) bool) {
	for class := range classCount {
		c := &s.classes[class]
		c.blocked.moveToHead(&c.queue, func(g *group) bool {
			return !g.hasAwaitedMember(func(work Work) bool { return isBlocked(work, class, g.peers) })
		})
	}
}

// CheckDeadline reports whether a request that has waited, and has remaining left of its
// timeout, may still begin (B3). In a long overload all work would otherwise be wasted, and
// end with unknown outcomes. The window of class adapts to the timeouts that it is shown.
func (s *Scheduler) CheckDeadline(class Class, remaining, timeout time.Duration) bool {
	c := &s.classes[class]
	needed := latencyMargin * max(c.estimateLatency(), quantile.MinEstimate)
	if c.memberCount >= c.limit {
		needed *= 2 // Others can use the slot, so a doubtful start gains nothing.
	}
	canFinish := remaining >= min(needed, timeout/2)
	if canFinish {
		c.recordTimeout(timeout)
	}
	return canFinish
}

// estimateLatency returns the usual time from a slot of the class to the end of its work.
// While its successor has work, that includes the wait for a slot there, and the time in it.
func (c *classState) estimateLatency() time.Duration {
	next := c.successor
	if next == nil || next.heldWeight == 0 {
		return c.medianLatency
	}
	limit := time.Duration(next.getLimit())
	return c.medianLatency + next.medianLatency*(limit+time.Duration(next.memberCount))/limit
}

// StartWaiting fills the slots that have become free. While the shard is busy, it leaves those of Writes to StartDeferredWrites.
func (s *Scheduler) StartWaiting(now time.Duration) {
	for class := range classCount {
		if c := &s.classes[class]; class != Writes || !c.isBusy {
			s.startGroups(c, math.MaxInt, now)
		}
	}
}

// SetBusy says whether the shard has so much work that its messages wait for it (B23).
func (s *Scheduler) SetBusy(isBusy bool) {
	for class := range classCount {
		s.classes[class].isBusy = isBusy
	}
}

// HasDeferredWrites reports whether StartDeferredWrites is due.
func (s *Scheduler) HasDeferredWrites() bool {
	return s.classes[Writes].isBusy && s.classes[Writes].canStartGroup()
}

// StartDeferredWrites fills free slots of Writes. It begins no further group after maxCount pieces of work.
func (s *Scheduler) StartDeferredWrites(maxCount int, now time.Duration) {
	s.startGroups(&s.classes[Writes], maxCount, now)
}

// canStartGroup is also true of an abandoned group, which needs no slot.
func (c *classState) canStartGroup() bool {
	return len(c.groups) > 0 && (c.hasFreeSlot() || !c.groups[0].isAwaited())
}

func (s *Scheduler) startGroups(c *classState, maxCount int, now time.Duration) {
	for maxCount > 0 && c.canStartGroup() {
		c.takeOldestGroup(func(work Work) {
			c.acquireSlot(work.GetSlot(), now)
			c.recovery.dequeuedCount++
			maxCount--
			s.start(work, c.class)
		})
	}
}

func (c *classState) getMaxGroupSize() int {
	return c.limitByRate(c.limit*max(policies[c.class].groupFactor, 1)) / groupsPerWindow
}

// ResetBackOff makes slots expire by their window's prompt latency again, although nothing has completed.
func (s *Scheduler) ResetBackOff() {
	for class := range classCount {
		s.classes[class].stallTimeout = 0
	}
}

// ReleaseSlots frees the slots of the work for the partitions that match. That work continues.
func (s *Scheduler) ReleaseSlots(matches func(clustermap.PartitionID) bool) {
	for _, class := range [...]Class{Commits, Writes, Loads, Resumes, Acquires, Forwards, Expiries} {
		sentinel := &s.classes[class].sentinel
		for held := sentinel.newer; held != sentinel; {
			if held = held.newer; matches(held.older.Partition) {
				held.older.Release()
			}
		}
	}
}

// ExpireSlots frees the slots of work that is far slower than the rest. Call it on every tick.
func (s *Scheduler) ExpireSlots(now time.Duration) {
	s.distance.tick(now, s.IsBacklogged())
	s.widenForLoads()
	if s.classes[Writes].hasFastCompletion {
		// The cluster is not overloaded, so stalled acquires wait for a silent owner.
		s.classes[Acquires].stallTimeout = 0
	}
	for class := range classCount {
		c := &s.classes[class]
		c.expireSlots(now, &s.config)
		c.recovery.tick(now, len(c.groups) == 0)
	}
}
