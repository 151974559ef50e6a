package replication

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// A proxy in overload spends most of its CPU on packets, one for each write,
// because no owner's link to it is busy. So an owner holds the writes for a slow
// proxy briefly and sends them together (B9). See journal/back-pressure.md.

// Writes are held for half of the proxy's latency above minBatchingLatency.
const (
	minBatchingLatency = 50 * time.Millisecond
	maxBatchingDelay   = 40 * time.Millisecond
	// proxyLatencySmoothing is the inverse weight of one sample in a proxy's latency.
	proxyLatencySmoothing = 8
)

// proxyBatch is the state of an owner's link to one proxy.
type proxyBatch struct {
	meanLatency time.Duration
	// sendAt is when the held writes leave.
	sendAt time.Duration
}

// proxyBatches has the proxies that have answered, until they leave the cluster.
type proxyBatches map[clustermap.Incarnation]*proxyBatch

func (b proxyBatches) recordLatency(proxy clustermap.Incarnation, latency time.Duration) {
	batch := b[proxy]
	if batch == nil {
		batch = new(proxyBatch)
		b[proxy] = batch
	}
	// One stall must not delay the writes of the following seconds.
	latency = min(latency, minBatchingLatency+2*maxBatchingDelay)
	batch.meanLatency += (latency - batch.meanLatency) / proxyLatencySmoothing
}

// scheduleWrite returns when a new write should leave for proxy.
func (b proxyBatches) scheduleWrite(proxy clustermap.Incarnation, now time.Duration) time.Duration {
	batch := b[proxy]
	if batch == nil {
		return now
	}
	if batch.sendAt <= now {
		batch.sendAt = now + max(batch.meanLatency-minBatchingLatency, 0)/2
	}
	return batch.sendAt
}
