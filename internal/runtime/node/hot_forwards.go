package node

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// forwardCounter finds out whether the node is the home or the owner of a hot key.
// Forwarded batches of many keys fill its buckets evenly.
type forwardCounter struct {
	hasBatches atomic.Bool
	buckets    [64]atomic.Int32
}

// countFrame takes any frame that the node sends or receives.
func (c *forwardCounter) countFrame(frame []byte) {
	if key, isForwarded := lookup.PeekForwardedKey(frame); isForwarded {
		c.buckets[xxh3.Hash(key)%uint64(len(c.buckets))].Add(1)
		if !c.hasBatches.Load() {
			c.hasBatches.Store(true)
		}
	}
}

// takeHottestCount estimates the batches of the busiest key since the last call.
func (c *forwardCounter) takeHottestCount() int32 {
	if !c.hasBatches.Swap(false) {
		return 0
	}
	var highest, total int32
	for index := range c.buckets {
		count := c.buckets[index].Swap(0)
		highest, total = max(highest, count), total+count
	}
	return highest - 2*(total-highest)/int32(len(c.buckets))
}
