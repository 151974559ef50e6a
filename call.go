package roamkv

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// After a crash, 100,000 callers may wait in one node. Each then has a call, and a stack that must be copied
// if it outgrows 4 KiB. So a call is prepared by functions that have returned before its caller waits.

// maxOperationsPerCall covers one change, and a read or a check. Further operations need an allocation.
const maxOperationsPerCall = 2

// call is a request together with the memory for the slices of its step.
type call struct {
	request    owner.Request
	operations [maxOperationsPerCall]record.Operation
	results    [maxOperationsPerCall]record.Result
}

type acquireCall struct {
	call
	acquire owner.Acquire
}

// stepCall applies operations as one atomic step.
type stepCall struct {
	call
	execute owner.Execute
	node    *node.Node
}

var (
	acquireCalls = sync.Pool{New: func() any { return new(acquireCall) }}
	stepCalls    = sync.Pool{New: func() any { return new(stepCall) }}
)

func (c *acquireCall) recycle() {
	*c = acquireCall{}
	acquireCalls.Put(c)
}

func (c *stepCall) recycle() {
	*c = stepCall{}
	stepCalls.Put(c)
}

// prepareStep returns a call that must be recycled. An invalid one has its error already.
func (r *recordRef) prepareStep(option Option, turn clientapi.Turn, operations ...record.Operation) *stepCall {
	c := stepCalls.Get().(*stepCall)
	request, execute := &c.request, &c.execute
	c.node, request.Key, request.Payload, request.ConfirmRead = r.node.internal, r.key, execute, option.confirmRead
	execute.Operations, execute.Results = c.operations[:0], c.results[:0]
	execute.RequestID, execute.Turn = option.requestID, turn
	execute.HasNoPredecessor = true
	if option.hasZeroRequestID {
		request.Err = errZeroRequestID
	}
	if r.handle != nil {
		execute.Token, execute.Hint = r.handle.Token(), r.handle.GetReference()
	}
	for required := option.locks; required != nil; required = required.next {
		execute.Operations = append(execute.Operations, record.RequireLock(required.lock.Name, required.lock.Token))
	}
	execute.Operations = append(execute.Operations, operations...)
	return c
}

//go:noinline
func (r *recordRef) prepareChange(change *Change, options []Option) *stepCall {
	c := r.prepareStep(mergeOptions(options), clientapi.NoTurn, change.operation)
	if change.err != nil {
		c.request.Err = change.err
	}
	return c
}

//go:noinline
func (r *recordRef) prepareRead(option Option, turn clientapi.Turn) *stepCall {
	return r.prepareStep(option, turn, record.Read())
}

// errDrainedRepeat is not retryable, because a handle cannot change its node.
var errDrainedRepeat = fmt.Errorf("%w: the node has stopped, and cannot tell whether an earlier call with this request id was applied; "+
	"continue the session on another node, and repeat the call there with the same id", ErrDrained)

// executeStep is followed by checkStep or finishStep. It is inlined, so a waiting caller has no frame for it.
func (c *stepCall) executeStep(ctx context.Context) {
	if c.request.Err == nil {
		c.request.Err = c.node.Execute(ctx, &c.request)
	}
}

// checkStep returns the first failure of the step.
func (c *stepCall) checkStep() error {
	switch err := c.request.Err; {
	case err == nil:
		return findFailure(c.execute.Results)
	case errors.Is(err, ErrDrained) && errors.Is(err, ErrUnavailable):
		return errDrainedRepeat
	default:
		return err
	}
}

// finishStep is checkStep, and returns the result of the last operation. It recycles c.
func (c *stepCall) finishStep() (result record.Result, err error) {
	if err = c.checkStep(); err == nil {
		result = c.execute.Results[len(c.execute.Results)-1]
	}
	c.recycle()
	return result, err
}

func findFailure(results []record.Result) error {
	for index := range results {
		if err := getResultError(&results[index]); err != nil {
			return err
		}
	}
	return nil
}
