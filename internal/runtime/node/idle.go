package node

import (
	"time"

	"github.com/roamkv/roamkv/internal/runtime/watchdog"
)

// A tick wakes up to four threads, and ticks are most of what an idle node costs.
// So a node that sends no data frames ticks less often. Only background work is
// then waiting, because whatever has a short timeout begins with a frame. See
// journal/design/overload.md.

const (
	idleTickInterval = watchdog.MaxCheckInterval / 2
	// activeTickCount outlasts a first retransmission.
	activeTickCount = 20
)

func (n *Node) isIdle() bool { return n.activeTicks.Load() == 0 }

// markActive makes both loops tick at tickInterval for activeTickCount ticks.
func (n *Node) markActive() {
	if n.activeTicks.Load() != activeTickCount && n.activeTicks.Swap(activeTickCount) == 0 {
		n.dataSignal.Raise()
		n.controlSignal.Raise()
	}
}

// countActiveTick must be called only by the data loop.
func (n *Node) countActiveTick() {
	if n.needsSync() || n.core.IsDraining() {
		n.markActive()
	} else if !n.isIdle() {
		n.activeTicks.Add(-1)
	}
}

func (n *Node) getDataTickInterval() time.Duration {
	if n.isIdle() {
		return idleTickInterval
	}
	return tickInterval
}

func (n *Node) getControlTickInterval() time.Duration {
	if n.isIdle() {
		return min(max(n.core.GetMembershipIdleTime(), tickInterval), idleTickInterval)
	}
	return tickInterval
}

// adjustableTicker keeps its phase while its interval stays the same.
type adjustableTicker struct {
	*time.Ticker
	interval time.Duration
}

func newAdjustableTicker() adjustableTicker {
	return adjustableTicker{time.NewTicker(tickInterval), tickInterval}
}

func (t *adjustableTicker) setInterval(interval time.Duration) {
	if interval != t.interval {
		t.interval = interval
		t.Reset(interval)
	}
}
