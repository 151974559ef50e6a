package ownership

import (
	"errors"
	"math"
	"time"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/record"
)

// The error classes of a request. Test for them with errors.Is.
var (
	// ErrUnavailable means that the request was not applied and may be retried.
	ErrUnavailable = errors.New("unavailable")
	// ErrOutcomeUnknown means that the request may have been applied.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrFenced means that the token is not current. The request was not applied.
	ErrFenced = errors.New("fenced")
	// ErrStaleGeneration means that the record was acquired with a higher generation.
	ErrStaleGeneration = errors.New("stale generation")
	// ErrTooLarge means that the request or its result exceeds a size limit.
	// The request was not applied.
	ErrTooLarge = errors.New("too large")
	// ErrRequestIDReused means that the request id belongs to other operations (O16).
	// The request was not applied.
	ErrRequestIDReused = errors.New("request id reused")
)

// MaxRequestIDBytes is the size limit of Request.RequestID.
const MaxRequestIDBytes = 128

// InvalidToken is never current. With it, a request only retrieves the first results of its id.
const InvalidToken = math.MaxUint64

// Action selects what a request does.
type Action uint8

// The actions.
const (
	// Execute runs operations on a record, wherever it is.
	Execute Action = iota
	// Acquire moves a record to this node, fences its earlier handle and
	// returns a new one. An acquire that fails may still have fenced. Its
	// operations, if any, commit together with its token. If one of them fails,
	// none is applied and there is no handle, although Err is nil.
	Acquire
	// Release ends a token, on whichever node its record is.
	Release
	// Locate asks the home for a record's owner.
	Locate
)

// Turn lets a read-modify-write cycle exclude competitors, so that it does not
// starve. Turns only prevent conflicts: the write must still check the revision.
type Turn uint8

// The phases of a turn.
const (
	NoTurn Turn = iota
	// BeginTurn waits for earlier turns, then holds back other requests for the
	// record until EndTurn or Config.TurnTimeout.
	BeginTurn
	// EndTurn runs ahead of the requests that its turn holds back. It may have
	// no operations.
	EndTurn
)

// Request is one call of a client. The layer owns it from Submit until Done.
type Request struct {
	Action Action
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
	Condition Condition
	// HandleBuffer, if not nil, is an unused Handle that Acquire fills and returns. Inside
	// the caller's own object, it saves each local read a cache miss.
	HandleBuffer *Handle
	// Options are stored with the token of an Acquire.
	Options TokenOptions
	// IsAbandoned makes a Release count as the loss of the holder (H11).
	IsAbandoned bool
	// Acknowledged, if not zero, makes an Execute without operations remove that event.
	Acknowledged EventID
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
	// IsRestore marks a write of the backup that the cluster awaits (M10).
	IsRestore bool
	Turn      Turn
	// Timeout is Config.RequestTimeout if 0.
	Timeout time.Duration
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
	Location Location
	// AttemptCount is the number of lookups that the request needed. It is 0
	// for a request that found its record on this node.
	AttemptCount int

	task *task
	// isInternal marks the layer's own requests, which end with it.
	isInternal bool
	// resumed is the handle that an Acquire attaches in place of a new one (H6).
	resumed *unverifiedHandle
}

// Location describes where a record is.
type Location struct {
	Partition clustermap.PartitionID
	Home      clustermap.Incarnation
	// Owner and Sequence are 0 if the record has no owner.
	Owner    clustermap.Incarnation
	Sequence uint64
	// Token is that of the owner's current handle, or 0.
	Token uint64
}

// isReadOnly reports whether running operations can never change a record.
func isReadOnly(operations []record.Operation) bool {
	for index := range operations {
		if !operations[index].IsReadOnly() {
			return false
		}
	}
	return true
}

// estimateSize returns the approximate encoded size of operations.
func estimateSize(operations []record.Operation) int {
	size := 0
	for index := range operations {
		size += operations[index].Size()
	}
	return size
}
