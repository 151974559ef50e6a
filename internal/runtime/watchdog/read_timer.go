package watchdog

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/health"
)

const (
	// readTimerWindow reads give a median that a few descheduled readers do not raise.
	readTimerWindow = 9
	// probeInterval lets probes replace most of that window before a pause counts as a fault (D3).
	probeInterval = 50 * time.Millisecond
	// minReportedStall exceeds the time for which one of many readers often waits for a processor.
	minReportedStall = 250 * time.Millisecond
)

// readTimer measures how long the reads of the replica log take (D2). It takes no lock.
type readTimer struct {
	calls     StallDetector
	delays    [readTimerWindow]atomic.Int64
	readCount atomic.Uint64
	// isProbeDue asks one reader for a probe.
	isProbeDue atomic.Bool
	// Only the control loop uses nextProbeAt.
	nextProbeAt time.Duration
}

// TimeRead runs a read of the replica log, and returns the time since startedAt.
func (w *Watchdog) TimeRead(startedAt time.Duration, read func()) time.Duration {
	timer := &w.reads
	defer timer.calls.EndCall(timer.calls.BeginCall())
	read()
	delay := w.Host.GetElapsed() - startedAt
	timer.delays[timer.readCount.Add(1)%readTimerWindow].Store(int64(delay))
	return delay
}

// checkReads reports the median of the latest reads, or the age of one in progress if that is long. While
// reads are slow it adds probes, because a demoted disk gets no reads that could show whether it has recovered.
func (w *Watchdog) checkReads(now, runningTime time.Duration) {
	timer := &w.reads
	var delays [readTimerWindow]time.Duration
	for index := range delays {
		delays[index] = time.Duration(timer.delays[index].Load())
	}
	latest := delays[timer.readCount.Load()%readTimerWindow]
	slices.Sort(delays[:])
	median, stallTime := delays[readTimerWindow/2], timer.calls.measureStall(runningTime)
	reported := median
	if stallTime >= minReportedStall {
		reported = max(median, stallTime)
	}
	w.Host.SetReadDelay(reported)
	if max(median, latest) > health.SlowRead && stallTime == 0 && now >= timer.nextProbeAt {
		timer.nextProbeAt = now + probeInterval
		timer.isProbeDue.Store(true)
		w.Host.WakeReader()
	}
}

// RunDueProbe runs on a reader. It times probe if a check has asked for that.
func (w *Watchdog) RunDueProbe(probe func()) {
	if w.reads.isProbeDue.CompareAndSwap(true, false) {
		w.TimeRead(w.Host.GetElapsed(), probe)
	}
}
