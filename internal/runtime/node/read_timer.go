package node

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
	calls     stallDetector
	delays    [readTimerWindow]atomic.Int64
	readCount atomic.Uint64
	// isProbeDue asks one reader for a probe.
	isProbeDue atomic.Bool
	// Only the control loop uses nextProbeAt.
	nextProbeAt time.Duration
}

// timeRead runs read, and returns its duration.
func (n *Node) timeRead(startedAt time.Duration, read func()) time.Duration {
	timer := &n.readers.timer
	defer timer.calls.endCall(timer.calls.beginCall())
	read()
	delay := n.clock.getElapsed() - startedAt
	timer.delays[timer.readCount.Add(1)%readTimerWindow].Store(int64(delay))
	return delay
}

// checkReads reports the median of the latest reads, or the age of one in progress if that is long. While
// reads are slow it adds probes, because a demoted disk gets no reads that could show whether it has recovered.
func (n *Node) checkReads(now time.Duration) {
	timer := &n.readers.timer
	var delays [readTimerWindow]time.Duration
	for index := range delays {
		delays[index] = time.Duration(timer.delays[index].Load())
	}
	latest := delays[timer.readCount.Load()%readTimerWindow]
	slices.Sort(delays[:])
	median, stallTime := delays[readTimerWindow/2], timer.calls.measureStall(now)
	reported := median
	if stallTime >= minReportedStall {
		reported = max(median, stallTime)
	}
	n.core.GetLinkMonitor().SetReadDelay(reported)
	if max(median, latest) > health.SlowRead && stallTime == 0 && now >= timer.nextProbeAt {
		timer.nextProbeAt = now + probeInterval
		timer.isProbeDue.Store(true)
		n.readers.signal.Raise()
	}
}

// runDueProbe runs on a reader.
func (n *Node) runDueProbe() {
	if n.readers.timer.isProbeDue.CompareAndSwap(true, false) {
		n.timeRead(n.clock.getElapsed(), n.replicas.ProbeRead)
	}
}
