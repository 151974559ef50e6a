package main

import (
	"context"
	"sync"
	"time"

	"github.com/roamkv/roamkv"
)

const (
	// minOutage is below the time after which a load balancer gives up on a silent broker.
	minOutage = time.Second
	// outageCheckInterval is below the interval of the load balancer's checks.
	outageCheckInterval = minOutage / 10
)

// outageDetector knows whether the broker was recently paused or failed its probe. A load
// balancer closes the connections of such a broker, although their devices are alive.
type outageDetector struct {
	node *roamkv.Node

	mutex               sync.Mutex
	checkedAt, outageAt time.Time
}

// startOutageDetector returns a detector that checks node until ctx ends.
func startOutageDetector(ctx context.Context, node *roamkv.Node) *outageDetector {
	d := &outageDetector{node: node, checkedAt: time.Now()}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(outageCheckInterval) {
			d.checkForOutage()
		}
	}()
	return d
}

// checkForOutage reports whether there was an outage within gracePeriod.
func (d *outageDetector) checkForOutage() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	const acceptingCount = 1 // The load balancer may have another broker.
	now := time.Now()
	if now.Sub(d.checkedAt) > minOutage || d.node.ProbeState(acceptingCount) == roamkv.ProbeFailed {
		d.outageAt = now
	}
	d.checkedAt = now
	return now.Sub(d.outageAt) < gracePeriod
}
