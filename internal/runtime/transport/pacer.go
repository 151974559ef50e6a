package transport

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	// minPollPause follows even a round that outlasts its period, so that the sync
	// loop and the callers get a turn on a busy processor.
	minPollPause = 100 * time.Microsecond
	// maxImmediateFlushes is the number of calls of FlushSoon between two polls that
	// write at once.
	maxImmediateFlushes = 4
	// measurementWindow is the time over which the pacer measures the frame rate.
	measurementWindow = 50 * time.Millisecond
	// trialWindow replaces it when pacing begins, so that a failed trial delays few calls.
	trialWindow = 10 * time.Millisecond
	// minPacedRate is the frames per second from which a round finds several. It exceeds the two
	// acknowledgements in each round that one sequential caller gets, whose rate pacing would only lower.
	minPacedRate = 2500
	// minRetainedShare is the share of the frame rate that pacing must retain.
	minRetainedShare = 0.6
	// After maxPacedTime the pacer measures the unpaced rate again.
	maxPacedTime = 5 * time.Second
	// maxTrialDelay bounds the back-off after pacing has lowered the rate.
	maxTrialDelay = 4 * time.Second
)

// pacer decides whether the data lane is polled on a timer instead of on every
// packet, as a network card moderates its interrupts. A wake-up costs several
// times as much CPU as the frame that causes it.
//
// Pacing adds up to one period to each hop. Traffic from many independent
// devices does not notice, but clients that wait for each reply would slow down.
// So the pacer tries it, and keeps it only while the frame rate holds.
// See journal/design/write-path.md and journal/design/pacing.md.
type pacer struct {
	origin   time.Time
	period   atomic.Int64 // a time.Duration
	isPacing atomic.Bool
	// skipsTrials is set while the traffic is known to come from many independent callers.
	skipsTrials atomic.Bool
	// isFlushPending is set while a caller of FlushSoon is about to flush.
	isFlushPending atomic.Bool
	// flushCount counts the calls of FlushSoon since the last round.
	flushCount atomic.Int32

	writeSpacing atomic.Int64 // a time.Duration
	// frameCount counts the frames of all pollers since windowStart.
	frameCount atomic.Uint64

	// Only the first poller's goroutine uses the rest.
	windowStart time.Duration
	// startWriteCount is the number of all writes before windowStart.
	startWriteCount uint64
	unpacedRate     float64
	isTrial         bool
	// switchAt is the earliest start of pacing or, while pacing, its latest end.
	switchAt   time.Duration
	trialDelay time.Duration
}

// recordRound follows a poll, and reports whether the next one
// should follow a timer.
func (p *pacer) recordRound(now time.Duration, writeCount uint64) bool {
	if elapsed := now - p.windowStart; elapsed >= measurementWindow || p.isTrial && elapsed >= trialWindow {
		rate := float64(p.frameCount.Swap(0)) / elapsed.Seconds()
		isPacing := p.decidePacing(rate, now)
		p.isTrial = !p.isPacing.Swap(isPacing) && isPacing
		p.adjustSpacing(float64(writeCount-p.startWriteCount) / elapsed.Seconds())
		p.windowStart, p.startWriteCount = now, writeCount
	}
	p.flushCount.Store(0)
	return p.isPacing.Load()
}

func (p *pacer) decidePacing(rate float64, now time.Duration) (isPacing bool) {
	switch {
	case p.getPeriod() == 0:
		return false
	case p.skipsTrials.Load() && rate >= minPacedRate:
		p.trialDelay = 0
		return true
	case !p.isPacing.Load():
		if rate < minPacedRate || now < p.switchAt {
			return false
		}
		p.unpacedRate, p.switchAt = rate, now+maxPacedTime
		return true
	case rate < max(minRetainedShare*p.unpacedRate, minPacedRate):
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

func (p *pacer) getPeriod() time.Duration { return time.Duration(p.period.Load()) }

// IsPacing reports whether a poll follows within a period, after which the Handler gets HandleBatchEnd even if no frame has arrived.
func (t *Transport) IsPacing() bool { return t.pacer.isPacing.Load() }

// AllowPacing lets a busy data lane be polled only once in each period. With 0,
// the initial value, each packet is handled as it arrives. With skipsTrials, a drop of the rate does not end the pacing.
func (t *Transport) AllowPacing(period time.Duration, skipsTrials bool) {
	t.pacer.period.Store(int64(period))
	t.pacer.skipsTrials.Store(skipsTrials)
}

// FlushSoon is Flush for callers that each send little. The first few calls
// between two polls write at once. Later ones share a write: the next poll's
// while pacing, and otherwise that of a caller who first lets the others run.
func (t *Transport) FlushSoon() {
	p := &t.pacer
	switch {
	case t.dirtyLinks[wire.DataLane].isEmpty():
	case p.flushCount.Add(1) <= maxImmediateFlushes:
		t.Flush()
	case p.isPacing.Load():
	case p.isFlushPending.CompareAndSwap(false, true):
		runtime.Gosched()
		p.isFlushPending.Store(false)
		t.Flush()
	}
}
