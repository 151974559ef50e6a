package record

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

const (
	// DefaultMaxBytes is the default size limit of a record's contents.
	DefaultMaxBytes = 1 << 20
	// maxResultBytes bounds the results of one step, so that they fit in a frame.
	// It exceeds the largest record with all its locks.
	maxResultBytes = 4<<20 + 128<<10
)

// Context is what an operation needs to know besides the record.
type Context struct {
	// Now is the Unix time in milliseconds.
	Now int64
	// Version is unique and rising. It becomes the revision of a changed record
	// and the fencing token of a new lock.
	Version versioned.Version
	// HasSession is set while the record's token is live. A removed queue then keeps its numbering (Q2).
	HasSession bool
	// Held is set while that token is attached, which suspends the idle expiry.
	Held bool
	// HasHandle is set while the token's handle is also known to exist.
	HasHandle bool
	// Suspension, which Apply updates, is nil unless the token is live and has no handle (Q1).
	Suspension *IdleSuspension
	// MaxBytes limits the size of the contents. 0 means DefaultMaxBytes.
	MaxBytes int
	// Work, if not nil, gets the work of the step, and limits it to MaxStepWork.
	Work *WorkMeter
	// CreationID is that of the cluster. It is part of the id of a restored queue (Q3).
	CreationID uint64
	// newQueueID, unless it is zero, replaces Version as the id of a new queue.
	newQueueID versioned.Version
}

// Apply runs operations in order as one atomic step, and stores their outcomes
// in results, which must have the same length. The caller must have applied
// Expire with the same Context.Now.
//
// As in a Redis transaction, a failed operation changes nothing and the others
// still run. A failed guard, an exceeded limit or MustSucceed aborts the step
// instead: nothing changes, and only reads that precede every change keep their results.
func Apply(current Record, operations []Operation, context Context, results []Result) (next Record, changed bool) {
	context.MaxBytes = cmp.Or(context.MaxBytes, DefaultMaxBytes)
	next = current
	resultBytes, unchangedCount, suspension := 0, 0, context.Suspension.getValue()
	for index := range operations {
		edit := editor{state: next.decode(), record: next, context: context}
		result := &results[index]
		*result = edit.run(&operations[index])
		mustSucceed := operations[index].hasFlag(MustSucceed)
		if mustSucceed && !edit.changed && result.Failure == NoFailure {
			failUnmetCondition(&operations[index], result)
		}
		if resultBytes += result.Size(); resultBytes > maxResultBytes {
			*result = newFailure(FailureTooLarge, "the results of one step exceed %d bytes", maxResultBytes)
		}
		context.Work.chargeOperation(&operations[index], next, edit.record, result)
		if isFailedGuard(*result) || isExceededLimit(*result) || mustSucceed && result.Failure != NoFailure {
			fillResults(results[unchangedCount:], *result)
			context.Suspension.setValue(suspension)
			return current, false
		}
		result.Applied = edit.changed
		next, changed = edit.record, changed || edit.changed || len(edit.record) != len(next)
		if !changed {
			unchangedCount++
		}
	}
	if changed && !context.HasSession {
		next = next.TrimRemovedQueue()
	}
	return next, changed || len(next) != len(current)
}

// failUnmetCondition is for an operation that has changed nothing.
func failUnmetCondition(operation *Operation, result *Result) {
	if operation.Kind == KindLock {
		*result = Result{Failure: FailureLocked}
	} else if operation.hasFlag(IfEqual) {
		*result = Result{Failure: FailureMismatch}
	}
}

// HasFailedGuard reports whether RequireRevision or RequireLock aborted a step.
func HasFailedGuard(results []Result) bool { return slices.ContainsFunc(results, isFailedGuard) }

func isFailedGuard(r Result) bool {
	return r.Failure == FailureRevisionMismatch || r.Failure == FailureLockNotHeld
}

func isExceededLimit(r Result) bool {
	return r.Failure == FailureTooLarge || r.Failure == FailureQueueFull
}

// MeasureResults returns an upper bound of the encoded size of results.
func MeasureResults(results []Result) (size int) {
	for index := range results {
		size += results[index].Size()
	}
	return size
}

func fillResults(results []Result, result Result) {
	for index := range results {
		results[index] = result
	}
}

// editor runs one operation. The operation modifies state, and then either
// commits it to record or fails and leaves record as it was.
type editor struct {
	state
	record  Record
	context Context
	changed bool
}

func (e *editor) run(operation *Operation) Result {
	// Redis checks an expiry before the type.
	if operation.Kind == KindSet || operation.Kind == KindSetExpiry {
		if _, isValid := e.resolveExpiry(operation); !isValid {
			return newExpiryFailure(operation)
		}
	}
	if required := getRequiredType(operation); required != TypeNone && e.exists() && e.contentType != required {
		return Result{Failure: FailureWrongType}
	}
	if operation.IsReadOnly() {
		return e.runRead(operation)
	}
	if operation.Kind != KindPersist {
		e.trimIdleTimeout()
	}
	return e.runWrite(operation)
}

// getRequiredType returns the type that existing contents must have, or
// TypeNone if the operation accepts any.
func getRequiredType(operation *Operation) Type {
	switch operation.Kind {
	case KindGet, KindGetLength, KindGetRange, KindAppend, KindSetRange, KindIncrement, KindIncrementFloat:
		return TypeString
	case KindGetField, KindCountFields, KindSetField, KindSetFields, KindDeleteFields,
		KindIncrementField, KindIncrementFieldFloat, KindEnqueue, KindEnqueueWithLimit, KindTrimQueue, KindReadQueue:
		return TypeHash
	case KindSet, KindDelete, KindSetExpiry, KindPersist:
		if operation.hasFlag(IfEqual | ReturnPrevious) {
			return TypeString
		}
	}
	return TypeNone
}

func (e *editor) runRead(operation *Operation) Result {
	switch operation.Kind {
	case KindRead:
		result := Result{Found: e.exists(), Value: string(e.record), Number: e.context.Now}
		operation.ApplyView(&result)
		return result
	case KindGet:
		return Result{Found: e.exists(), Value: e.contents}
	case KindGetLength:
		return Result{Found: e.exists(), Number: int64(len(e.contents))}
	case KindGetRange:
		return Result{Found: e.exists(), Value: sliceRange(e.contents, operation.Number, operation.SecondNumber)}
	case KindGetField:
		field := findField(e.contents, operation.Name)
		return Result{Found: field.found, Value: field.value}
	case KindCountFields:
		return Result{Found: e.exists(), Number: int64(e.record.FieldCount())}
	case KindReadQueue:
		return e.readQueue(operation)
	case KindGetType:
		return Result{Found: e.exists(), Number: int64(e.contentType)}
	case KindGetExpiry:
		return e.getExpiry(operation)
	case KindGetIdleTimeout:
		return Result{Found: e.exists() || e.idleTimeout != 0, Number: e.idleTimeout}
	case KindGetLock:
		return e.getLock(operation)
	case KindGetRevision:
		return Result{Found: e.exists(), Value: string(appendVersion(nil, e.revision))}
	case KindRequireRevision:
		if operation.ChecksRevision() && e.revision != (versioned.Version{Sequence: uint64(operation.Number), Counter: uint64(operation.SecondNumber)}) {
			return Result{Failure: FailureRevisionMismatch}
		}
		return Result{Found: e.exists()}
	case KindRequireLock:
		return e.requireLock(operation)
	}
	return newFailure(FailureInvalidOperation, "unknown kind %d", operation.Kind)
}

func (e *editor) runWrite(operation *Operation) Result {
	switch operation.Kind {
	case KindSet:
		return e.set(operation)
	case KindDelete:
		return e.delete(operation)
	case KindAppend:
		return e.appendValue(operation)
	case KindSetRange:
		return e.setRange(operation)
	case KindIncrement:
		return e.increment(operation)
	case KindIncrementFloat:
		return e.incrementFloat(operation)
	case KindSetField:
		return e.setField(operation)
	case KindSetFields:
		return e.setFields(operation)
	case KindDeleteFields:
		return e.deleteFields(operation)
	case KindIncrementField:
		return e.incrementField(operation)
	case KindIncrementFieldFloat:
		return e.incrementFieldFloat(operation)
	case KindSetExpiry:
		return e.setExpiry(operation)
	case KindPersist:
		return e.persist(operation)
	case KindSetIdleTimeout:
		return e.setIdleTimeout(operation)
	case KindLock:
		return e.acquireLock(operation)
	case KindUnlock:
		return e.releaseLock(operation)
	case KindEnqueue, KindEnqueueWithLimit:
		return e.enqueue(operation)
	case KindTrimQueue:
		return e.trimQueue(operation)
	case KindReplace, KindRestore:
		if operation.hasFlag(orderedDraft) {
			return e.commitDraft(operation)
		}
		return e.replace(operation)
	case KindRepair:
		return e.repair(operation)
	}
	return newFailure(FailureInvalidOperation, "unknown kind %d", operation.Kind)
}

func (e *editor) exists() bool { return e.contentType != TypeNone }

// commit replaces the record with the edited header and the given contents.
func (e *editor) commit(parts ...string) {
	e.revision = e.context.Version
	e.record, e.changed = e.encode(parts...), true
}

// trimIdleTimeout keeps new contents from inheriting the idle timeout of earlier ones,
// unless a handle holds the record (Q1).
func (e *editor) trimIdleTimeout() {
	if !e.exists() && !e.context.HasHandle {
		e.suspendIdleTimeout()
	}
}

func (e *editor) commitDeletion() {
	e.clearContents()
	e.trimIdleTimeout()
	e.commit()
}

// commitContents commits new contents and returns success, unless they are too
// large.
func (e *editor) commitContents(success Result, contentType Type, parts ...string) Result {
	queue := e.queue
	if contentType != TypeHash {
		queue = queue.remove()
	}
	size := len(queue.entries)
	for _, part := range parts {
		size += len(part)
	}
	if e.isTooLarge(size) {
		return e.newSizeFailure(uint64(size))
	}
	e.contentType, e.queue = contentType, queue
	e.commit(parts...)
	return success
}

// isTooLarge lets contents shrink even if they exceed a limit that was lowered.
func (e *editor) isTooLarge(size int) bool {
	return size > e.context.MaxBytes && size > e.measureContents()
}

func (e *editor) newSizeFailure(size uint64) Result {
	return newFailure(FailureTooLarge, "the record would have %d bytes, and the limit is %d", size, e.context.MaxBytes)
}

// describePrevious returns the part of a result that describes the contents
// before the operation.
func (e *editor) describePrevious(operation *Operation) Result {
	result := Result{Found: e.exists()}
	if operation.hasFlag(ReturnPrevious) {
		result.Value = e.contents
	}
	return result
}

// isConditionMet evaluates IfAbsent, IfPresent and IfEqual.
func isConditionMet(operation *Operation, found bool, value string) bool {
	if !found {
		return !operation.hasFlag(IfPresent | IfEqual)
	}
	return !operation.hasFlag(IfAbsent) && (!operation.hasFlag(IfEqual) || value == operation.Expected)
}

func (e *editor) delete(operation *Operation) Result {
	result := e.describePrevious(operation)
	if e.exists() && isConditionMet(operation, true, e.contents) {
		e.commitDeletion()
	} else if !e.context.HasHandle && !operation.hasFlag(IfPresent) {
		e.record = e.record.TrimIdleTimeout()
	}
	return result
}

// replace runs Replace and Restore.
func (e *editor) replace(operation *Operation) Result {
	if err := Record(operation.Value).Validate(); err != nil {
		return newFailure(FailureInvalidOperation, "%v", err)
	}
	source, result := Record(operation.Value).decode(), Result{Found: e.exists(), Value: operation.Expected}
	switch {
	case !isConditionMet(operation, e.exists(), e.contents):
	case e.isTooLarge(source.measureContents()):
		return e.newSizeFailure(uint64(source.measureContents()))
	case operation.Kind == KindRestore:
		if operation.hasFlag(IfAbsent) && e.locks != "" {
			source.locks, source.firstLockExpiry = e.locks, e.firstLockExpiry
		}
		if operation.hasFlag(IfAbsent) && e.idleTimeout != 0 {
			source.idleTimeout, source.idleExpiresAt = e.idleTimeout, e.idleExpiresAt
		}
		if !operation.hasFlag(IfAbsent) || source.idleTimeout != 0 {
			e.context.Suspension.discard()
		}
		source.queue = e.continueQueue(source.queue)
		e.state = source
		e.expire(&e.context)
		e.commit(e.contents)
	case source.contentType != TypeNone:
		if !source.queue.exists || source.queue.lastSequence < e.queue.lastSequence {
			source.queue = source.queue.renumberAfter(e.queue.lastSequence)
		}
		source.queue.id = e.context.selectQueueID(e.queue)
		e.contentType, e.queue = source.contentType, source.queue
		e.commit(source.contents)
	case e.exists():
		e.commitDeletion()
	}
	return result
}
