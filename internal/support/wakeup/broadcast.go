package wakeup

import "sync"

// Broadcast wakes any number of goroutines. Its zero value is ready for use.
type Broadcast struct {
	mutex sync.Mutex
	next  chan struct{}
}

// Subscribe returns a channel that the next call of Notify closes.
func (b *Broadcast) Subscribe() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

// Notify wakes those that have subscribed since its last call.
func (b *Broadcast) Notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}
