package transport

import (
	"sync"
	"sync/atomic"
)

const (
	// A background frame waits for another frame to its peer for up to
	// maxBackgroundTicks, while its link holds less than maxBackgroundBytes.
	maxBackgroundTicks = 10
	maxBackgroundBytes = 32 << 10
)

// backgroundLinks lists the links that may hold only background frames.
type backgroundLinks struct {
	tick  atomic.Uint64
	mutex sync.Mutex
	links []*link
	// reusableLinks belongs to the caller of TickBackground.
	reusableLinks []*link
}

// add requires the mutex of l.
func (b *backgroundLinks) add(l *link) {
	if !l.isBackground {
		l.isBackground = true
		b.mutex.Lock()
		b.links = append(b.links, l)
		b.mutex.Unlock()
	}
}

// TickBackground sends the background frames that have waited for ten of its
// calls. One goroutine must call it regularly.
func (t *Transport) TickBackground() {
	b := &t.background
	tick := b.tick.Add(1)
	if tick%(maxBackgroundTicks/2) != 0 {
		return
	}
	b.mutex.Lock()
	links := b.links
	b.links = b.reusableLinks[:0]
	b.mutex.Unlock()
	for _, l := range links {
		l.mutex.Lock()
		l.isBackground = false
		if l.queue != nil && tick-l.queuedAtTick <= maxBackgroundTicks/2 {
			b.add(l)
			l.mutex.Unlock()
			continue
		}
		l.flushAndUnlock()
	}
	b.reusableLinks = links
}
