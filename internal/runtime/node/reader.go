package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/protocol/replication"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	// readerCount limits the concurrent reads of the replica log, and so the threads
	// that a hung disk can block.
	readerCount = 32
	// A read that takes slowReadTime has probably waited for the disk.
	slowReadTime = 100 * time.Microsecond
)

// readerPool serves a burst from the page cache with one reader, which takes the
// voter's mutex once for readerCount reads. More would only contend for it. Each
// slow read adds a reader, so all of them serve a burst from the disk. See
// journal/design/disk-reads.md.
type readerPool struct {
	signal   wakeup.Signal
	isWaking atomic.Bool
	// nextWakeAt is the elapsed time from which a waiting read needs another reader.
	nextWakeAt atomic.Int64
	// hasWork is set unless waiting and finished are empty.
	hasWork atomic.Bool

	mutex    sync.Mutex
	buffer   [readerCount]*replication.Read
	waiting  []*replication.Read
	finished []core.FinishedRead
}

// requestReader wakes a reader if a read is waiting, unless one is making progress.
func (n *Node) requestReader() {
	pool := &n.readers
	if (pool.hasWork.Load() || n.core.HasQueuedRead()) && int64(n.clock.getElapsed()) >= pool.nextWakeAt.Load() && pool.isWaking.CompareAndSwap(false, true) {
		pool.signal.Raise()
	}
}

func (n *Node) runReader() {
	for {
		select {
		case <-n.readers.signal:
			n.readers.isWaking.Store(false)
			n.serveReads()
			n.Flush()
			n.watchdog.RunDueProbe(n.replicas.ProbeRead)
		case <-n.closed:
			return
		}
	}
}

// serveReads returns when no read is waiting. Until then, replies share system
// calls, for at most a tick.
func (n *Node) serveReads() {
	var result core.FinishedRead
	for isSlow := false; ; {
		if result.Read = n.takeRead(&result, isSlow); result.Read == nil {
			return
		}
		startedAt := n.clock.getElapsed()
		if isSlow {
			n.readers.nextWakeAt.Store(0)
			n.requestReader()
		} else {
			n.readers.nextWakeAt.Store(int64(startedAt + slowReadTime))
		}
		isSlow = n.watchdog.TimeRead(startedAt, func() {
			result.Copy, result.Found, result.Err = n.replicas.Get(result.Read.Partition, result.Read.Key)
		}) >= slowReadTime
	}
}

// takeRead records previous, unless its Read is nil, and returns the next read or nil.
func (n *Node) takeRead(previous *core.FinishedRead, wasSlow bool) (next *replication.Read) {
	pool := &n.readers
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if previous.Read != nil {
		pool.finished = append(pool.finished, *previous)
	}
	if len(pool.waiting) == 0 {
		pool.waiting = n.exchangeReads(pool.buffer[:])
	} else if wasSlow || previous.Read == nil { // A new reader follows one that is blocked.
		n.exchangeReads(nil)
	}
	if len(pool.waiting) > 0 {
		next, pool.waiting[0], pool.waiting = pool.waiting[0], nil, pool.waiting[1:]
	} else {
		pool.nextWakeAt.Store(0)
	}
	pool.hasWork.Store(len(pool.waiting)+len(pool.finished) > 0)
	return next
}

// exchangeReads requires the pool's mutex, so it keeps other readers asleep.
func (n *Node) exchangeReads(buffer []*replication.Read) []*replication.Read {
	pool := &n.readers
	pool.nextWakeAt.Store(int64(n.clock.getElapsed() + tickInterval))
	taken := n.core.ExchangeReads(pool.finished, buffer)
	clear(pool.finished)
	pool.finished = pool.finished[:0]
	return taken
}
