package roamkv

import (
	"context"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// recordRef is a record, addressed by key or through a handle. Every operation is
// written once, as a method of recordRef. Handle embeds them, and Node delegates.
type recordRef struct {
	node *Node
	key  string
	// handle is nil for an operation by key.
	handle *owner.Handle
}

// read returns the record, from local memory if nothing requires a request.
func (r recordRef) read(ctx context.Context, option Option, turn clientapi.Turn) (record.Record, error) {
	option.requestID, option.hasZeroRequestID = "", false
	var timeout time.Duration
	if option == (Option{confirmRead: option.confirmRead}) && turn == clientapi.NoTurn && ctx.Err() == nil {
		encoded, remainingTimeout, isRead := r.readLocal(ctx, option.confirmRead)
		if isRead {
			return encoded, nil
		}
		timeout = remainingTimeout
	}
	c := r.prepareRead(option, turn)
	c.request.Timeout = timeout
	c.executeStep(ctx)
	result, err := c.finishStep()
	return result.Record(), err
}

// readLocal returns the record if this node may answer from its memory, under its lease or after a round of the read barrier.
// Otherwise it returns the timeout of the request.
func (r recordRef) readLocal(ctx context.Context, distrustsLease bool) (encoded record.Record, timeout time.Duration, isRead bool) {
	switch {
	case distrustsLease:
	case r.handle != nil:
		encoded, isRead = r.handle.Read()
	default:
		encoded, isRead = r.node.internal.ReadLocal(r.key)
	}
	if isRead {
		return encoded, 0, true
	}
	return r.node.internal.ReadAfterRound(ctx, r.findReference())
}

func (r recordRef) findReference() owner.Reference {
	if r.handle != nil {
		return r.handle.GetReference()
	}
	return r.node.internal.FindReference(r.key, 0)
}

func (r recordRef) applyChange(ctx context.Context, change Change, options []Option) (record.Result, error) {
	c := r.prepareChange(&change, options)
	c.executeStep(ctx)
	return c.finishStep()
}
