package requestlog

import (
	"hash/crc32"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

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
func computeFingerprint(operations []record.Operation, isFormat4 bool, scratch *[]byte) (computed fingerprint) {
	var operation record.Operation
	isShapeComplete := true
	buffer := (*scratch)[:0]
	for index := range operations {
		if operation = operations[index].Normalize(); isFormat4 {
			operation = operation.WithoutLabel()
		}
		start := len(buffer)
		buffer = append(append(buffer, byte(operation.Kind), byte(len(operation.Name))), operation.Name...)
		end := len(buffer)
		if buffer = appendResultFormat(buffer, &operation); isFormat4 {
			isShapeComplete = isShapeComplete && len(buffer) == end && operation.Kind != record.KindRead && operation.Kind != record.KindReadQueue
			buffer = buffer[:end]
		}
		computed.shape = crc32.Update(computed.shape, crc32.IEEETable, buffer[start:])
		if operation.ChecksRevision() && operation.Flags&record.IndependentArguments == 0 {
			computed.arguments = derivedArgumentsBit
		} else if !operation.ChecksRevision() && (!operation.IsGuard() || index == len(operations)-1) {
			buffer = wire.Append(buffer, &operation)
		}
	}
	if !isShapeComplete {
		computed.arguments = 0
	}
	computed.arguments |= versioned.ComputeChecksum(aliasString(buffer)) &^ derivedArgumentsBit
	*scratch = buffer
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
func matchesWithoutLabels(first fingerprint, operations []record.Operation) bool {
	unlabeled := make([]record.Operation, len(operations))
	for index, operation := range operations {
		unlabeled[index] = operation.WithoutLabel()
	}
	var scratch []byte
	return first.matches(computeFingerprint(unlabeled, true, &scratch)) || first.matches(computeFingerprint(unlabeled, false, &scratch))
}
