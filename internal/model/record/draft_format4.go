package record

import "github.com/roamkv/roamkv/internal/model/wire"

// This file has the drafts of formats 3 and 4, whose owners replace the contents first and
// then run the deferred operations. That loses their order relative to the changes of the contents.

// maxDeferredOperations allows a Draft to release and take every lock.
const maxDeferredOperations = 4 * MaxLocks

func (d *Draft) applyInFormat4(current Record, operation Operation, maxBytes int) (next Record, result Result) {
	switch operation.Kind {
	case KindSetExpiry:
		if current.Exists() {
			d.expiry = operation.encode()
		}
		return current, result
	case KindPersist:
		d.expiry, d.hasEarlyIdleTimeout = "", false
	case KindSetIdleTimeout:
		d.hasEarlyIdleTimeout = !current.Exists() && operation.Number != 0
	}
	if operation.isDeferred() {
		d.deferred = append(d.deferred, operation.encode())
		return current, result
	}
	next, result = d.ApplyToContents(current, operation, maxBytes)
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

// WouldMisapplyIdleTimeout reports whether the commit of source would give it an idle timeout
// that preceded its contents. Without a handle, that timeout must have no effect (Q1).
func (d *Draft) WouldMisapplyIdleTimeout(source Record) bool {
	return d.hasEarlyIdleTimeout && source.Exists()
}

func (d *Draft) buildCommitInFormat4(source Record, result string) Operation {
	commit := ReplaceWithResult(source.WithPortableQueue(), result)
	if commit.Fields = d.deferred; d.expiry != "" {
		commit.Fields = append(commit.Fields, d.expiry)
	}
	return commit
}

// commitDraftOfFormat4 runs a Replace and its deferred operations, all or none.
func (e *editor) commitDraftOfFormat4(commit *Operation) Result {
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
