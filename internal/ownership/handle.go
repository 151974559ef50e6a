package ownership

import (
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/record"
)

// Handle is the right to use a record under one token, until the next acquire
// on any node. It is safe for concurrent use.
type Handle struct {
	layer *Layer
	entry *entry
	// lost is nil until someone asks for the channel or the handle ends.
	lost   atomic.Pointer[chan struct{}]
	onLost func()
}

var closedChannel = func() *chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return &channel
}()

// Key returns the record's key.
func (h *Handle) Key() string { return h.entry.key }

// Token returns the fencing token.
func (h *Handle) Token() uint64 { return h.entry.sequence }

// Lost returns a channel that is closed when the handle ends.
func (h *Handle) Lost() <-chan struct{} {
	if h.lost.Load() == nil {
		channel := make(chan struct{})
		h.lost.CompareAndSwap(nil, &channel)
	}
	return *h.lost.Load()
}

// Read returns the committed record if the handle is current and the node can
// answer from memory. Otherwise the caller must submit the read.
func (h *Handle) Read() (record.Record, bool) {
	return h.layer.readHeldEntry(h.entry, h.Token())
}

func (l *Layer) createHandle(e *entry, request *Request) {
	request.Handle = &Handle{layer: l, entry: e, onLost: request.OnLost}
	e.handle.Store(request.Handle)
	l.stats.Handles++
}

// revokeHandle ends the handle of e, if it has one, and tells its holder.
func (l *Layer) revokeHandle(e *entry) {
	h := e.handle.Swap(nil)
	if h == nil {
		return
	}
	l.stats.Handles--
	if channel := h.lost.Swap(closedChannel); channel != nil {
		close(*channel)
	}
	if h.onLost != nil {
		h.onLost()
	}
}
