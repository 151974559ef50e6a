package ownership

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
func (r *requestLog) needsUndo() bool {
	return r != nil && r.undo.byteCount > 0 && r.undo.start > r.end-uint64(len(r.data))
}

// diffBackward returns the edits from next to previous. It fails if they would take a chain
// of chainBytes beyond half of the record, or leave no room in the log for a lastUndo.
func (l *Layer) diffBackward(r *requestLog, chainBytes int, next, previous record.Record) (versioned.Edits, bool) {
	maxBytes := min(len(previous)/2-chainBytes, l.config.MaxRequestLogBytes-len(r.data)-len(next)) - undoOverheadBytes
	if maxBytes < 0 {
		return "", false
	}
	previousOffset, nextOffset := record.AlignQueues(string(previous), string(next))
	return versioned.DiffAligned(string(next), string(previous), nextOffset, previousOffset, maxBytes)
}

func (r *requestLog) appendUndo(kind undoKind, edits versioned.Edits, previous record.Record) {
	r.appendRequest(loggedRequest{fingerprint: fingerprint{uint32(kind), versioned.ComputeChecksum(string(previous))}, outcome: string(edits)})
}

// logRequest appends a request that has turned previous into the latest record.
func (l *Layer) logRequest(p *pipeline, logged loggedRequest, s *step, previous record.Record) {
	requests, results := p.entry.requests, s.results
	var edits versioned.Edits
	isOmitted := false
	if index := s.findRead(); index >= 0 && results[index].Record() == previous {
		if edits, isOmitted = l.diffBackward(requests, 0, p.latest.record, previous); isOmitted {
			results = slices.Clone(results)
			results[index].Value = ""
		}
	}
	logged.expiresAt, logged.outcome = l.addMilliseconds(l.config.RetryWindow), l.encodeString(&outcome{Results: results})
	requests.appendRequest(logged)
	if isOmitted {
		requests.appendUndo(firstUndo, edits, previous)
	}
}

// logUndo precedes each change of the latest record.
func (l *Layer) logUndo(p *pipeline, next record.Record) {
	requests, previous := p.entry.requests, p.latest.record
	if !requests.needsUndo() {
		return
	}
	if edits, isShort := l.diffBackward(requests, requests.undo.byteCount, next, previous); isShort {
		requests.appendUndo(laterUndo, edits, previous)
		return
	}
	edits, _ := versioned.Diff("", string(previous), math.MaxInt)
	requests.appendUndo(lastUndo, edits, previous)
}

// findRead returns the index of the first read of the whole record, or -1.
func (s *step) findRead() int {
	return slices.IndexFunc(s.operations, func(operation record.Operation) bool { return operation.Kind == record.KindRead })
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
