package roamkv

import (
	"context"
	"sync"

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
	result, err := r.runStep(ctx, option, turn, record.Read())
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

// maxOperationsPerCall covers a lock check, a revision check and one change.
const maxOperationsPerCall = 3

// call is a request together with the memory for its slices.
type call struct {
	request owner.Request
	// One of these is the payload of request.
	execute    owner.Execute
	acquire    owner.Acquire
	operations [maxOperationsPerCall]record.Operation
	results    [maxOperationsPerCall]record.Result
}

var calls = sync.Pool{New: func() any { return new(call) }}

func (c *call) recycle() {
	*c = call{}
	calls.Put(c)
}

func (r recordRef) applyChange(ctx context.Context, change Change, options []Option) (record.Result, error) {
	if change.err != nil {
		return record.Result{}, change.err
	}
	return r.runStep(ctx, mergeOptions(options), clientapi.NoTurn, change.operation)
}

// runStep is executeStep, and returns the result of the last operation.
func (r recordRef) runStep(ctx context.Context, option Option, turn clientapi.Turn, operations ...record.Operation) (record.Result, error) {
	c, err := r.executeStep(ctx, option, turn, operations)
	if err != nil {
		return record.Result{}, err
	}
	defer c.recycle()
	return c.execute.Results[len(c.execute.Results)-1], nil
}

// executeStep applies operations as one atomic step. It returns the first
// failure, or else the call, which the caller recycles.
func (r recordRef) executeStep(ctx context.Context, option Option, turn clientapi.Turn, operations []record.Operation) (*call, error) {
	if option.hasZeroRequestID {
		return nil, errZeroRequestID
	}
	c := calls.Get().(*call)
	request, execute := &c.request, &c.execute
	// A composite literal would take a copy of the request on each waiting caller's stack.
	request.Key, request.Payload, request.ConfirmRead = r.key, execute, option.confirmRead
	execute.Operations, execute.Results = c.operations[:0], c.results[:0]
	execute.RequestID, execute.Turn = option.requestID, turn
	execute.HasNoPredecessor = true
	if r.handle != nil {
		execute.Token, execute.Hint = r.handle.Token(), r.handle.GetReference()
	}
	for required := option.locks; required != nil; required = required.next {
		execute.Operations = append(execute.Operations, record.RequireLock(required.lock.Name, required.lock.Token))
	}
	execute.Operations = append(execute.Operations, operations...)
	err := r.node.internal.Execute(ctx, request)
	if err == nil {
		err = findFailure(execute.Results)
	}
	if err != nil {
		c.recycle()
		return nil, err
	}
	return c, nil
}

func findFailure(results []record.Result) error {
	for index := range results {
		if err := getResultError(&results[index]); err != nil {
			return err
		}
	}
	return nil
}
