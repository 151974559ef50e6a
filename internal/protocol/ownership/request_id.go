package ownership

import (
	"cmp"
	"hash/crc32"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file decides what a request with an id returns (O14 to O16).

// fingerprint tells a repeat from another request with the same id (O16).
type fingerprint struct {
	// shape covers all that gives the results their meaning: the kinds of the operations,
	// the field or lock that each names, their flags, and the labels of reads.
	shape uint32
	// arguments covers the rest, without what a repeat may have renewed: the revision
	// and the lock token in its guards. Its lowest bit is derivedArgumentsBit.
	arguments uint32
}

// derivedArgumentsBit marks a step that requires a revision which its client has read. That
// client computed the arguments from the revision, and computes others for a repeat.
const derivedArgumentsBit = 1

func (f fingerprint) matches(other fingerprint) bool {
	areEqual := f.arguments|derivedArgumentsBit == other.arguments|derivedArgumentsBit
	return f.shape == other.shape && (areEqual || f.arguments&other.arguments&derivedArgumentsBit != 0)
}

// computeFingerprint returns the fingerprint that a request log stores. The shape of format 4 lacks
// flags and labels, so a step whose results depend on them matches it only with equal arguments.
func (l *Layer) computeFingerprint(operations []record.Operation, isFormat4 bool) (computed fingerprint) {
	var operation record.Operation
	isShapeComplete := true
	l.scratch = l.scratch[:0]
	for index := range operations {
		if operation = operations[index].Normalize(); isFormat4 {
			operation = operation.WithoutLabel()
		}
		start := len(l.scratch)
		l.scratch = append(append(l.scratch, byte(operation.Kind), byte(len(operation.Name))), operation.Name...)
		end := len(l.scratch)
		if l.scratch = appendResultFormat(l.scratch, &operation); isFormat4 {
			isShapeComplete = isShapeComplete && len(l.scratch) == end && operation.Kind != record.KindRead && operation.Kind != record.KindReadQueue
			l.scratch = l.scratch[:end]
		}
		computed.shape = crc32.Update(computed.shape, crc32.IEEETable, l.scratch[start:])
		if operation.ChecksRevision() && operation.Flags&record.IndependentArguments == 0 {
			computed.arguments = derivedArgumentsBit
		} else if !operation.ChecksRevision() && (!operation.IsGuard() || index == len(operations)-1) {
			l.scratch = wire.Append(l.scratch, &operation)
		}
	}
	if !isShapeComplete {
		computed.arguments = 0
	}
	computed.arguments |= versioned.ComputeChecksum(aliasString(l.scratch)) &^ derivedArgumentsBit
	return computed
}

// appendResultFormat appends the flags and the label of operation, if it has any.
func appendResultFormat(buffer []byte, operation *record.Operation) []byte {
	format := record.Operation{Flags: operation.GetResultFlags()}
	if operation.IsReadOnly() {
		format.Value, format.Fields = operation.Value, operation.Fields
	}
	if operation.IsGuard() || operation.Kind == record.KindReplace || format.Flags == 0 && format.Value == "" {
		return buffer
	}
	return wire.Append(buffer, new(format))
}

// matchesWithoutLabels reports whether first belongs to a run of operations whose owner or origin had format 4.
func (l *Layer) matchesWithoutLabels(first fingerprint, operations []record.Operation) bool {
	unlabeled := make([]record.Operation, len(operations))
	for index, operation := range operations {
		unlabeled[index] = operation.WithoutLabel()
	}
	return first.matches(l.computeFingerprint(unlabeled, true)) || first.matches(l.computeFingerprint(unlabeled, false))
}

// applyOnce is applyOperations, unless the record has run requestID. It then fills
// results with those of the first run, and changes nothing.
//
// isWritten reports whether this run or the first has changed the latest state.
func (l *Layer) applyOnce(p *pipeline, requestID string, s step) (result status, isWritten bool) {
	if requestID == "" {
		return l.applyOperations(p, s)
	}
	e := p.entry
	l.dropExpiredRequests(p)
	current := loggedRequest{id: computeIDDigest(requestID), fingerprint: l.computeFingerprint(s.operations, false)}
	if first, following, found := e.requests.findRequest(current.id); found {
		if !first.fingerprint.matches(current.fingerprint) && !l.matchesWithoutLabels(first.fingerprint, s.operations) {
			return statusRequestIDReused, false
		}
		l.chargeWork(p, len(first.outcome))
		results, err := s.restoreResults(first.outcome, following, p.latest.record)
		if err != nil {
			l.config.Logger.Error("a logged result is invalid, so its repeat has an unknown outcome", "key", e.key, "error", err)
			return statusRequestIDExpired, false
		}
		if index := s.findRead(); index >= 0 && index < len(results) {
			l.chargeWork(p, len(following)+len(results[index].Value))
		}
		p.outsideChanges.inLatest = p.outsideChanges.inLatest || s.isAcquire // O18
		return s.copyResults(results)
	}
	switch result = l.checkRequestAge(p, requestID, &s); {
	case result != statusApplied:
		return result, false
	case s.token != 0 && e.requests.hasRefusal(current.id, s.token):
		return statusFenced, false
	case s.isFenced:
		return l.refuseFencedRequest(p, current.id, s.token), false
	}
	if result = l.stopAbandonedUpdate(p, current.id, &s); result != statusApplied {
		return result, false
	}
	s.hasRequestID = true
	previous := p.latest.record
	if result, _ = l.applyOperations(p, s); result != statusApplied || record.HasFailedGuard(s.results) {
		return result, false // O15
	}
	// Any other failure is logged, or a delayed first attempt could still succeed.
	e.startRequestLog()
	l.logRequest(p, current, &s, previous)
	p.markChanged()
	return statusApplied, true
}

// restoreResults decodes the logged outcome of the first run of s. following is the rest of the log.
func (s *step) restoreResults(encoded string, following []byte, latest record.Record) (_ []record.Result, err error) {
	var first outcome
	if err = wire.Decode([]byte(encoded), &first); err != nil {
		return nil, err
	}
	if index := s.findRead(); index >= 0 && index < len(first.Results) {
		first.Results[index].Value, err = restoreRead(first.Results[index].Value, following, latest)
	}
	for index := range min(len(s.operations), len(first.Results)) {
		if result := &first.Results[index]; s.operations[index].Kind == record.KindRead && result.Failure == record.NoFailure {
			err = cmp.Or(err, result.Record().Validate())
		}
	}
	return first.Results, err
}

// copyResults returns the results of a first run to its repeat.
func (s step) copyResults(first []record.Result) (result status, isWritten bool) {
	if len(first) != len(s.operations) {
		return statusRequestIDReused, false
	}
	copy(s.results, first)
	return statusApplied, true
}
