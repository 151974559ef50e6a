package node

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// loadSmoothingTime hides the idle moments of a saturated node, in which it waits for a peer.
const loadSmoothingTime = 200 * time.Millisecond

// processorLoad estimates the share of the processors that is not available to further work (B7).
// It is not safe for concurrent use.
type processorLoad struct {
	share                  float64
	sampledAt, processTime time.Duration
}

// newCapacityCheck returns the hasSpareCapacity of the pacer of n. Retries displace no work on a node
// that lacks most members, because no request can succeed there. The application may keep its processors busy.
func newCapacityCheck(n *Node) func(cycleTime time.Duration) bool {
	var load processorLoad
	return func(cycleTime time.Duration) bool {
		return load.sampleIdleness(n.clock.getElapsed(), cycleTime) || !n.core.IsBacklogged() || lacksMembers(n)
	}
}

// sampleIdleness reports whether over half of the processors' time has recently been idle.
// now is an elapsed time, and cycleTime that of the pacer's last round and its sleep for roundInterval.
func (l *processorLoad) sampleIdleness(now, cycleTime time.Duration) (isIdle bool) {
	processTime := readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
	l.addSample(now-l.sampledAt, (processTime-l.processTime)/time.Duration(runtime.GOMAXPROCS(0)), cycleTime)
	l.sampledAt, l.processTime = now, processTime
	return l.isIdle()
}

// addSample takes the mean busyTime of a processor in interval. The process's own CPU time
// does not show that others take its cores, but a slow cycle does.
func (l *processorLoad) addSample(interval, busyTime, cycleTime time.Duration) {
	share := max(busyTime, cycleTime-roundInterval).Seconds() / max(interval, roundInterval).Seconds()
	l.share += (share - l.share) * min(interval.Seconds()/loadSmoothingTime.Seconds(), 1)
}

func (l *processorLoad) isIdle() bool { return l.share < 0.5 }
