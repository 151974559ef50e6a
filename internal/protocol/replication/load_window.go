package replication

import (
	"cmp"
	"container/list"
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/quantile"
)

// A marker shows only that a voter has queued a load's read, and the owner's slots expire. So this
// file bounds the loads in flight to each replica set (B18). Safety does not depend on it.

const (
	// A load leaves its window after loadSlotTimeout, since only its partition may be blocked.
	// A window that has been idle for as long is forgotten.
	loadSlotTimeout = 2 * time.Second
	// never is the retransmitAt of a load that waits.
	never = time.Duration(math.MaxInt64)
)

// loadWindow has the loads whose partitions have the same oldest set.
type loadWindow struct {
	setID            uint64
	limit, heldCount int
	medianLatency    time.Duration
	usedAt           time.Duration
	// waiting has a *request for each load without a slot, oldest first.
	waiting list.List
}

// loadSlot is the state of a load in its window.
type loadSlot struct {
	// window is nil once the slot has been freed.
	window *loadWindow
	// element is nil unless the load waits.
	element *list.Element
	// enteredAt is when the load got its slot.
	enteredAt time.Duration
}

// loadWindows has a slice besides the map, so that ticks are deterministic.
type loadWindows struct {
	all   []*loadWindow
	bySet map[uint64]*loadWindow
}

// getWindow returns the window of the oldest set of configuration, which has the records that have not been copied.
func (w *loadWindows) getWindow(configuration *clustermap.Partition, initialLimit int) *loadWindow {
	members := configuration.Voters
	if len(configuration.ClosedSets) > 0 {
		members = configuration.ClosedSets[0].Members
	}
	// The sum ignores the order of the members. Sets whose sums collide share a window.
	var setID uint64
	for index := range members {
		mixed := uint64(members[index].Incarnation) * 0x9e3779b97f4a7c15
		setID += mixed ^ mixed>>32
	}
	window := w.bySet[setID]
	if window == nil {
		window = &loadWindow{setID: setID, limit: initialLimit}
		w.bySet[setID], w.all = window, append(w.all, window)
	}
	return window
}

// hasPromptSet reports whether a set that has recently had loads has none waiting.
func (w *loadWindows) hasPromptSet() bool {
	return slices.ContainsFunc(w.all, func(window *loadWindow) bool { return window.waiting.Len() == 0 })
}

// admitLoad reports whether the new load has a slot. If not, it waits.
func (c *Client) admitLoad(load *request, now time.Duration) bool {
	window := c.loadWindows.getWindow(c.getConfiguration(load), c.config.InitialLoadWindow)
	load.slot, window.usedAt = loadSlot{window: window, enteredAt: now}, now
	if window.heldCount < window.limit && window.waiting.Len() == 0 {
		window.heldCount++
		return true
	}
	load.slot.element, load.retransmitAt = window.waiting.PushBack(load), never
	c.stats.DelayedLoads++
	return false
}

func (s *loadSlot) isWaiting() bool { return s.element != nil }

// getMedianLatency returns that of the load's set, or 0 if the load is in no window.
func (s *loadSlot) getMedianLatency() time.Duration {
	if s.window == nil {
		return 0
	}
	return s.window.medianLatency
}

func (s *loadSlot) release() {
	if s.isWaiting() {
		s.window.waiting.Remove(s.element)
	} else if s.window != nil {
		s.window.heldCount--
	}
	*s = loadSlot{}
}

// finishLoadSlot adapts the window to a load that has completed or expired, and passes its slot on.
// The target follows the prompt latency, so distance or an overload of all sets is left to the owner's windows (B2).
// readTime is LoadReply.ReadTime, or 0 without a reply.
func (c *Client) finishLoadSlot(load *request, readTime, now time.Duration) {
	window := load.slot.window
	if window == nil {
		return
	}
	latency := now - load.slot.enteredAt
	target := max(c.config.MaxRetransmitTimeout/2, hedgeMargin*c.promptLatency)
	// Fewer loads shorten the queue of a disk, but hardly that of a saturated node, where they would only lose their share.
	maxLatency := max(target, c.config.MaxRetransmitTimeout)
	if 2*readTime >= latency || c.clusterMap.GetFormatVersion() < wire.Format7 {
		target = min(max(c.config.RetransmitTimeout, latencyMargin*c.promptLatency), target)
		maxLatency = target
	}
	if latency >= maxLatency {
		window.limit = max(window.limit-1, c.config.MinLoadWindow)
	} else if latency <= target && 2*window.heldCount >= window.limit {
		window.limit++
	}
	window.medianLatency = quantile.Median.Update(cmp.Or(window.medianLatency, latency), latency)
	load.slot.release()
	c.startWaitingLoads(window, now)
}

func (c *Client) startWaitingLoads(window *loadWindow, now time.Duration) {
	for window.waiting.Len() > 0 && window.heldCount < window.limit {
		load := window.waiting.Remove(window.waiting.Front()).(*request)
		load.slot = loadSlot{window: window, enteredAt: now}
		window.heldCount++
		c.beginAttempt(load, now)
		c.requests.reschedule(load)
	}
}

// tickLoadWindows fills the slots of cancelled loads, and forgets the idle windows.
func (c *Client) tickLoadWindows(now time.Duration) {
	windows := &c.loadWindows
	windows.all = slices.DeleteFunc(windows.all, func(window *loadWindow) bool {
		c.startWaitingLoads(window, now)
		isIdle := window.heldCount == 0 && now-window.usedAt >= loadSlotTimeout
		if isIdle {
			delete(windows.bySet, window.setID)
		}
		return isIdle
	})
}
