package record

import (
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// maxDraftOperations bounds the work of one commit.
const maxDraftOperations = 1024

// Draft collects operations away from the record's owner, and has the effect that they would
// have in one step there. Apply decides both of its parts:
//
//   - The draft runs changes of the contents at once, and commits the resulting contents.
//   - The owner runs changes of expiries and locks, which need its time, version and token. It runs
//     them in their order, between placeholders that create and delete empty contents.
type Draft struct {
	// QueueID must be unique. It becomes the id of a queue that the draft creates (Q3).
	QueueID versioned.Version

	// ordered holds the operations for the owner.
	ordered []Operation
}

// ApplyToContents runs operation, and leaves the committed record's expiry as it is.
// The owner assigns the revision.
func (d *Draft) ApplyToContents(current Record, operation Operation, maxBytes int) (Record, Result) {
	if operation.Kind == KindSet {
		operation.Number, operation.Flags = 0, operation.Flags|KeepExpiry
	}
	var results [1]Result
	// A draft is one step, within which a queue's numbering always continues.
	context := Context{Version: current.Revision(), MaxBytes: maxBytes, HasSession: true, newQueueID: d.QueueID}
	next, _ := Apply(current, []Operation{operation}, context, results[:])
	return next, results[0]
}

// Apply runs operation on the contents, and defers its other effects. maxBytes is the cluster's size limit.
func (d *Draft) Apply(current Record, operation Operation, maxBytes int) (next Record, result Result) {
	if operation.isDeferred() {
		d.deferOperation(current, operation)
		return current, result
	}
	switch next, result = d.ApplyToContents(current, operation, maxBytes); {
	case operation.Kind == KindDelete, result.Applied && !next.Exists():
		d.appendOrdered(Delete())
	case operation.Kind == KindSet && result.Applied && !operation.hasFlag(KeepExpiry):
		d.appendOrdered(Set("", operation.Number))
	}
	return next, result
}

// deferOperation first gives the owner's record contents exactly if current has some, where that matters.
func (d *Draft) deferOperation(current Record, operation Operation) {
	switch isSameAsLast := len(d.ordered) > 0 && d.ordered[len(d.ordered)-1].Kind == operation.Kind; {
	case operation.Kind != KindSetExpiry && operation.Kind != KindSetIdleTimeout:
	case !current.Exists() && operation.Kind == KindSetExpiry:
		return
	case !current.Exists():
		d.ordered = append(d.ordered, Delete().With(IfPresent))
	case operation.Kind != KindSetExpiry || !isSameAsLast:
		d.ordered = append(d.ordered, Set("", 0).With(IfAbsent))
	}
	d.appendOrdered(operation)
}

// appendOrdered replaces the last operation if the new one overrides it, so that a loop needs little space.
func (d *Draft) appendOrdered(operation Operation) {
	isOverriding := operation.Kind == KindSet || operation.Kind == KindDelete || operation.Kind == KindSetExpiry
	if last := len(d.ordered) - 1; isOverriding && last >= 0 && d.ordered[last].Kind == operation.Kind {
		d.ordered = d.ordered[:last]
	}
	d.ordered = append(d.ordered, operation)
}

// HasDeferredOperations reports whether a commit changes more than the contents.
func (d *Draft) HasDeferredOperations() bool { return len(d.ordered) > 0 }

// BuildCommit returns a Replace that also runs the deferred operations, and returns result
// in Value. It is one operation, so that all drafts look alike to a request id (O16).
// Its step must require the revision from which the draft began.
func (d *Draft) BuildCommit(source Record, result string) Operation {
	commit := ReplaceWithResult(source, result).With(orderedDraft)
	for _, operation := range d.ordered {
		commit.Fields = append(commit.Fields, operation.encode())
	}
	return commit
}

func (o Operation) encode() string { return string(wire.Append(nil, &o)) }

func (o *Operation) isDeferred() bool {
	return o.Kind == KindSetExpiry || o.Kind == KindPersist || o.Kind == KindSetIdleTimeout || o.Kind == KindLock || o.Kind == KindUnlock
}

// commitDraft runs the deferred operations of commit and then stores its contents, all or none.
func (e *editor) commitDraft(commit *Operation) Result {
	if len(commit.Fields) > maxDraftOperations {
		return newFailure(FailureTooLarge, "the draft has %d changes of locks and expiries, and the limit is %d", len(commit.Fields), maxDraftOperations)
	}
	if err := Record(commit.Value).Validate(); err != nil {
		return newFailure(FailureInvalidOperation, "%v", err)
	}
	source, result := Record(commit.Value).decode(), Result{Found: e.exists(), Value: commit.Expected}
	if e.isTooLarge(source.measureContents()) {
		return e.newSizeFailure(uint64(source.measureContents()))
	}
	if len(commit.Fields) > 0 {
		if failure := e.runOrderedOperations(commit.Fields); failure.Failure != NoFailure {
			return failure
		}
	}
	if source.contentType == TypeNone && e.exists() {
		e.commitDeletion()
	}
	if source.contentType != TypeNone || source.queue != e.queue {
		e.trimIdleTimeout()
		e.contentType, e.queue = source.contentType, source.queue
		e.commit(source.contents)
	}
	return result
}

// runOrderedOperations runs the encoded operations without the contents and the queue, which
// the caller must then replace. It returns their failure, or the zero Result.
func (e *editor) runOrderedOperations(encoded []string) Result {
	operations, results := make([]Operation, len(encoded)), make([]Result, len(encoded))
	for index := range operations {
		operation := &operations[index]
		if wire.Decode([]byte(encoded[index]), operation) != nil || !operation.isDeferred() && operation.Kind != KindDelete && operation.Kind != KindSet {
			return newFailure(FailureInvalidOperation, "the draft has an invalid deferred operation")
		}
		operation.Flags |= MustSucceed
	}
	header := e.record.decode()
	header.contentType, header.queue = min(header.contentType, TypeString), Queue{}
	next, isChanged := Apply(header.encode(), operations, e.context, results)
	if last := results[len(results)-1]; last.Failure != NoFailure {
		return last
	}
	if isChanged {
		e.state, e.record, e.changed = next.decode(), next, true
	}
	return Result{}
}
