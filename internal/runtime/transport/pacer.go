package transport

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	// pacingInterval is the least time between two polls. An idle runtime sleeps
	// in whole milliseconds, so a short interval costs no extra wake-ups: it lets
	// the poll share whichever wake-up comes first.
	pacingInterval = 100 * time.Microsecond
	// denseInterval is the time between two polls under PaceForLatency from
	// minDenseRate frames per second, at which so short a round finds several. A
	// voter's reply then reaches a quieter owner before that owner's next poll.
	denseInterval = 400 * time.Microsecond
	minDenseRate  = 6000
	// maxPromptFlushes is the number of calls of FlushSoon between two polls that
	// write at once.
	maxPromptFlushes = 4
	// measurementWindow is the time over which the pacer measures the frame rate.
	measurementWindow = 50 * time.Millisecond
	// trialWindow replaces it when pacing begins, so that a failed trial delays few calls.
	trialWindow = 10 * time.Millisecond
	// minPacedRate is the frames per second from which a round finds several.
	minPacedRate = 1000
	// minRetainedShare is the share of the frame rate that pacing must retain.
	minRetainedShare = 0.6
	// After maxPacedTime the pacer measures the unpaced rate again.
	maxPacedTime = 5 * time.Second
	// maxTrialDelay bounds the back-off after pacing has lowered the rate.
	maxTrialDelay = 4 * time.Second
)

// Pacing is how much latency a node may trade for CPU.
type Pacing int32

const (
	// NoPacing handles each packet as it arrives.
	NoPacing Pacing = iota
	// PaceForLatency polls on a timer, which is short on a busy node.
	PaceForLatency
	// PaceForCPU polls about once a millisecond.
	PaceForCPU
)

// pacer decides whether the data lane is polled on a timer instead of on every
// packet, as a network card moderates its interrupts. A wake-up costs several
// times as much CPU as the frame that causes it.
//
// Pacing adds up to a millisecond to each hop. Traffic from many independent
// devices does not notice, but clients that wait for each reply would slow down.
// So the pacer tries it, and keeps it only while the frame rate holds.
// See journal/write-path.md and journal/pacing.md.
type pacer struct {
	origin   time.Time
	allowed  atomic.Int32 // a Pacing
	isPacing atomic.Bool
	// isFlushPending is set while a caller of FlushSoon is about to flush.
	isFlushPending atomic.Bool
	// flushCount counts the calls of FlushSoon since the last round.
	flushCount atomic.Int32

	// Only the poller's goroutine uses the rest.
	windowStart time.Duration
	frameCount  uint64
	unpacedRate float64
	isDense     bool
	isTrial     bool
	// switchAt is the earliest start of pacing or, while pacing, its latest end.
	switchAt   time.Duration
	trialDelay time.Duration
}

// recordRound counts the frames of one poll, and reports whether the next one
// should follow a timer.
func (p *pacer) recordRound(frameCount uint64, now time.Duration) bool {
	p.frameCount += frameCount
	if elapsed := now - p.windowStart; elapsed >= measurementWindow || p.isTrial && elapsed >= trialWindow {
		rate := float64(p.frameCount) / elapsed.Seconds()
		isPacing := p.decidePacing(rate, now)
		p.isTrial = !p.isPacing.Swap(isPacing) && isPacing
		p.isDense = rate >= minDenseRate && p.getAllowed() == PaceForLatency
		p.windowStart, p.frameCount = now, 0
	}
	p.flushCount.Store(0)
	return p.isPacing.Load()
}

func (p *pacer) decidePacing(rate float64, now time.Duration) (isPacing bool) {
	switch {
	case p.getAllowed() == NoPacing:
		return false
	case !p.isPacing.Load():
		if rate < minPacedRate || now < p.switchAt {
			return false
		}
		p.unpacedRate, p.switchAt = rate, now+maxPacedTime
		return true
	case rate < minRetainedShare*p.unpacedRate:
		p.switchAt = now + p.trialDelay
		p.trialDelay = min(max(4*p.trialDelay, measurementWindow), maxTrialDelay)
		return false
	case now >= p.switchAt:
		return false
	default:
		p.trialDelay /= 2
		return true
	}
}

func (p *pacer) getAllowed() Pacing { return Pacing(p.allowed.Load()) }

// AllowPacing sets how the node may trade latency for CPU. At first it may not.
func (t *Transport) AllowPacing(pacing Pacing) { t.pacer.allowed.Store(int32(pacing)) }

// FlushSoon is Flush for callers that each send little. The first few calls
// between two polls write at once. Later ones share a write: the next poll's
// while pacing, and otherwise that of a caller who first lets the others run.
func (t *Transport) FlushSoon() {
	p := &t.pacer
	switch {
	case t.dirtyLinks[wire.DataLane].isEmpty():
	case p.flushCount.Add(1) <= maxPromptFlushes:
		t.Flush()
	case p.isPacing.Load():
	case p.isFlushPending.CompareAndSwap(false, true):
		runtime.Gosched()
		p.isFlushPending.Store(false)
		t.Flush()
	}
}
