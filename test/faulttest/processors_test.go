package faulttest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// A node that has shrunk to one processor must keep its lease through a burst,
// while GOMAXPROCS grows and falls again, and through a crash at that moment.
func TestBurstOnOneProcessorExpelsNobody(t *testing.T) {
	// The burst would starve other scenarios on a small machine.
	runScenario(t, clusterOptions{nodeCount: 3, isSerial: true}, func(c *cluster) {
		scaled := c.nodes[2]
		for _, crashed := range [][]*node{nil, {c.nodes[0]}} {
			c.waitUntil("GOMAXPROCS of "+scaled.name+" is 1", func() bool { return scaled.readGauge(processorGauge) == 1 })
			c.network.resetSilence()
			before := c.waitUntilHealthy()
			stop := scaled.startBurst()
			for _, n := range crashed {
				n.kill()
			}
			// Whether it grows depends on the processor time that the machine grants.
			maxCount := 1.0
			for deadline := time.Now().Add(faultDuration); time.Now().Before(deadline); time.Sleep(renewalInterval) {
				maxCount = max(maxCount, scaled.readGauge(processorGauge))
			}
			stop()
			c.logEvent("GOMAXPROCS of %s reached %.0f", scaled, maxCount)
			c.repairAll()
			c.requireNoExpulsion(before, crashed...)
		}
	})
}

const processorGauge = "go_sched_gomaxprocs_threads"

// startBurst keeps the node busy with reads that cost it more than its clients.
func (n *node) startBurst() (stop func()) {
	const clientCount, fieldCount, pipelineDepth = 16, 4000, 256
	ctx, cancel := context.WithCancel(n.cluster.t.Context())
	client, key := n.getRedisClient(), newKey("burst")
	fields := make([]any, 2*fieldCount)
	for index := range fields {
		fields[index] = index
	}
	n.cluster.waitUntil(key+" is written", func() bool { return client.HSet(ctx, key, fields...).Err() == nil })
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				// Reads may fail during the crash.
				_, _ = client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
					for range pipelineDepth {
						pipeline.HExists(ctx, key, "absent")
					}
					return nil
				})
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}
