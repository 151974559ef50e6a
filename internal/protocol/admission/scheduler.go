// Package admission decides when a node's work may start. It implements rules B2, B3
// and B5 of docs/protocol/back-pressure.md, on which safety does not depend.
//
// Each class of work has a window, which bounds what is in flight, and a queue. Work
// waits in that queue before anything is done for it, and never behind another class.
package admission

import (
	"math"
	"time"
)

// Work is what waits for a slot.
type Work interface {
	GetSlot() *Slot
	// IsAwaited returns false once the work needs no slot, because its callers have given up.
	IsAwaited() bool
}

// Host runs the work of a scheduler. Its methods may call the scheduler.
type Host interface {
	// StartWork continues work that has waited, and now holds a slot of class.
	// It returns false if the work was abandoned.
	StartWork(work Work, class Class) (isStarted bool)
	// RetryWork continues work that has waited for its peers. It has no slot.
	RetryWork(work Work)
}

// Scheduler admits the work of one node. It is not safe for concurrent use. All of its
// times are monotonic.
type Scheduler struct {
	config  Config
	host    Host
	classes [classCount]classState
	// blocked has the work that waits for congested peers, in one group for each.
	blocked queue
}

type classState struct {
	window
	queue
	// newestFirstCredits keeps a node from serving only callers that are about to give up (B3).
	newestFirstCredits int
}

// NewScheduler returns a scheduler without work.
func NewScheduler(config Config, host Host) *Scheduler {
	s := &Scheduler{config: config, host: host}
	for class := range classCount {
		s.classes[class].initialize(class, config.Limits[class])
	}
	return s
}

// CountFreeSlots returns how much new work of class may start without waiting.
func (s *Scheduler) CountFreeSlots(class Class) int {
	if c := &s.classes[class]; len(c.groups) == 0 {
		return max(0, c.getLimit()-c.heldWeight)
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
	return s.CountWaiting(Writes)+s.CountWaiting(Resumes)+s.CountWaiting(Acquires)+s.CountWaiting(Forwards)+s.blocked.memberCount > 0
}

// GetMedianLatency returns the time for which work of class usually holds its slot.
func (s *Scheduler) GetMedianLatency(class Class) time.Duration {
	return s.classes[class].medianLatency
}

// Admit reports whether work holds a slot of class. If not, it waits for Host.StartWork,
// in a group with other work for peers.
func (s *Scheduler) Admit(work Work, class Class, peers Peers, now time.Duration) bool {
	switch c, slot := &s.classes[class], work.GetSlot(); {
	case slot.IsHeld() && slot.window == &c.window:
		return true
	case c.contains(slot):
		return false
	case s.CountFreeSlots(class) > 0:
		c.hold(slot, now)
		return true
	default:
		c.add(work, peers, c.limit/groupsPerWindow)
		return false
	}
}

// Hold gives slot to work that must not wait, even if the window of class is full.
func (s *Scheduler) Hold(slot *Slot, class Class, now time.Duration) {
	s.classes[class].hold(slot, now)
}

// Block makes work wait for Host.RetryWork while peers are congested. Slots expire, so
// windows alone do not bound what a node queues at one slow peer (B5).
func (s *Scheduler) Block(work Work, peers Peers) {
	if !s.blocked.contains(work.GetSlot()) {
		s.blocked.add(work, peers, math.MaxInt)
	}
}

// Unblock retries the blocked work, unless it is awaited and its peers are still congested.
func (s *Scheduler) Unblock(areCongested func(Peers) bool) {
	// Work that is blocked again joins a group behind these.
	for index, count := 0, len(s.blocked.groups); count > 0; count-- {
		if g := s.blocked.groups[index]; areCongested(g.peers) && g.isAwaited() {
			index++
		} else {
			s.blocked.takeGroup(index, s.host.RetryWork)
		}
	}
}

// CheckDeadline reports whether a request that has waited, and has remaining left of its
// timeout, may still begin (B3). In a long overload all work would otherwise be wasted, and
// end with unknown outcomes. The window of class adapts to the timeouts that it is shown.
func (s *Scheduler) CheckDeadline(class Class, remaining, timeout time.Duration) bool {
	c := &s.classes[class]
	canFinish := remaining >= min(latencyMargin*c.medianLatency, timeout/2)
	if canFinish {
		c.recordTimeout(timeout)
	}
	return canFinish
}

// StartWaiting fills the slots that have become free.
func (s *Scheduler) StartWaiting(now time.Duration) {
	for class := range classCount {
		for c := &s.classes[class]; len(c.groups) > 0; {
			index, canStart := c.selectGroup()
			if !canStart {
				break
			}
			c.takeGroup(index, func(work Work) {
				c.hold(work.GetSlot(), now)
				c.updateCredits(s.host.StartWork(work, class))
			})
		}
	}
}

// selectGroup returns the index of the next group. An abandoned one needs no free slot.
func (c *classState) selectGroup() (index int, canStart bool) {
	switch {
	case !c.groups[0].isAwaited():
		return 0, true
	case c.newestFirstCredits > 0:
		index = len(c.groups) - 1
	}
	return index, c.hasFreeSlot()
}

func (c *classState) updateCredits(isStarted bool) {
	if isStarted || len(c.groups) == 0 {
		c.newestFirstCredits = max(min(c.newestFirstCredits-1, c.memberCount), 0)
	} else if policies[c.class].prefersNewest {
		c.newestFirstCredits = min(c.newestFirstCredits+creditsPerAbandonment, maxCredits)
	}
}

// ExpireSlots frees the slots of work that is far slower than the rest. Call it on every tick.
func (s *Scheduler) ExpireSlots(now time.Duration) {
	if s.classes[Writes].hasPromptCompletion {
		// The cluster is not overloaded, so stalled acquires wait for a silent owner.
		s.classes[Acquires].stallTimeout = 0
	}
	for class := range classCount {
		s.classes[class].expireSlots(now, &s.config)
	}
}
