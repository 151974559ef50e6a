package ownership

import (
	"github.com/roamkv/roamkv/internal/record"
)

// Handle is the right to use a record under one token, until the next acquire
// on any node. It is safe for concurrent use.
//
// An entry has at most one handle in its life, so the two share their memory.
type Handle entry

var closedChannel = func() *chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return &channel
}()

// Key returns the record's key.
func (h *Handle) Key() string { return h.key }

// Token returns the fencing token.
func (h *Handle) Token() uint64 { return h.sequence }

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
	return h.layer.readHeldEntry((*entry)(h), h.Token())
}

func (l *Layer) createHandle(e *entry, request *Request) {
	request.Handle, e.onLost = (*Handle)(e), request.OnLost
	e.hasCurrentHandle.Store(true)
	l.stats.Handles++
}

// revokeHandle ends the handle of e, if it has one, and tells its holder.
func (l *Layer) revokeHandle(e *entry) {
	if !e.hasCurrentHandle.Swap(false) {
		return
	}
	l.stats.Handles--
	if channel := e.lost.Swap(closedChannel); channel != nil {
		close(*channel)
	}
	if e.onLost != nil {
		e.onLost()
		e.onLost = nil
	}
}
