package admission

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/support/quantile"
)

// window bounds one class of work in flight (B2).
//
// Work that waits for a dead or slow peer must not hold back the rest, so a slot
// expires once it is far older than the prompt latency. In overload all work is slow and
// that rises, so slots do not expire and the bound holds.
type window struct {
	class             Class
	limit, heldWeight int
	distance          *distance
	recovery          recovery
	rate              rateLimit
	// peerGrowth is the largest factor by which the size of the cluster widens the window.
	peerGrowth int
	// widenedLimit is the result of widenForLoads, or 0.
	widenedLimit int
	// competitor, if not nil, is a class whose backlog makes all work slow. This window then
	// follows that class's, because each gets throughput in proportion to its slots.
	competitor *classState
	// successor, if not nil, is the class in which this work may wait next. Its backlog closes this window.
	successor *classState
	// sentinel closes the ring of the held slots. Its newer neighbour is the oldest.
	sentinel Slot
	// promptLatency is a low quantile. Work passes through several nodes, so a few slow ones raise the median.
	medianLatency, promptLatency time.Duration
	// medianTimeout is that of the callers that have waited, or 0.
	medianTimeout time.Duration
	// stallTimeout doubles while full windows expire and nothing completes.
	stallTimeout time.Duration
	// hasFastCompletion is set if work took at most targetLatency since the last tick.
	hasFastCompletion bool
	// isBusy is the argument of Scheduler.SetBusy.
	isBusy bool
}

func (w *window) initialize(class Class, limit int, d *distance) {
	w.class, w.limit, w.distance = class, limit, d
	w.sentinel.older, w.sentinel.newer = &w.sentinel, &w.sentinel
}

func (w *window) hasFreeSlot() bool { return w.heldWeight < w.getLimit() }

func (w *window) getLimit() int {
	if next := w.successor; next != nil && next.memberCount >= max(successorQueueFactor, w.distance.getGrowth())*next.limit {
		return 0
	}
	target := policies[w.class].getTarget()
	if w.isBusy {
		target = 0 // Its latency is mostly the wait for a processor, which fewer slots would not shorten (B23).
	}
	limit := w.narrowLimit(w.limit, target)
	if c := w.competitor; c != nil && len(c.groups) > 0 {
		limit = max(limit, w.narrowLimit(min(competitorSlotRatio*c.getLimit(), c.limit), 0))
	}
	return w.limitByRate(max(limit, w.getLimitForDistance(), w.getLimitForPeers(), w.widenedLimit))
}

// getLimitForPeers returns the slots that a large cluster needs, or 0. Some of its members are always slow, and their
// work holds slots until these expire.
func (w *window) getLimitForPeers() int {
	if w.peerGrowth <= 1 || policies[w.class].roundTripCount == 0 {
		return 0
	}
	return w.limitGrowth(w.peerGrowth, policies[w.class].getGrowthTarget(w.limitTarget(policies[w.class].getTarget())))
}

// limitGrowth returns up to growth times the window's size, or 0. The added slots vanish as the prompt latency nears half of target.
func (w *window) limitGrowth(growth int, target time.Duration) int {
	if target /= 2; w.promptLatency == 0 || w.promptLatency >= target {
		return 0
	}
	return min(w.limit*growth, int(time.Duration(w.limit)*target/w.promptLatency))
}

// getLimitForDistance returns the slots that a long round trip needs, or 0. They vanish
// quickly as the latency exceeds what the round trip explains, since they then only fill queues.
func (w *window) getLimitForDistance() int {
	growth := w.distance.getGrowth()
	if growth == 1 {
		return 0
	}
	limit, explained := time.Duration(w.limit*growth), w.getExplainedLatency()
	if w.medianLatency > explained {
		limit = limit * explained / w.medianLatency * explained / w.medianLatency
	}
	return int(limit)
}

func (w *window) getExplainedLatency() time.Duration {
	// A class without a target does the work of an acquire.
	return distanceMargin * w.distance.roundTrip * time.Duration(cmp.Or(policies[w.class].roundTripCount, policies[Acquires].roundTripCount))
}

// narrowLimit lowers limit while the work is slower than target, if that is not 0, or than
// its callers' timeouts allow. On a node with little capacity, a whole window would
// queue for seconds in its peers' sockets.
func (w *window) narrowLimit(limit int, target time.Duration) int {
	if target = w.limitTarget(target); target == 0 || w.promptLatency <= target {
		return limit
	}
	return max(int(time.Duration(limit)*target/w.promptLatency), w.limit/maxNarrowing, 1)
}

// limitTarget lowers target, which is 0 if there is none, to what the callers' timeouts allow.
func (w *window) limitTarget(target time.Duration) time.Duration {
	if allowed := w.medianTimeout / timeoutMargin; allowed != 0 {
		return min(cmp.Or(target, allowed), allowed)
	}
	return target
}

func (w *window) acquireSlot(s *Slot, now time.Duration) {
	s.Release()
	*s = Slot{Partition: s.Partition, window: w, weight: 1, startedAt: now, older: w.sentinel.older, newer: &w.sentinel}
	s.link()
	w.heldWeight++
}

func (w *window) recordLatency(latency time.Duration) {
	if w.recovery.completedCount++; w.class == Writes || w.class == Commits {
		w.distance.recordCommit(latency)
	}
	w.hasFastCompletion = w.hasFastCompletion || latency <= targetLatency
	w.medianLatency, w.stallTimeout = quantile.Median.Update(w.medianLatency, latency), 0
	w.promptLatency = policies[w.class].getPromptRank().Update(cmp.Or(w.promptLatency, latency), latency)
}

func (w *window) recordTimeout(timeout time.Duration) {
	w.medianTimeout = quantile.Median.Update(cmp.Or(w.medianTimeout, timeout), timeout)
}

func (w *window) expireSlots(now time.Duration, config *Config) {
	timeout := min(max(slotTimeoutMargin*w.promptLatency, w.stallTimeout, config.MinSlotTimeout), config.MaxSlotTimeout)
	if w.rate.isActive {
		timeout = max(timeout, minLimitedSlotTimeout)
	}
	wasFull := !w.hasFreeSlot()
	w.hasFastCompletion = false
	for oldest := w.sentinel.newer; oldest != &w.sentinel && now-oldest.startedAt >= timeout; oldest = w.sentinel.newer {
		oldest.setWeight(0)
	}
	if wasFull && w.hasFreeSlot() {
		w.stallTimeout = 2 * timeout
	}
}
