package node

import (
	"sync"
)

// broadcast wakes any number of goroutines. Its zero value is ready for use.
type broadcast struct {
	mutex sync.Mutex
	next  chan struct{}
}

// subscribe returns a channel that the next call of notify closes.
func (b *broadcast) subscribe() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

func (b *broadcast) notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}

// GetEpoch returns the epoch of the newest map, or 0 before the first.
func (n *Node) GetEpoch() uint64 {
	if current := n.core.Map(); current != nil {
		return current.Epoch
	}
	return 0
}

// publishNewMap wakes the data loop, which installs the map, and those who wait for it.
func (n *Node) publishNewMap() {
	if n.core.HasUninstalledMap() {
		n.markActive()
		n.dataSignal.Raise()
	}
	if epoch := n.GetEpoch(); n.publishedEpoch.Swap(epoch) != epoch {
		n.mapChanges.notify()
	}
}
