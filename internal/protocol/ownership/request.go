package ownership

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// Request is one call of a client. The layer owns it from Submit until Done.
type Request struct {
	Action clientapi.Action
	Key    string
	// Operations run as one atomic step.
	Operations []record.Operation
	// Token, if not 0, is the token of the local handle through which Execute
	// runs, or that Release ends.
	Token uint64
	// RequestID, if not empty, makes a repeat of Operations on any node return
	// the first results, for Config.RetryWindow (O14).
	RequestID string
	// Generation, if not 0, makes Acquire fail if the record has been acquired
	// with a higher one.
	Generation uint64
	// Condition makes Acquire fail with ErrFenced unless it holds.
	Condition clientapi.Condition
	// HandleBuffer, if not nil, is an unused Handle that Acquire fills and returns. Inside
	// the caller's own object, it saves each local read a cache miss.
	HandleBuffer *Handle
	// Options are stored with the token of an Acquire.
	Options clientapi.TokenOptions
	// AwaitsDelivery promises a call of Handle.MarkDelivered or Layer.DiscardHandle for the result of an Acquire (H22).
	AwaitsDelivery bool
	// IsCancelled, if not nil, is called like Done just before an Acquire runs.
	// If it returns true, the request ends as by Cancel (H23).
	IsCancelled func() bool
	// IsAbandoned makes a Release count as the loss of the holder (H11).
	IsAbandoned bool
	// DetachesHandle makes an Execute without operations end the handle of Token, as Layer.Detach
	// does. It succeeds only if that handle was current, and ends it even if it times out.
	DetachesHandle bool
	// Acknowledged, if not zero, makes an Execute without operations remove that event.
	Acknowledged clientapi.EventID
	// OnChange, if not nil, is called like Done when the record has changed other
	// than through the acquired handle (N1, N2).
	OnChange func(*Handle)
	// OnLost, if not nil, is called like Done when the acquired handle ends.
	OnLost func(*Handle)
	// ConfirmRead makes a read rely on a quorum instead of the lease.
	ConfirmRead bool
	// Unordered declares that the client submits nothing that must follow this
	// request before it completes. It allows larger forwarded batches.
	Unordered bool
	// HasNoPredecessor declares that the client has no earlier request in progress. A read may
	// then overtake the requests that a turn of this node holds back.
	HasNoPredecessor bool
	// KeepsOwner forbids moving the record from its owner to this node (O12).
	KeepsOwner bool
	// IsRestore marks a write of the backup that the cluster awaits (M10).
	IsRestore bool
	Turn      clientapi.Turn
	// Timeout is Config.RequestTimeout if 0.
	Timeout time.Duration
	// Deadline, if not 0, is the monotonic time at which Timeout ends at the latest. Unlike Timeout, it counts any delay before Submit.
	Deadline time.Duration
	// SubmittedAt, if not 0, is the monotonic time at which an Acquire was passed to the node (H24).
	SubmittedAt time.Duration
	// ConnectionID, if not 0, is shared by the acquires that one client has sent in order. They never refuse each other (H24).
	ConnectionID uint64
	// MaxInputAge is an upper bound on how long an Acquire has waited in this node before
	// SubmittedAt, as in a socket's buffer, a pipeline or a pause.
	MaxInputAge time.Duration
	// FinishTimeout extends Timeout for a write that has run or an acquire that has been sent.
	FinishTimeout time.Duration
	// Trace, if not nil, gets the stages of an Acquire.
	Trace *clientapi.Trace
	// Done is called exactly once, under the layer's lock and possibly inside
	// Submit. It must not block or call the layer.
	Done func(*Request)

	// Err is nil or wraps one of the error classes.
	Err error
	// Results has one element for each operation. Its capacity is reused.
	Results []record.Result
	// Handle is the result of Acquire.
	Handle *Handle
	// Location is the result of Locate.
	Location clientapi.Location
	// AttemptCount is the number of lookups that the request needed. It is 0
	// for a request that found its record on this node.
	AttemptCount int

	task *task
	// isInternal marks the layer's own requests, which end with it.
	isInternal bool
	// resumed is the handle that an Acquire attaches in place of a new one (H6).
	resumed *unverifiedHandle
	// detached, if not zero, is the only effect of an Execute without operations (H18).
	detached lookup.Detachment
}
