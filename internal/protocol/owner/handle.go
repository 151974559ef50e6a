package owner

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

// Handle is the right to use a record under one token. It is current while it
// has an entry, unverified from when its record leaves the node until it resumes (H6),
// and finally ended. It is safe for concurrent use.
type Handle struct {
	// entry is nil unless the handle is current.
	entry atomic.Pointer[entry]
	token uint64
	key   string
	// connectionID is that of the acquire.
	connectionID uint64
	// lost is nil until someone asks for the channel or the handle ends.
	lost atomic.Pointer[chan struct{}]
	// state has the clientapi.LossReason and the flags below. With a word more, the public handle would take the next size class.
	state atomic.Uint32
	// acquiredAt is in Unix seconds.
	acquiredAt uint32
	onLost     func(*Handle)
	onChange   func(*Handle)
	// unproven is nil unless an event has depended on the delivery of token (H25).
	unproven *unprovenToken
}

// The parts of Handle.state.
const (
	lossReasonMask = 0xff
	// awaitsFirstWriteFlag is set from an acquire without changes until a write has run (B2).
	awaitsFirstWriteFlag = 1 << 8
	// armedInheritanceFlag is set if the acquire has left armed an event of an earlier token (H22).
	armedInheritanceFlag = 1 << 9
	// undeliveredFlag is set from an acquire with Request.AwaitsDelivery until MarkDelivered.
	undeliveredFlag = 1 << 10
)

func (h *Handle) hasFlag(flag uint32) bool { return h.state.Load()&flag != 0 }

func (h *Handle) setFlag(flag uint32, isSet bool) {
	if isSet {
		h.state.Or(flag)
	} else {
		h.state.And(^flag)
	}
}

// EndedHandleCounts is indexed by clientapi.LossReason.
type EndedHandleCounts [clientapi.Expired + 1]uint64

var closedChannel = func() *chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return &channel
}()

// Key returns the record's key.
func (h *Handle) Key() string { return h.key }

// Token returns the fencing token.
func (h *Handle) Token() uint64 { return h.token }

// MarkDelivered declares that Shard.DiscardHandle will not be called for h. If it returns true,
// the caller must submit a request through h, which then writes that to the record (H22).
func (h *Handle) MarkDelivered() (needsRequest bool) {
	h.setFlag(undeliveredFlag, false)
	return h.hasFlag(armedInheritanceFlag)
}

// IsUndelivered reports whether h still awaits MarkDelivered.
func (h *Handle) IsUndelivered() bool { return h.hasFlag(undeliveredFlag) }

// Lost returns a channel that is closed when the handle ends.
func (h *Handle) Lost() <-chan struct{} {
	if h.lost.Load() == nil {
		channel := make(chan struct{})
		h.lost.CompareAndSwap(nil, &channel)
	}
	return *h.lost.Load()
}

// LossReason returns NotLost until the handle has ended.
func (h *Handle) LossReason() clientapi.LossReason {
	return clientapi.LossReason(h.state.Load() & lossReasonMask)
}

// Read returns the committed record if the handle is current and the node can
// answer from memory. Otherwise the caller must submit the read.
func (h *Handle) Read() (record.Record, bool) {
	if e := h.entry.Load(); e != nil {
		return e.shard.readHeldEntry(e, h.token)
	}
	return "", false
}

// end tells the holder of a handle that is no longer current or unverified.
func (h *Handle) end(reason clientapi.LossReason, handles *unverifiedHandles) {
	handles.endedCounts[reason]++
	handles.unsent.addIfUnsent(h)
	for state := h.state.Load(); !h.state.CompareAndSwap(state, state&^lossReasonMask|uint32(reason)); {
		state = h.state.Load()
	}
	if channel := h.lost.Swap(closedChannel); channel != nil {
		close(*channel)
	}
	if h.onLost != nil {
		h.onLost(h)
	}
	h.onLost, h.onChange = nil, nil
}

// handleTable has the current and the unverified handles of a shard.
type handleTable struct {
	*shardState
	entries *entryTable
	process *Process
	// unverified belongs to process.
	unverified *unverifiedHandles
	sweep      resumeSweep
	memory     *memoryAccount
}

func (t *handleTable) setHandle(e *entry, h *Handle) {
	t.memory.countBytes(e, -1)
	e.handle = h
	t.memory.countBytes(e, 1)
}

func (t *handleTable) attachHandle(e *entry, h *Handle) {
	h.acquiredAt = cmp.Or(h.acquiredAt, uint32(t.now.Cluster/time.Second))
	t.setHandle(e, h)
	e.token.Store(h.token)
	h.entry.Store(e)
	t.stats.Handles++
}

// takeHandle removes the handle from e and returns it, or returns nil.
func (t *handleTable) takeHandle(e *entry) *Handle {
	h := e.handle
	if h != nil {
		t.setHandle(e, nil)
		e.token.Store(0)
		h.entry.Store(nil)
		t.stats.Handles--
	}
	return h
}

// revokeHandle ends the handle of e, if it has one.
func (t *handleTable) revokeHandle(e *entry, reason clientapi.LossReason) {
	if h := t.takeHandle(e); h != nil {
		h.end(reason, t.unverified)
	}
}

// endLocalHandle ends the current or unverified handle that has token, and reports
// whether there was one. It queues the token, since no write that ends it has committed (H18).
func (t *handleTable) endLocalHandle(key string, token uint64, reason clientapi.LossReason) bool {
	if e := t.entries.find(key); e != nil && e.hasHandle(token) {
		h := e.handle
		t.revokeHandle(e, reason)
		t.process.queueDetachment(e.key, makeDetachment(h))
		return true
	}
	return t.process.EndUnverified(key, token, reason)
}

// Detach ends a handle at once but leaves its token valid for the grace period,
// so that a conditional acquire can continue the session (H18). It reports whether
// the node had the handle.
func (shard *Shard) Detach(key string, token uint64) bool {
	hadHandle := shard.beginCall() && shard.handles.endLocalHandle(key, token, clientapi.Released)
	if hadHandle {
		shard.admitWaitingWork()
	}
	return hadHandle
}
