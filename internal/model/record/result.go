package record

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Failure is the reason why an operation failed. Its values are part of the
// wire format.
type Failure uint8

// The failures. Each corresponds to the error of the same name.
const (
	NoFailure Failure = iota
	FailureWrongType
	FailureNotInteger
	FailureNotFloat
	FailureOverflow
	FailureTooLarge
	FailureRevisionMismatch
	FailureLockNotHeld
	FailureInvalidExpiry
	FailureInvalidOperation
	FailureMismatch
	FailureLocked
	FailureQueueFull
	FailureQueueReset
	// FailureReplyTooLarge is an ErrTooLarge of one read, which does not abort its step.
	FailureReplyTooLarge
	FailureSuperseded
	FailureOutdated
)

// The errors that Result.Err wraps. A failed operation changes nothing.
var (
	ErrWrongType        = errors.New("operation does not match the type of the record")
	ErrNotInteger       = errors.New("value is not a 64-bit decimal integer")
	ErrNotFloat         = errors.New("value is not a valid float")
	ErrOverflow         = errors.New("increment would overflow")
	ErrTooLarge         = errors.New("size limit exceeded")
	ErrRevisionMismatch = errors.New("record has changed since it was read")
	ErrLockNotHeld      = errors.New("lock is not held with this token")
	ErrInvalidExpiry    = errors.New("invalid expiry")
	ErrInvalidOperation = errors.New("invalid operation")
	ErrMismatch         = errors.New("value is not the expected one")
	ErrLocked           = errors.New("lock has another holder")
	ErrQueueFull        = errors.New("queue is full")
	ErrQueueReset       = errors.New("queue was reset")
	ErrSuperseded       = errors.New("record has been overwritten with this state or a later one")
	ErrOutdated         = errors.New("overwrite was not created in the last minutes of cluster time")
)

var failureErrors = [...]error{
	FailureWrongType:        ErrWrongType,
	FailureNotInteger:       ErrNotInteger,
	FailureNotFloat:         ErrNotFloat,
	FailureOverflow:         ErrOverflow,
	FailureTooLarge:         ErrTooLarge,
	FailureRevisionMismatch: ErrRevisionMismatch,
	FailureLockNotHeld:      ErrLockNotHeld,
	FailureInvalidExpiry:    ErrInvalidExpiry,
	FailureInvalidOperation: ErrInvalidOperation,
	FailureMismatch:         ErrMismatch,
	FailureLocked:           ErrLocked,
	FailureQueueFull:        ErrQueueFull,
	FailureQueueReset:       ErrQueueReset,
	FailureReplyTooLarge:    ErrTooLarge,
	FailureSuperseded:       ErrSuperseded,
	FailureOutdated:         ErrOutdated,
}

// Result is the outcome of one Operation, whose constructor says which fields
// it sets.
type Result struct {
	Failure Failure
	// Applied is set if the operation wrote to the record.
	Applied bool
	// Found is set if the record, field or lock existed before the operation.
	Found  bool
	Number int64
	// Value holds the details of the failure, if there is one.
	Value string
}

// Err returns the failure as an error, or nil.
func (r *Result) Err() error {
	switch {
	case r.Failure == NoFailure:
		return nil
	case int(r.Failure) >= len(failureErrors):
		return fmt.Errorf("%w: unknown failure %d", ErrInvalidOperation, r.Failure)
	case r.Value != "":
		return fmt.Errorf("%w: %s", failureErrors[r.Failure], r.Value)
	}
	return failureErrors[r.Failure]
}

// Record returns the result of Read.
func (r *Result) Record() Record { return Record(r.Value) }

// Lock returns the result of AcquireLock or GetLock. Number holds the
// milliseconds until the lock expires.
func (r *Result) Lock() LockState {
	lock, _, _ := cutLock(r.Value)
	return lock
}

// Revision returns the result of GetRevision.
func (r *Result) Revision() versioned.Version {
	if len(r.Value) != versionBytes {
		return versioned.Version{}
	}
	return readVersion(r.Value)
}

// Size returns an upper bound of the size of the encoding in bytes.
func (r *Result) Size() int { return 4 + binary.MaxVarintLen64 + getEncodedSize(r.Value) }

// Code implements wire.Codable.
func (r *Result) Code(c *wire.Codec) {
	wire.Uint(c, &r.Failure)
	wire.Bool(c, &r.Applied)
	wire.Bool(c, &r.Found)
	wire.Int(c, &r.Number)
	wire.Payload(c, &r.Value)
}

// newFailure returns a failed result with details, which must not contain any
// part of a stored value.
func newFailure(failure Failure, format string, arguments ...any) Result {
	return Result{Failure: failure, Value: fmt.Sprintf(format, arguments...)}
}
