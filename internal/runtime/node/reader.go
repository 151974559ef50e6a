package node

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/protocol/replication"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	// readerCount limits the concurrent reads of the replica log, and so the threads that a
	// hung disk can block. A node with many shards has minReadersPerShard for each.
	readerCount, minReadersPerShard = 32, 4
	// A read that takes slowReadTime has probably waited for the disk.
	slowReadTime = 100 * time.Microsecond
)

// readerPool serves one shard of the voter. It serves a burst from the page cache with one reader, which takes the
// shard's mutex once for readerCount reads. More would only contend for it. Each
// slow read adds a reader, so all of them serve a burst from the disk. See
// journal/design/disk-reads.md.
type readerPool struct {
	shardIndex int
	signal     wakeup.Signal
	isWaking   atomic.Bool
	// nextWakeAt is the elapsed time from which a waiting read needs another reader.
	nextWakeAt atomic.Int64
	// hasWork is set unless waiting and finished are empty.
	hasWork atomic.Bool

	_        cpu.CacheLinePad
	mutex    sync.Mutex
	buffer   [readerCount]*replication.Read
	waiting  []*replication.Read
	finished []core.FinishedRead
}

func newReaderPools(shardCount int) (pools []*readerPool) {
	for index := range shardCount {
		pools = append(pools, &readerPool{shardIndex: index, signal: wakeup.NewSignal()})
	}
	return pools
}

func (n *Node) requestReaders() {
	for _, pool := range n.readers {
		n.requestReader(pool)
	}
}

// requestReader wakes a reader if a read is waiting, unless one is making progress.
func (n *Node) requestReader(pool *readerPool) {
	hasWork := pool.hasWork.Load() || n.core.GetReadingShards().Contains(pool.shardIndex)
	if hasWork && int64(n.clock.getElapsed()) >= pool.nextWakeAt.Load() && pool.isWaking.CompareAndSwap(false, true) {
		pool.signal.Raise()
	}
}

func (n *Node) runReader(pool *readerPool) {
	for {
		select {
		case <-pool.signal:
			pool.isWaking.Store(false)
			n.serveReads(pool)
			n.Flush()
			n.watchdog.RunDueProbe(n.replicas.ProbeRead)
		case <-n.closed:
			return
		}
	}
}

// serveReads returns when no read is waiting. Until then, replies share system
// calls, for at most a tick.
func (n *Node) serveReads(pool *readerPool) {
	var result core.FinishedRead
	for isSlow := false; ; {
		if result.Read = n.takeRead(pool, &result, isSlow); result.Read == nil {
			return
		}
		startedAt := n.clock.getElapsed()
		if isSlow {
			pool.nextWakeAt.Store(0)
			n.requestReader(pool)
		} else {
			pool.nextWakeAt.Store(int64(startedAt + slowReadTime))
		}
		isSlow = n.watchdog.TimeRead(startedAt, func() {
			result.Copy, result.Found, result.Err = n.replicas.GetInto(result.Read.Buffer, result.Read.Partition, result.Read.Key)
		}) >= slowReadTime
	}
}

// takeRead records previous, unless its Read is nil, and returns the next read or nil.
func (n *Node) takeRead(pool *readerPool, previous *core.FinishedRead, wasSlow bool) (next *replication.Read) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if previous.Read != nil {
		pool.finished = append(pool.finished, *previous)
	}
	if len(pool.waiting) == 0 {
		pool.waiting = n.exchangeReads(pool, pool.buffer[:])
	} else if wasSlow || previous.Read == nil { // A new reader follows one that is blocked.
		n.exchangeReads(pool, nil)
	}
	if len(pool.waiting) > 0 {
		next, pool.waiting[0], pool.waiting = pool.waiting[0], nil, pool.waiting[1:]
	} else {
		pool.nextWakeAt.Store(0)
	}
	if hasWork := len(pool.waiting)+len(pool.finished) > 0; hasWork != pool.hasWork.Load() {
		pool.hasWork.Store(hasWork)
	}
	return next
}

// exchangeReads requires the pool's mutex, so it keeps other readers asleep.
func (n *Node) exchangeReads(pool *readerPool, buffer []*replication.Read) []*replication.Read {
	pool.nextWakeAt.Store(int64(n.clock.getElapsed() + tickInterval))
	taken := n.core.ExchangeReads(pool.shardIndex, pool.finished, buffer)
	clear(pool.finished)
	pool.finished = pool.finished[:0]
	return taken
}
