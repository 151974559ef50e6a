package roamkv

import (
	"context"
	"errors"

	"github.com/roamkv/roamkv/internal/ownership"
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
	request := ownership.Request{Action: ownership.Acquire, Key: key}
	for _, option := range options {
		request.Generation = option.generation
	}
	if err := n.internal.Execute(ctx, &request); err != nil {
		return nil, err
	}
	return &Handle{target{node: n, key: key, handle: request.Handle}}, nil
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
