package owner

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// Payload is a pointer to an Execute, Acquire, Release, Detach, Acknowledge, Locate or Describe.
type Payload interface{ isPayload() }

// Step is operations that run atomically on one record.
type Step struct {
	Operations []record.Operation
	// RequestID, if not empty, makes a repeat of Operations on any node return
	// the first results, for Config.RetryWindow (O14).
	RequestID string
	// MaxResultBytes, if not 0, makes the step fail with a ResultSizeError, and apply nothing, if the
	// values of its results are larger. Format 5 does not forward it.
	MaxResultBytes int
	// Results gets one element for each operation. Its capacity is reused.
	Results []record.Result
}

// Execute runs a step on a record, wherever it is. Without operations, it only
// makes the record's owner commit whatever has expired (H12).
type Execute struct {
	Step
	// Token, if not 0, is that of the local handle through which the step runs.
	Token uint64
	// Hint, if it is the request's record, saves the lookup of the key. It has no other effect.
	Hint Reference
	Turn clientapi.Turn
	// HasNoPredecessor declares that the client has no earlier request in progress. A read may
	// then overtake the requests that a turn of this node holds back.
	HasNoPredecessor bool
	// KeepsOwner forbids moving the record from its owner to this node (O12).
	KeepsOwner bool
	// IsRestore marks a write of the backup that the cluster awaits (M10).
	IsRestore bool
}

// Acquire moves a record to this node, fences its earlier handle and returns a new one. Its step commits
// with its token. If an operation fails, nothing is applied and there is no handle, although the request has no error.
type Acquire struct {
	Step
	// Generation, if not 0, fails the acquire if the record has been acquired with a higher one.
	Generation uint64
	// Condition fails the acquire with ErrFenced unless it holds.
	Condition clientapi.Condition
	// Options are stored with the token.
	Options clientapi.TokenOptions

	// SubmittedAt, if not 0, is the monotonic time at which the acquire was passed to the node (H24).
	SubmittedAt time.Duration
	// MaxInputAge is an upper bound on how long it has waited in this node before
	// SubmittedAt, as in a socket's buffer, a pipeline or a pause.
	MaxInputAge time.Duration
	// MinInputAge is a lower bound on the same time.
	MinInputAge time.Duration
	// ConnectionID, if not 0, is shared by the acquires that one client has sent in order. They never refuse each other.
	ConnectionID uint64
	// IsCancelled, if not nil, is called like Request.Done just before the acquire runs.
	// If it returns true, the request ends as by Cancel (H23).
	IsCancelled func() bool
	// AwaitsDelivery promises a call of Handle.MarkDelivered or Shard.DiscardHandle for the result (H22).
	AwaitsDelivery bool
	// AbortReply, if not nil, is called like Request.Done if a record has waited too long for either call.
	// DiscardHandle must then follow, unless the reply has been sent (H25).
	AbortReply func(*Handle)

	// OnChange, if not nil, is called like Request.Done when the record has changed other
	// than through the handle (N1, N2).
	OnChange func(*Handle)
	// OnLost, if not nil, is called likewise when the handle ends.
	OnLost func(*Handle)
	// Trace, if not nil, gets the stages of the acquire.
	Trace *clientapi.Trace
	// HandleBuffer, if not nil, is an unused Handle that becomes the result. Inside
	// the caller's own object, it saves each local read a cache miss.
	HandleBuffer *Handle
	// Handle is the result.
	Handle *Handle

	// resumed, if not nil, is attached in place of a new handle (H6).
	resumed *unverifiedHandle
}

func (a *Acquire) isCancelled() bool { return a.IsCancelled != nil && a.IsCancelled() }

// Release ends a token, on whichever node its record is (H10).
type Release struct {
	Token uint64
	// IsAbandoned makes it count as the loss of the holder (H11).
	IsAbandoned bool
}

// Detach ends the local handle of Token, as Shard.Detach does. It succeeds only
// if that handle was current, and ends it even if it times out.
type Detach struct{ Token uint64 }

// Acknowledge removes an event from its record (H11).
type Acknowledge struct{ ID clientapi.EventID }

// Locate asks the home for a record's owner.
type Locate struct {
	// Location is the result.
	Location clientapi.Location
}

// detachToken is a call of the detach queue (H18).
type detachToken struct{ detachment lookup.Detachment }

func (*Execute) isPayload()     {}
func (*Acquire) isPayload()     {}
func (*Release) isPayload()     {}
func (*Detach) isPayload()      {}
func (*Acknowledge) isPayload() {}
func (*Locate) isPayload()      {}
func (*detachToken) isPayload() {}
