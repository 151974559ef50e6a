package roamkv

import (
	"context"
	"errors"

	"github.com/roamkv/roamkv/internal/ownership"
	"github.com/roamkv/roamkv/internal/record"
)

// Handle is the exclusive claim of one session on a record. It keeps the
// record on its node, and is safe for concurrent use.
//
// A handle never takes its record back. After Release, after any later
// [Node.Acquire] of the key on any node, and after its node leaves the cluster,
// its operations fail with [ErrFenced].
type Handle struct {
	target
}

// Acquire moves the record to this node, fences every earlier handle for it,
// and returns a new handle. The record need not exist. Contention never
// refuses an acquire: competing calls take turns.
func (n *Node) Acquire(ctx context.Context, key string, options ...AcquireOption) (*Handle, error) {
	c := calls.Get().(*call)
	defer c.recycle()
	return n.acquire(ctx, &c.request, key, options)
}

// AcquireAndApply is [Node.Acquire] followed by changes, as one atomic step. It
// also returns the record as it was before the changes. It takes one commit,
// where an Acquire with a generation and a write take two.
//
// If a change fails, none is applied and there is no handle, but earlier handles
// are fenced. After [ErrOutcomeUnknown], all of the changes may have been applied.
func (n *Node) AcquireAndApply(ctx context.Context, key string, changes []Change, options ...AcquireOption) (handle *Handle, previous Record, err error) {
	c := calls.Get().(*call)
	defer c.recycle()
	request := &c.request
	request.Operations, request.Results = append(c.operations[:0], record.Read()), c.results[:0]
	for index := range changes {
		if err := changes[index].err; err != nil {
			return nil, Record{}, err
		}
		request.Operations = append(request.Operations, changes[index].operation)
	}
	if handle, err = n.acquire(ctx, request, key, options); err != nil {
		return nil, Record{}, err
	}
	return handle, Record{request.Results[0].Record()}, nil
}

func (n *Node) acquire(ctx context.Context, request *ownership.Request, key string, options []AcquireOption) (*Handle, error) {
	request.Action, request.Key = ownership.Acquire, key
	for _, option := range options {
		request.Generation = option.generation
	}
	if err := n.internal.Execute(ctx, request); err != nil {
		return nil, err
	}
	if _, err := summarizeResults(request.Results); err != nil {
		return nil, err
	}
	// The node has its own copy of key, so the handle does not keep the caller's alive.
	return &Handle{target{node: n, key: request.Handle.Key(), handle: request.Handle}}, nil
}

// Key returns the key of the record.
func (h *Handle) Key() string { return h.key }

// Token returns the fencing token. It is higher than that of every earlier
// handle for the key, across deletes, crashes and restarts of the cluster.
// Pass it to other systems so that they can reject a former holder too.
func (h *Handle) Token() uint64 { return h.handle.Token() }

// Lost returns a channel that is closed once the handle is fenced or released.
// On a node that is cut off, the notice can come late. Safety does not depend
// on it: the handle's operations stop succeeding at the takeover.
func (h *Handle) Lost() <-chan struct{} { return h.handle.Lost() }

// Release ends the claim, so that the record can move freely and its idle
// expiry starts. Releasing a lost handle does nothing and returns nil.
func (h *Handle) Release(ctx context.Context) error {
	request := ownership.Request{Action: ownership.Release, Key: h.key, Token: h.Token()}
	err := h.node.internal.Execute(ctx, &request)
	if errors.Is(err, ErrFenced) {
		return nil
	}
	return err
}
