package roamkv

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// The error classes say what became of an operation that did not succeed. Test
// for them with [errors.Is]. If the context ended, the error also matches the
// context's error.
var (
	// ErrUnavailable means that this call was certainly not applied, and may succeed
	// if it is retried. It says nothing about earlier calls with its request id.
	ErrUnavailable = clientapi.ErrUnavailable

	// ErrDiskFull is an ErrUnavailable for a call that would need space on a disk that has
	// reached its reserve. Reads and deletes still work, and it ends when they or an operator have freed space.
	ErrDiskFull = clientapi.ErrDiskFull

	// ErrOutcomeUnknown means that the operation may have been applied. The
	// node resolves such doubts by itself until the timeout, so this is rare.
	// Retry with the same [WithRequestID]. A read does not settle it, because the
	// operation may still be applied afterwards. An acquire may have fenced the previous handle.
	ErrOutcomeUnknown = clientapi.ErrOutcomeUnknown

	// ErrRequestIDExpired is an ErrOutcomeUnknown that no retry can resolve, because
	// the store can no longer tell whether a call with this [WithRequestID] was applied.
	// Stop retrying, and read the record to decide whether to use a new id.
	ErrRequestIDExpired = clientapi.ErrRequestIDExpired

	// ErrFenced means that the handle is no longer current. The operation was
	// not applied, and the handle will never work again.
	ErrFenced = clientapi.ErrFenced

	// ErrDrained means that [Node.Drain], and no takeover, has ended the handle. Such an
	// call was not applied, and [IfToken] continues the session on another node. The error also
	// matches ErrFenced, unless the call has a request id and the node has stopped. An earlier call
	// with that id may then have been applied, so repeat it with the same id through the new handle.
	ErrDrained = clientapi.ErrDrained

	// ErrAlreadyApplied means that an earlier AcquireAndApply with the same
	// [WithAcquireRequestID] applied the changes, but that its generation or token
	// no longer allows a handle.
	ErrAlreadyApplied = node.ErrAlreadyApplied
)

// These errors reject an operation, which then changes nothing.
var (
	// ErrStaleGeneration reports an Acquire below the record's generation.
	ErrStaleGeneration = clientapi.ErrStaleGeneration

	// ErrTooLarge reports a key, record, lock or request id above its limit, or a call with too much work.
	ErrTooLarge = clientapi.ErrTooLarge

	// ErrRequestIDReused reports a [WithRequestID] that another operation, or one
	// with other arguments, has used on the same key. That earlier call has run, and
	// its changes remain. All Updates count as equal.
	ErrRequestIDReused = clientapi.ErrRequestIDReused

	// ErrInvalidRequestID reports the zero [RequestID], or a text that [ParseRequestID] does not accept.
	ErrInvalidRequestID = clientapi.ErrInvalidRequestID

	// ErrWrongType reports a field or queue operation on a byte string, or the reverse.
	ErrWrongType = record.ErrWrongType

	// ErrNotInteger reports an increment of a field that is not an integer.
	ErrNotInteger = record.ErrNotInteger

	// ErrOverflow reports an increment beyond the range of int64.
	ErrOverflow = record.ErrOverflow

	// ErrInvalidExpiry reports a duration that is not positive or is too long.
	ErrInvalidExpiry = record.ErrInvalidExpiry

	// ErrLocked reports a Lock of a lock that another holder has.
	ErrLocked = record.ErrLocked

	// ErrMismatch reports a [CompareAndSwap] or [CompareAndSwapField] change that did not swap.
	ErrMismatch = record.ErrMismatch

	// ErrQueueFull reports an [EnqueueWithLimit] whose entry was rejected.
	ErrQueueFull = record.ErrQueueFull

	// ErrQueueReset reports a cursor of an earlier queue of the key.
	// Read again from the zero cursor.
	ErrQueueReset = record.ErrQueueReset

	// ErrCursorRequired reports a text that [ParseQueueCursor] does not accept, such as a sequence number.
	ErrCursorRequired = record.ErrCursorRequired

	// ErrLockNotHeld reports an operation whose [WithLock] has ended.
	ErrLockNotHeld = record.ErrLockNotHeld
)

// The errors of a node's life cycle.
var (
	// ErrClusterExists reports a [CreateCluster] on a DataDir that is not empty.
	ErrClusterExists = node.ErrClusterExists

	// ErrTooFewNodes reports a [Node.Drain] of one of the last two nodes, as
	// when the whole cluster stops. Closing the node loses nothing, but the
	// cluster cannot write until the node returns.
	ErrTooFewNodes = node.ErrTooFewNodes
)

// getResultError returns the failure of result. Records and requests have
// separate size errors, and callers see one.
func getResultError(result *record.Result) error {
	if result.Failure == record.FailureTooLarge {
		return fmt.Errorf("%w: %s", ErrTooLarge, result.Value)
	}
	return result.Err()
}
