package node

import (
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// readerCount limits the concurrent reads of the replica log, and so the threads
// that a hung disk can block. See journal/disk-reads.md.
const readerCount = 32

// readerPool wakes one reader at a time, which wakes the next before it reads. So
// few readers serve a burst from the page cache, and all of them one from the disk.
type readerPool struct {
	signal   wakeup.Signal
	isWaking atomic.Bool
}

// requestReader wakes a reader if the voter has a queued read.
func (n *Node) requestReader() {
	if n.core.HasQueuedRead() && n.readers.isWaking.CompareAndSwap(false, true) {
		n.readers.signal.Raise()
	}
}

func (n *Node) runReader() {
	for {
		select {
		case <-n.readers.signal:
			n.readers.isWaking.Store(false)
		case <-n.closed:
			return
		}
		for read := n.core.TakeRead(); read != nil; read = n.core.TakeRead() {
			n.requestReader()
			copied, found, err := n.replicas.Get(read.Partition, read.Key)
			n.core.OnRead(read, copied, found, err)
			// Replies share system calls while reads are queued, for at most a tick.
			if !n.core.HasQueuedRead() {
				n.Flush()
			}
		}
	}
}
