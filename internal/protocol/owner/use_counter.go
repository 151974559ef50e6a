package owner

import "sync/atomic"

const useStripeBits = 5

// useCounter is the total of all uses of a shard's entries. Lock-free readers
// on different processors seldom add to the same cache line.
type useCounter [1 << useStripeBits]struct {
	_     [56]byte
	count atomic.Uint64
}

// countUse takes no lock.
func (e *entry) countUse() {
	const goldenRatio = 0x9E3779B1 // spreads the partitions of one shard, which have a common stride
	e.useCount.Add(1)
	e.shard.uses[uint32(e.partition)*goldenRatio>>(32-useStripeBits)].count.Add(1)
}

func (c *useCounter) getTotal() (total uint64) {
	for index := range c {
		total += c[index].count.Load()
	}
	return total
}
