// Package requestlog makes a request with an id apply at most once. It keeps the results and refusals
// of one record's requests, decides for how long, and refuses a repeat that arrives later (O14 to O22).
// The record's owner runs the operations, and commits the log with the record.
package requestlog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// Log holds the requests with an id that a record has run, oldest first.
// It is stored as versioned.Copy.Log, so a write sends only its own entries (R11),
// and no operation takes time in proportion to the log's length.
//
//	0           10      14          18
//	+-----------+-------+-----------+------------+----------------+---------+
//	| id digest | shape | arguments | expires at | outcome length | outcome |
//	+-----------+-------+-----------+------------+----------------+---------+
//
// The expiry, in Unix milliseconds, and the length are unsigned varints. undo.go adds entries
// without an id, and refusal.go entries without an outcome.
//
// A nil Log is empty, and has every method that adds no entry.
type Log struct {
	// committed belongs to the entry's committed copy, and the rest to its latest state.
	committed versioned.Log
	// data is only appended to and resliced, so that copies can refer to it.
	data       []byte
	end        uint64
	lastExpiry int64
	// droppedExpiry is that of the last entry dropped since the last write, or 0.
	droppedExpiry int64
	// ownedSince is a cluster time since which this node has owned the record, or 0.
	ownedSince int64
	// offsets maps each id to its entry's offset in the stream. It is nil for a short log.
	offsets map[idDigest]uint32
	undo    undoChain
}

// minIndexedLogBytes is the length from which a map is faster than a search.
const minIndexedLogBytes = 1 << 10

// idDigest stands for a request id. In a full log, a new id collides with probability 2^-63.
type idDigest [10]byte

func computeIDDigest(id string) idDigest {
	digest := sha256.Sum256([]byte(id))
	return idDigest(digest[:])
}

// loggedRequest is an entry of a requestLog.
type loggedRequest struct {
	id          idDigest
	fingerprint fingerprint
	expiresAt   int64
	outcome     string
}

// cutLoggedRequest removes the first entry of data. Its outcome refers to data.
func cutLoggedRequest(data []byte) (first loggedRequest, rest []byte) {
	first.id, data = idDigest(data), data[len(first.id):]
	first.fingerprint, data = fingerprint{binary.LittleEndian.Uint32(data), binary.LittleEndian.Uint32(data[4:])}, data[8:]
	expiresAt, expiryBytes := binary.Uvarint(data)
	length, lengthBytes := binary.Uvarint(data[expiryBytes:])
	data = data[expiryBytes+lengthBytes:]
	first.expiresAt, first.outcome = int64(expiresAt), aliasString(data[:length])
	return first, data[length:]
}

// Validate returns an error unless every entry of stored can be decoded.
func Validate(stored versioned.Log) error {
	const fixedBytes = len(idDigest{}) + 8
	for rest := unsafe.Slice(unsafe.StringData(stored.Data), len(stored.Data)); len(rest) > 0; {
		fields := rest[min(fixedBytes, len(rest)):]
		_, expiryBytes := binary.Uvarint(fields)
		length, lengthBytes := binary.Uvarint(fields[max(expiryBytes, 0):])
		if expiryBytes <= 0 || lengthBytes <= 0 || length > uint64(len(fields)-expiryBytes-lengthBytes) {
			return fmt.Errorf("the request log has a truncated entry %d bytes before its end", len(rest))
		}
		_, rest = cutLoggedRequest(rest)
	}
	return nil
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// Open returns the log of a copy that has arrived, or nil if it is empty.
func Open(stored versioned.Log) *Log {
	if stored.Data == "" {
		return nil
	}
	r := &Log{data: []byte(stored.Data), end: stored.End}
	for rest := r.data; len(rest) > 0; {
		logged, following := cutLoggedRequest(rest)
		r.undo.countEntry(&logged, r.end-uint64(len(rest)))
		r.lastExpiry, rest = max(r.lastExpiry, logged.expiresAt), following
	}
	return r
}

// IsEmpty reports whether the latest log has no entry.
func (r *Log) IsEmpty() bool { return r == nil || len(r.data) == 0 }

// GetLatest returns the log for the next write.
func (r *Log) GetLatest() versioned.Log {
	if r.IsEmpty() {
		return versioned.Log{}
	}
	return versioned.Log{Data: aliasString(r.data), End: r.end}
}

// WithCommitted returns the log after stored has committed or arrived. That is nil if nothing is left.
func (r *Log) WithCommitted(stored versioned.Log) *Log {
	if r == nil {
		r = Open(stored)
	}
	if r.IsEmpty() && stored.Data == "" {
		return nil
	}
	r.committed = stored
	return r
}

// GetCommitted returns the log of the committed copy.
func (r *Log) GetCommitted() versioned.Log {
	if r == nil {
		return versioned.Log{}
	}
	return r.committed
}

// heapBytesPerLogByte covers a log, its spare capacity and its index.
const heapBytesPerLogByte = 2

// EstimateSize returns the heap bytes of the committed log.
func (r *Log) EstimateSize() int { return heapBytesPerLogByte * len(r.GetCommitted().Data) }

// getLastExpiry returns when the last entry expires, or 0 if there is none.
func (r *Log) getLastExpiry() int64 {
	if r.IsEmpty() {
		return 0
	}
	return r.lastExpiry
}

// getCommittedExpiry is getLastExpiry for the committed log of an idle record.
func (r *Log) getCommittedExpiry() int64 {
	if r.GetCommitted().Data == "" {
		return 0
	}
	return r.lastExpiry
}

// findRequest also returns the entries that follow.
func (r *Log) findRequest(id idDigest) (logged loggedRequest, rest []byte, found bool) {
	if r.IsEmpty() {
		return loggedRequest{}, nil, false
	}
	if r.offsets == nil && len(r.data) >= minIndexedLogBytes {
		r.buildIndex()
	}
	if offset, isIndexed := r.offsets[id]; isIndexed {
		rest = r.data[len(r.data)-int(uint32(r.end)-offset):]
	} else if r.offsets == nil {
		rest = r.data
	}
	for len(rest) > 0 {
		if logged, rest = cutLoggedRequest(rest); logged.id == id {
			return logged, rest, true
		}
	}
	return loggedRequest{}, nil, false
}

func (r *Log) buildIndex() {
	r.offsets = map[idDigest]uint32{}
	for rest := r.data; len(rest) > 0; _, rest = cutLoggedRequest(rest) {
		r.offsets[idDigest(rest)] = uint32(r.end) - uint32(len(rest))
	}
}

// appendRequest gives an entry without an expiry the latest one. The log is ordered by
// expiry unless cluster time has gone back.
func (r *Log) appendRequest(logged loggedRequest) {
	if r.offsets != nil {
		r.offsets[logged.id] = uint32(r.end)
	}
	r.undo.countEntry(&logged, r.end)
	r.lastExpiry = max(r.getLastExpiry(), logged.expiresAt)
	previousBytes := len(r.data)
	r.data = append(r.data, logged.id[:]...)
	r.data = binary.LittleEndian.AppendUint32(r.data, logged.fingerprint.shape)
	r.data = binary.LittleEndian.AppendUint32(r.data, logged.fingerprint.arguments)
	r.data = binary.AppendUvarint(r.data, uint64(cmp.Or(logged.expiresAt, r.lastExpiry)))
	r.data = append(binary.AppendUvarint(r.data, uint64(len(logged.outcome))), logged.outcome...)
	r.end += uint64(len(r.data) - previousBytes)
}

// dropOldest removes the first entry if it has expired by now, in Unix milliseconds, and
// the log is longer than keptBytes.
func (r *Log) dropOldest(now int64, keptBytes uint64) (isDropped bool) {
	if uint64(len(r.data)) <= keptBytes {
		return false
	}
	oldest, rest := cutLoggedRequest(r.data)
	if oldest.expiresAt > now {
		return false
	}
	delete(r.offsets, oldest.id)
	if r.data = rest; len(rest) == 0 {
		r.data, r.offsets = nil, nil
	}
	return true
}
