//go:build !roamkv_portable

package transport

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	maxPollerCount = 8
	// A lane gets twice the pollers once one of them has been busy for half of a measurementWindow.
	// It keeps them until half as many would have been busy for under a third of the time, for minSpreadTime.
	spreadShare, mergeShare = 1.0 / 2, 1.0 / 3
	minSpreadTime           = 2 * time.Second
)

// pollerGroup divides the connections of one lane among as many pollers as its load needs. One would limit
// a busy node, while several would cost a quiet one more wake-ups. See journal/design/several-pollers.md.
type pollerGroup struct {
	transport *Transport
	lane      wire.Lane
	// pollers has nil for those that have never been needed.
	pollers []*poller
	// A connection belongs to the poller at its ordinal modulo activeCount, which is a power of two.
	activeCount atomic.Uint32
	lastOrdinal atomic.Uint32

	mutex sync.Mutex
	// busyTimes has the time that each poller has spent in rounds since windowStart.
	busyTimes            []time.Duration
	windowStart, mergeAt time.Duration
}

func startPollers(t *Transport, lane wire.Lane) (*pollerGroup, error) {
	count := 1
	for lane == wire.DataLane && 2*count <= min(runtime.GOMAXPROCS(0)/2, maxPollerCount) {
		count *= 2
	}
	g := &pollerGroup{transport: t, lane: lane, pollers: make([]*poller, count), busyTimes: make([]time.Duration, count)}
	return g, g.setActiveCount(1)
}

// setActiveCount first starts any missing pollers, since each takes descriptors. After an error the count is unchanged.
func (g *pollerGroup) setActiveCount(count uint32) (err error) {
	for index := range int(count) {
		if g.pollers[index] == nil {
			if g.pollers[index], err = startPoller(g.transport, g.lane, g, index); err != nil {
				return err
			}
		}
	}
	g.activeCount.Store(count)
	return nil
}

func (g *pollerGroup) add(c *connection) error {
	c.socket.polling.ordinal = g.lastOrdinal.Add(1)
	return g.findPoller(c).add(c)
}

func (g *pollerGroup) findPoller(c *connection) *poller {
	return g.pollers[c.socket.polling.ordinal%g.activeCount.Load()]
}

// tryRead reads on the caller's goroutine. It is for a lane with one poller.
func (g *pollerGroup) tryRead() { g.pollers[0].tryRead() }

// recordBusyTime follows a pass of the poller at index, which ended at now.
func (g *pollerGroup) recordBusyTime(index int, duration, now time.Duration) {
	if len(g.busyTimes) == 1 {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.busyTimes[index] += duration
	elapsed := now - g.windowStart
	if elapsed < measurementWindow {
		return
	}
	var total, longest time.Duration
	for _, busyTime := range g.busyTimes {
		total, longest = total+busyTime, max(longest, busyTime)
	}
	switch count := g.activeCount.Load(); {
	case float64(longest) > spreadShare*float64(elapsed):
		_ = g.setActiveCount(min(2*count, uint32(len(g.pollers)))) // The next window tries again.
		g.mergeAt = now + minSpreadTime
	case float64(total) > mergeShare*float64(elapsed)*float64(count/2):
		g.mergeAt = now + minSpreadTime
	case now >= g.mergeAt && count > 1:
		g.activeCount.Store(count / 2)
	}
	clear(g.busyTimes)
	g.windowStart = now
}
