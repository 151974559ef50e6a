package roamkv

import (
	"context"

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
	if option == (Option{confirmRead: option.confirmRead}) && turn == clientapi.NoTurn && ctx.Err() == nil {
		if encoded, ok := r.readLocal(ctx, option.confirmRead); ok {
			return encoded, nil
		}
	}
	c := r.prepareRead(option, turn)
	c.executeStep(ctx)
	result, err := c.finishStep()
	return result.Record(), err
}

// readLocal returns the record if this node may answer from its memory, under its lease or after a round of the read barrier.
func (r recordRef) readLocal(ctx context.Context, distrustsLease bool) (encoded record.Record, isRead bool) {
	switch {
	case distrustsLease:
	case r.handle != nil:
		encoded, isRead = r.handle.Read()
	default:
		encoded, isRead = r.node.internal.ReadLocal(r.key)
	}
	if isRead {
		return encoded, true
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
