package requestlog

import (
	"math"
	"slices"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// This file logs a read of the whole record without a copy of it (O18). The request's
// entry is followed by undo entries, whose edits lead back from the latest record:
//
//	record that was read <- first <- later <- later <- latest record
//
// An undo entry has the zero id. Its fingerprint holds its undoKind and the checksum
// of the edits' result, and its outcome the edits.

type undoKind uint32

const (
	notUndo undoKind = iota
	// firstUndo reverts the request that it follows, whose read is omitted.
	firstUndo
	// laterUndo reverts one later change.
	laterUndo
	// lastUndo does too, but holds the whole record, so no more need to follow.
	lastUndo
)

// undoOverheadBytes is about the size of an entry without its edits.
const undoOverheadBytes = 32

// undoChain describes the undo entries from the newest firstUndo on.
type undoChain struct {
	// start is the offset of the first in the log's stream.
	start uint64
	// byteCount is their size, or 0 after a lastUndo.
	byteCount int
}

func (r *loggedRequest) getUndoKind() undoKind {
	if r.id != (idDigest{}) {
		return notUndo
	}
	return undoKind(r.fingerprint.shape)
}

// countEntry follows the log's entries in order.
func (c *undoChain) countEntry(logged *loggedRequest, offset uint64) {
	switch logged.getUndoKind() {
	case firstUndo:
		*c = undoChain{start: offset, byteCount: undoOverheadBytes + len(logged.outcome)}
	case laterUndo:
		c.byteCount += undoOverheadBytes + len(logged.outcome)
	case lastUndo:
		*c = undoChain{}
	}
}

// needsUndo reports whether an omitted read depends on the latest record.
func (r *Log) needsUndo() bool {
	return r != nil && r.undo.byteCount > 0 && r.undo.start > r.end-uint64(len(r.data))
}

// diffBackward returns the edits from next to previous. It fails if they would take a chain
// of chainBytes beyond half of the record, or leave no space in the log for a lastUndo.
func (r *Log) diffBackward(config Config, chainBytes int, next, previous record.Record) (versioned.Edits, bool) {
	maxBytes := min(len(previous)/2-chainBytes, config.MaxBytes-len(r.data)-len(next)) - undoOverheadBytes
	if maxBytes < 0 {
		return "", false
	}
	previousOffset, nextOffset := record.AlignQueues(string(previous), string(next))
	return versioned.DiffAligned(string(next), string(previous), nextOffset, previousOffset, maxBytes)
}

func (r *Log) appendUndo(kind undoKind, edits versioned.Edits, previous record.Record) {
	r.appendRequest(loggedRequest{fingerprint: fingerprint{uint32(kind), versioned.ComputeChecksum(string(previous))}, outcome: string(edits)})
}

// RecordChange precedes each change of the latest record.
func (r *Log) RecordChange(config Config, previous, next record.Record) {
	if !r.needsUndo() {
		return
	}
	if edits, isShort := r.diffBackward(config, r.undo.byteCount, next, previous); isShort {
		r.appendUndo(laterUndo, edits, previous)
		return
	}
	edits, _ := versioned.Diff("", string(previous), math.MaxInt)
	r.appendUndo(lastUndo, edits, previous)
}

// findRead returns the index of the first read of the whole record, or -1.
func (r *Request) findRead() int {
	return slices.IndexFunc(r.Operations, func(operation record.Operation) bool { return operation.Kind == record.KindRead })
}

// restoreRead returns the record that a request has read. stored is what its entry has
// of that, and following is the rest of the log.
func restoreRead(stored string, following []byte, latest record.Record) (string, error) {
	if len(following) == 0 {
		return stored, nil
	}
	first, following := cutLoggedRequest(following)
	if first.getUndoKind() != firstUndo {
		return stored, nil
	}
	chain := []versioned.Edits{versioned.Edits(first.outcome)}
	for logged := first; len(following) > 0 && logged.getUndoKind() != lastUndo; {
		if logged, following = cutLoggedRequest(following); logged.getUndoKind() >= laterUndo {
			chain = append(chain, versioned.Edits(logged.outcome))
		}
	}
	slices.Reverse(chain)
	return versioned.ApplyEdits(string(latest), chain, first.fingerprint.arguments)
}
