package node

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// Goroutines have no priorities, so in overload the control loop and the control
// lane's reader wait behind thousands of callers, for longer than a lease lasts.
// The data path therefore watches the control loop, and starts a substitute for
// a tick that is overdue. See journal/design/overload.md.

const (
	// maxControlDelay is the age of the last tick from which the next is overdue.
	maxControlDelay = 5 * tickInterval / 2
	// maxSubstituteTicks limits the substitutes that have begun and not ended,
	// because they were preempted.
	maxSubstituteTicks = 16
	// minSubstituteInterval keeps a burst of callers from starting one each.
	minSubstituteInterval = time.Millisecond
)

// runControlLoop drives membership. It has a goroutine of its own because it
// must never wait for data traffic.
func (n *Node) runControlLoop() {
	ticker := newAdjustableTicker()
	defer ticker.Stop()
	for ; ; n.runControlHook() {
		select {
		case <-ticker.C:
			n.controlTickedAt.Store(int64(n.clock.getElapsed()))
			n.checkHealth()
			n.tickControl()
			ticker.setInterval(n.getControlTickInterval())
		case <-n.controlSignal:
			n.flushControl()
			ticker.setInterval(tickInterval)
		case <-n.closed:
			return
		}
	}
}

// checkHealth runs on the control loop, which waits for neither the replica log
// nor the data path (M8).
func (n *Node) checkHealth() {
	now := n.clock.getElapsed()
	n.watchdog.Check(now)
	n.monitor.CheckLease(now)
	n.monitor.CheckBacklog(now)
	n.checkContact()
}

func (n *Node) runControlHook() {
	if hook := n.controlHook.Load(); hook != nil {
		(*hook)()
	}
}

// tickControl reads before it ticks, so that a peer whose frames have arrived
// does not count as silent.
func (n *Node) tickControl() {
	n.transport.PollControl()
	if n.watchdog.GetDataPathError() == nil { // Without ticks, the node neither renews nor leads.
		n.core.TickMembership()
	}
	n.flushControl()
	if n.exitWatcher != nil {
		n.exitWatcher.RecordTick(n.core.GetHeartbeatRate(), n.watchdog.IsStarved())
	}
}

func (n *Node) flushControl() {
	if n.controlLoopback.deliver(maxLoopbackRounds, n.receiveFromSelf) {
		n.controlSignal.Raise()
	}
	n.transport.FlushLane(wire.ControlLane)
	n.publishNewMap()
}

// expediteControl starts a substitute if the control loop's tick is overdue. The
// scheduler runs the newest goroutine next, so call it just before blocking. If
// another goroutine displaces the substitute, the next caller starts one more.
func (n *Node) expediteControl() {
	if n.isIdle() || !n.isControlOverdue(n.controlTickedAt.Load()) {
		return
	}
	if now := n.clock.getElapsed(); now-time.Duration(n.substituteStartedAt.Load()) > minSubstituteInterval {
		n.substituteStartedAt.Store(int64(now))
		go n.substituteControlTick()
	}
}

func (n *Node) isControlOverdue(tickedAt int64) bool {
	return n.clock.getElapsed()-time.Duration(tickedAt) > maxControlDelay
}

func (n *Node) substituteControlTick() {
	tickedAt := n.controlTickedAt.Load()
	isFirst := n.isControlOverdue(tickedAt) && n.controlTickedAt.CompareAndSwap(tickedAt, int64(n.clock.getElapsed()))
	if isFirst && n.substituteTicks.TryAcquire(1) {
		defer n.substituteTicks.Release(1)
		n.tickControl()
	}
}
