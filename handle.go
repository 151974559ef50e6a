package roamkv

import (
	"context"
	"errors"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// Handle is the exclusive claim of one session on a record. It keeps the
// record on its node, and is safe for concurrent use.
//
// A handle outlasts a pause, a partition and the expulsion of its node: its
// operations wait, and then continue under the same token. It never takes its
// record back from a later [Node.Acquire]. Once it has ended, for one of the
// reasons of [LossReason], its operations fail with [ErrFenced].
type Handle struct {
	recordRef
	// buffer is what recordRef.handle points to.
	buffer owner.Handle
}

// Acquire moves the record to this node, fences every earlier handle for it,
// and returns a new handle. The record need not exist. Competing acquires
// take turns, and each waits for its turn until ctx ends.
func (n *Node) Acquire(ctx context.Context, key string, options ...AcquireOption) (*Handle, error) {
	c := acquireCalls.Get().(*acquireCall)
	defer c.recycle()
	return n.acquire(ctx, c, key, options)
}

// AcquireAndApply is [Node.Acquire] followed by changes, as one atomic step. It
// also returns the record as it was before the changes. It takes one commit,
// where an Acquire and a write take two.
//
// If a change fails, none is applied, there is no handle, and the current holder is
// undisturbed. After [ErrOutcomeUnknown], all of the changes may have been applied;
// retry with the same [WithAcquireRequestID].
func (n *Node) AcquireAndApply(ctx context.Context, key string, changes []Change, options ...AcquireOption) (handle *Handle, previous Record, err error) {
	c := acquireCalls.Get().(*acquireCall)
	defer c.recycle()
	if err = c.setChangesOfAcquire(changes); err != nil {
		return nil, Record{}, err
	}
	var results []record.Result
	if handle, err = n.acquire(ctx, c, key, options); err == nil {
		results = c.acquire.Results
	} else {
		results, err = n.internal.FindAppliedChanges(ctx, &c.request, err)
	}
	return handle, getPreviousRecord(results), err
}

// setChangesOfAcquire and getPreviousRecord keep their variables out of the frame of AcquireAndApply.
// After a crash, 100,000 callers wait in that, and each larger stack has to be allocated and copied.
//
//go:noinline
func (c *acquireCall) setChangesOfAcquire(changes []Change) (err error) {
	c.acquire.Results = c.results[:0]
	c.acquire.Operations, err = appendOperations(append(c.operations[:0], record.Read()), changes)
	return err
}

//go:noinline
func getPreviousRecord(results []record.Result) Record {
	if len(results) == 0 {
		return Record{}
	}
	return Record{results[0].Record()}
}

func (n *Node) acquire(ctx context.Context, c *acquireCall, key string, options []AcquireOption) (*Handle, error) {
	request, acquire, handle := &c.request, &c.acquire, new(Handle)
	request.Payload, request.Key, acquire.HandleBuffer = acquire, key, &handle.buffer
	var requested callbacks
	if err := applyAcquireOptions(acquire, &requested, options); err != nil {
		return nil, err
	}
	runner := requested.bindTo(acquire, handle)
	if err := n.internal.Execute(ctx, request); err != nil {
		return nil, err
	}
	if err := findFailure(acquire.Results); err != nil {
		return nil, err
	}
	// The node has its own copy of key, so the handle does not keep the caller's alive.
	handle.recordRef = recordRef{node: n, key: acquire.Handle.Key(), handle: acquire.Handle}
	runner.start()
	return handle, nil
}

// Key returns the key of the record.
func (h *Handle) Key() string { return h.key }

// Token returns the fencing token. It is higher than that of every earlier
// handle for the key, across deletes, crashes and restarts of the cluster.
// Pass it to other systems so that they can reject a former holder too.
func (h *Handle) Token() uint64 { return h.handle.Token() }

// Lost returns a channel that is closed once the handle has ended. That follows a
// takeover's commit, and can come late on a node that is cut off. Safety does not depend
// on it: the handle's operations stop succeeding at the takeover.
func (h *Handle) Lost() <-chan struct{} { return h.handle.Lost() }

// LossReason returns why the handle has ended, or [NotLost].
func (h *Handle) LossReason() LossReason { return LossReason(h.handle.LossReason()) }

// LossReason says why a handle has ended.
type LossReason uint8

// The reasons for the end of a handle.
const (
	// NotLost means that the handle has not ended.
	NotLost = LossReason(clientapi.NotLost)
	// LostByTakeover follows a later acquire of the key, on any node.
	LostByTakeover = LossReason(clientapi.TakenOver)
	// LostByRelease follows [Handle.Release], [Handle.Abandon] and [Handle.Detach].
	LostByRelease = LossReason(clientapi.Released)
	// LostByDrain follows [Node.Drain].
	LostByDrain = LossReason(clientapi.Drained)
	// LostByClose follows [Node.Close].
	LostByClose = LossReason(clientapi.Closed)
	// LostByExpiry means that the node was out of the cluster for longer than
	// the grace period or the record's idle timeout, or that the token ended
	// meanwhile and its empty record was purged.
	LostByExpiry = LossReason(clientapi.Expired)
)

// String returns "none", "takeover", "release", "drain", "close" or "expiry".
func (r LossReason) String() string { return clientapi.LossReason(r).String() }

// Release ends the handle and its token, so that the record can move freely and
// its idle expiry starts. It runs even if ctx has already ended, as in a deferred
// call, and then waits for up to [Config.Timeout].
//
// The handle ends whatever the result. After an error, [IfToken] may accept the
// token until the grace period ends or a repeated Release succeeds. If the token
// has been replaced or has ended, Release returns nil. A closed node cannot end a
// token, and returns [ErrUnavailable].
func (h *Handle) Release(ctx context.Context) error { return h.endToken(ctx, false) }

// Abandon is [Handle.Release] for a session that has failed. It causes the event
// of [WithHolderLossEvent] at once, or after an error when the grace period ends.
func (h *Handle) Abandon(ctx context.Context) error { return h.endToken(ctx, true) }

// Detach ends the handle at once, as a crash would. Its token lasts for the grace period,
// and then causes the event of [WithHolderLossEvent], unless the record is acquired first.
func (h *Handle) Detach() {
	h.node.internal.Detach(h.key, h.Token())
	h.node.internal.Flush()
}

func (h *Handle) endToken(ctx context.Context, isAbandoned bool) error {
	if ctx.Err() != nil {
		ctx = context.WithoutCancel(ctx)
	}
	request := owner.Request{Key: h.key, Payload: &owner.Release{Token: h.Token(), IsAbandoned: isAbandoned}}
	err := h.node.internal.Execute(ctx, &request)
	if errors.Is(err, ErrFenced) {
		return nil
	}
	return err
}
