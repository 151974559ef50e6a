package owner

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

// Request is one call of a client. The shard owns it and its payload from Submit until Done.
type Request struct {
	Key string
	// Payload says what the request does, and gets its results.
	Payload Payload
	// ConfirmRead makes a read rely on a quorum instead of the lease.
	ConfirmRead bool
	// Unordered declares that the client submits nothing that must follow this
	// request before it completes. It allows larger forwarded batches.
	Unordered bool
	// Timeout is Config.RequestTimeout if 0.
	Timeout time.Duration
	// Deadline, if not 0, is the monotonic time at which Timeout ends at the latest. Unlike Timeout, it counts any delay before Submit.
	Deadline time.Duration
	// FinishTimeout extends Timeout for a write that has run or an acquire that has been sent.
	FinishTimeout time.Duration
	// Stages, if not nil, gets the stages of any kind of request. Unlike Acquire.Trace, it costs no allocation.
	Stages *clientapi.StageTimer
	// Done is called exactly once, under the shard's lock and possibly inside
	// Submit. It must not block or call the shard.
	Done func(*Request)

	// Err is nil or wraps one of the error classes.
	Err error
	// AttemptCount is the number of lookups that the request needed. It is 0
	// for a request that found its record on this node.
	AttemptCount int

	task *task
	// ticket, if not nil, becomes the next task.
	ticket *Ticket
	// isInternal marks the shard's own requests, which end with it.
	isInternal bool
	// isExpiryHint marks those that run in the window of expiries (H28).
	isExpiryHint bool
}

// GetAction returns how the request is routed.
func (r *Request) GetAction() clientapi.Action {
	switch r.Payload.(type) {
	case *Acquire:
		return clientapi.Acquire
	case *Release:
		return clientapi.Release
	case *Locate:
		return clientapi.Locate
	}
	return clientapi.Execute
}

// AsExecute returns the payload, or nil if that has another type.
func (r *Request) AsExecute() *Execute {
	execute, _ := r.Payload.(*Execute)
	return execute
}

// AsAcquire returns the payload, or nil if that has another type.
func (r *Request) AsAcquire() *Acquire {
	acquire, _ := r.Payload.(*Acquire)
	return acquire
}

// AsLocate returns the payload, or nil if that has another type.
func (r *Request) AsLocate() *Locate {
	locate, _ := r.Payload.(*Locate)
	return locate
}

// GetStep returns the step of an Execute or an Acquire, or else nil.
func (r *Request) GetStep() *Step {
	switch payload := r.Payload.(type) {
	case *Execute:
		return &payload.Step
	case *Acquire:
		return &payload.Step
	}
	return nil
}

// GetOperations returns those of the request's step, if it has one.
func (r *Request) GetOperations() []record.Operation {
	if step := r.GetStep(); step != nil {
		return step.Operations
	}
	return nil
}

// GetResults returns those of the request's step, if it has one.
func (r *Request) GetResults() []record.Result {
	if step := r.GetStep(); step != nil {
		return step.Results
	}
	return nil
}

// GetRequestID returns that of the request's step, if it has one.
func (r *Request) GetRequestID() string {
	if step := r.GetStep(); step != nil {
		return step.RequestID
	}
	return ""
}

func (r *Request) getMaxResultBytes() int {
	if step := r.GetStep(); step != nil {
		return step.MaxResultBytes
	}
	return 0
}

// GetToken returns the token that the request uses or ends, or 0.
func (r *Request) GetToken() uint64 {
	switch payload := r.Payload.(type) {
	case *Execute:
		return payload.Token
	case *Release:
		return payload.Token
	case *Detach:
		return payload.Token
	}
	return 0
}

// GetTurn returns the turn of an Execute, or else NoTurn.
func (r *Request) GetTurn() clientapi.Turn {
	if execute := r.AsExecute(); execute != nil {
		return execute.Turn
	}
	return clientapi.NoTurn
}

// GetHandle returns the result of an Acquire that has succeeded, or else nil.
func (r *Request) GetHandle() *Handle {
	if acquire := r.AsAcquire(); acquire != nil {
		return acquire.Handle
	}
	return nil
}

// EndsHandle reports whether the request ends its handle even if it fails (H10).
func (r *Request) EndsHandle() bool {
	switch r.Payload.(type) {
	case *Release, *Detach:
		return true
	}
	return false
}

// IsCleanup reports whether the request ends a handle or a turn. No limit refuses it, since others may wait for that.
func (r *Request) IsCleanup() bool { return r.EndsHandle() || r.GetTurn() == clientapi.EndTurn }

// getResumed returns the handle that the request resumes, or nil.
func (r *Request) getResumed() *unverifiedHandle {
	if acquire := r.AsAcquire(); acquire != nil {
		return acquire.resumed
	}
	return nil
}

// getGeneration returns that of an Acquire, or else 0.
func (r *Request) getGeneration() uint64 {
	if acquire := r.AsAcquire(); acquire != nil {
		return acquire.Generation
	}
	return 0
}
