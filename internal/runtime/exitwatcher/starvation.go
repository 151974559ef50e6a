package exitwatcher

import (
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/protocol/health"
)

// Goroutines have no priorities, so a host's own goroutines can keep the node from
// renewing its lease for seconds. The kernel schedules the watcher separately. It
// tells the leader that such a node runs, unlike a frozen or dead one (M14).

const (
	// pollInterval also bounds the delay after a wake of the futex that nobody awaited.
	pollInterval = 60 * time.Millisecond
	// starvedPollCount polls outlast the interval between the ticks of an idle node.
	starvedPollCount = 2
	// A process is busy if it uses a busyDivisor-th of a processor.
	busyDivisor = 5
)

// RecordTick shows the watcher that membership has run and has sent its messages. isStarved
// says that they, or their replies, may still be waiting for a goroutine that gets no processor.
func (l *Link) RecordTick(rate health.HeartbeatRate, isStarved bool) {
	l.page.isStarved.Store(isStarved)
	l.page.heartbeatRate.Store(uint32(rate))
	l.page.tickCount.Add(1)
	runtime.KeepAlive(l)
}

// processID identifies a process to those in the same PID namespace.
type processID struct {
	PID       int
	Namespace string
}

var getOwnProcessID = sync.OnceValue(func() processID {
	namespace, _ := os.Readlink("/proc/self/ns/pid") // A kernel without namespaces lacks the link.
	return processID{os.Getpid(), namespace}
})

func (p processID) isVisible() bool { return p.PID != 0 && p.Namespace == getOwnProcessID().Namespace }

// starvationDetector samples the node's process at every poll.
type starvationDetector struct {
	tickCount        uint64
	cpuTime          unix.Timespec
	stalledPollCount int
	heartbeatAt      time.Time
	// wasStarved lasts from a starvation notice until the node ticks without an overdue grant.
	wasStarved bool
}

// selectNotice returns the frame to send at this poll, or nil. Heartbeats tell the leader
// that a silence of the watcher means a lost machine. So a watcher that could not report
// a starvation sends none.
func (d *starvationDetector) selectNotice(current *plan, shared *page) []byte {
	previousCPUTime := d.cpuTime
	if d.isStarved(current.Process, shared.tickCount.Load()) {
		d.wasStarved = true
		return current.StarvationNotice
	}
	rate := health.HeartbeatRate(shared.heartbeatRate.Load())
	isGrantOverdue := rate != health.RareHeartbeats
	d.wasStarved = d.wasStarved && (isGrantOverdue || d.stalledPollCount > 0)
	// The readers of a busy process can wait for seconds after its control loop and its probe run again.
	mayBeStarved := shared.isStarved.Load() || d.wasStarved && d.cpuTime.Nano()-previousCPUTime.Nano() >= int64(pollInterval/busyDivisor)
	// After one poll without a tick, the process may be frozen. The next poll shows whether it uses the CPU.
	if isGrantOverdue && mayBeStarved && d.stalledPollCount < starvedPollCount && current.Process.isVisible() {
		d.wasStarved = true
		return current.StarvationNotice
	}
	isDue := rate == health.FrequentHeartbeats || rate == health.RareHeartbeats && time.Since(d.heartbeatAt) >= health.HeartbeatInterval
	if !isDue || d.stalledPollCount > 0 || !current.Process.isVisible() {
		return nil
	}
	d.heartbeatAt = time.Now()
	return current.Heartbeat
}

// isStarved reports whether the process uses the CPU but has stopped ticking.
func (d *starvationDetector) isStarved(process processID, tickCount uint64) bool {
	previous, isVisible := d.cpuTime, process.isVisible()
	hasCPUTime := isVisible && unix.ClockGettime(getCPUClockID(process.PID), &d.cpuTime) == nil
	if tickCount != d.tickCount || !isVisible {
		d.tickCount, d.stalledPollCount = tickCount, 0
		return false
	}
	d.stalledPollCount++
	return hasCPUTime && d.stalledPollCount >= starvedPollCount && d.cpuTime != previous
}

// getCPUClockID is clock_getcpuclockid(3) on Linux.
func getCPUClockID(pid int) int32 {
	const schedulerClock = 2
	return int32(^pid<<3 | schedulerClock)
}
