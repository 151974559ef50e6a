package record

import "github.com/roamkv/roamkv/internal/model/wire"

// maxDeferredOperations allows a Draft to release and take every lock.
const maxDeferredOperations = 4 * MaxLocks

// Draft collects operations away from the record's owner. It applies changes of
// the contents at once. It defers those of expiries and locks, which need the
// owner's time and version.
type Draft struct {
	// deferred holds encoded operations, and expiry the last one on the expiry.
	deferred []string
	expiry   string
}

// ApplyToContents runs operation, and leaves the committed record's expiry as it is.
// The owner checks the configured size limit, and assigns the revision.
func ApplyToContents(current Record, operation Operation, maxBytes int) (Record, Result) {
	if operation.Kind == KindSet {
		operation.Number, operation.Flags = 0, operation.Flags|KeepExpiry
	}
	var results [1]Result
	// A draft is one step, within which a queue's numbering always continues.
	context := Context{Version: current.Revision(), MaxBytes: maxBytes, HasSession: true, FormatVersion: queueFormatVersion}
	next, _ := Apply(current, []Operation{operation}, context, results[:])
	return next, results[0]
}

// Apply runs operation on the contents, and defers its other effects.
func (d *Draft) Apply(current Record, operation Operation, maxBytes int) (next Record, result Result) {
	switch operation.Kind {
	case KindSetExpiry:
		if current.Exists() {
			d.expiry = operation.encode()
		}
		return current, result
	case KindPersist:
		d.expiry = ""
	}
	if operation.isDeferred() {
		d.deferred = append(d.deferred, operation.encode())
		return current, result
	}
	next, result = ApplyToContents(current, operation, maxBytes)
	isDeletion := result.Applied && !next.Exists()
	if isDeletion || operation.Kind == KindDelete {
		d.deferred = append(d.deferred, SetIdleTimeout(0).With(asDeletion).encode())
	}
	if operation.Kind == KindSet && operation.Number != 0 {
		d.expiry = SetExpiry(operation.Number).encode()
	} else if operation.Kind == KindSet && !operation.hasFlag(KeepExpiry) || isDeletion {
		d.expiry = Persist().With(keepIdleTimeout).encode()
	}
	return next, result
}

// HasDeferredOperations reports whether a commit changes more than the contents.
func (d *Draft) HasDeferredOperations() bool { return len(d.deferred) > 0 || d.expiry != "" }

// BuildCommit returns a Replace that also runs the deferred operations, and returns result
// in Value. It is one operation, so that all drafts look alike to a request id (O16).
func (d *Draft) BuildCommit(source Record, result string) Operation {
	commit := ReplaceWithResult(source.WithPortableQueue(), result)
	if commit.Fields = d.deferred; d.expiry != "" {
		commit.Fields = append(commit.Fields, d.expiry)
	}
	return commit
}

func (o Operation) encode() string { return string(wire.Append(nil, &o)) }

func (o *Operation) isDeferred() bool {
	return o.Kind == KindSetExpiry || o.Kind == KindPersist || o.Kind == KindSetIdleTimeout || o.Kind == KindLock || o.Kind == KindUnlock
}

// commitDraft runs a Replace and its deferred operations, all or none.
func (e *editor) commitDraft(commit *Operation) Result {
	if len(commit.Fields) > maxDeferredOperations {
		return newFailure(FailureTooLarge, "the draft has %d changes of locks and expiries, and the limit is %d", len(commit.Fields), maxDeferredOperations)
	}
	operations := []Operation{ReplaceWithResult(Record(commit.Value), commit.Expected).With(MustSucceed)}
	for _, encoded := range commit.Fields {
		var deferred Operation
		if wire.Decode([]byte(encoded), &deferred) != nil || !deferred.isDeferred() {
			return newFailure(FailureInvalidOperation, "the draft has an invalid deferred operation")
		}
		operations = append(operations, deferred.With(MustSucceed))
	}
	results := make([]Result, len(operations))
	e.record, e.changed = Apply(e.record, operations, e.context, results)
	if last := results[len(results)-1]; last.Failure != NoFailure {
		return last
	}
	return results[0]
}
