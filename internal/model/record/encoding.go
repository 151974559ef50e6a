package record

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"reflect"
	"strings"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// The encoding of a record. Sizes are in bytes and integers are little-endian.
// A section in brackets is present if its flag is set.
//
//	+-------+----------+----------+------------+-----------------+-----------------+----------+
//	| flags | revision | [expiry] | [idle]     | [locks]         | [queue]         | contents |
//	|   1   |    16    |    8     | timeout 8, | first expiry 8, | last trimmed 8, |          |
//	|       |          |          | end 8      | size 4, lock... | last 8, size 4, |          |
//	|       |          |          |            |                 | entry..., [id]  |          |
//	+-------+----------+----------+------------+-----------------+-----------------+----------+
//
//	flags   format version (2 bits), queue, locks, idle, expiry, type (2 bits)
//	lock    token 16, expiry 8, name, holder
//	queue   last is 0 if the queue was removed, and only its numbering remains;
//	        the highest bit of last trimmed is the flag of the id, which is a version
//	hash    name, value, name, value, ...
//
// Names, holders, field values and entries are prefixed with their length as a varint.
// The header has fixed offsets so that a local read parses almost nothing.
const (
	typeMask       = 0b0000_0011
	hasExpiry      = 0b0000_0100
	hasIdleTimeout = 0b0000_1000
	hasLocks       = 0b0001_0000
	hasQueue       = 0b0010_0000
	formatMask     = 0b1100_0000
	formatVersion1 = 0b0100_0000

	versionBytes     = 16
	fixedHeaderBytes = 1 + versionBytes
	expiryBytes      = 8
	idleBytes        = 16
	locksHeaderBytes = 12
	queueHeaderBytes = 20
	hasQueueID       = 1 << 63
	maxHeaderBytes   = fixedHeaderBytes + expiryBytes + idleBytes + locksHeaderBytes
)

// ErrMalformed reports a Record that is not a valid encoding.
var ErrMalformed = errors.New("malformed record")

// state is a decoded record. Its strings are substrings of the record.
type state struct {
	contentType Type
	revision    versioned.Version
	expiresAt   int64
	idleTimeout int64
	// idleExpiresAt is 0 while a handle holds the record.
	idleExpiresAt   int64
	firstLockExpiry int64
	locks           string
	queue           Queue
	// contents is the byte string or the fields.
	contents string
}

// ListStoredFields names the parts of a record, for the test that requires a retention for each (O23).
func ListStoredFields() (names []string) {
	for field := range reflect.TypeFor[state]().Fields() {
		names = append(names, field.Name)
	}
	return names
}

func (r Record) hasSection(flags byte) bool { return r != "" && r[0]&flags != 0 }

func (r Record) getContents() string {
	if !r.hasSection(hasExpiry | hasIdleTimeout | hasLocks | hasQueue) {
		return string(r[fixedHeaderBytes:])
	}
	return r.decode().contents
}

func (r Record) decode() (decoded state) {
	if r == "" {
		return decoded
	}
	decoded.contentType, decoded.revision = r.Type(), r.Revision()
	rest := string(r[fixedHeaderBytes:])
	if r.hasSection(hasExpiry) {
		decoded.expiresAt, rest = readInt64(rest), rest[expiryBytes:]
	}
	if r.hasSection(hasIdleTimeout) {
		decoded.idleTimeout, decoded.idleExpiresAt = readInt64(rest), readInt64(rest[8:])
		rest = rest[idleBytes:]
	}
	if r.hasSection(hasLocks) {
		end := locksHeaderBytes + int(readUint32(rest[8:]))
		decoded.firstLockExpiry, decoded.locks, rest = readInt64(rest), rest[locksHeaderBytes:end], rest[end:]
	}
	if r.hasSection(hasQueue) {
		end := queueHeaderBytes + int(readUint32(rest[16:]))
		decoded.queue, rest = decodeQueue(rest[:end]), rest[end:]
	}
	decoded.contents = rest
	return decoded
}

func decodeQueue(section string) Queue {
	trimmedSequence, lastSequence, rest := readUint64(section)&^hasQueueID, readUint64(section[8:]), section[queueHeaderBytes:]
	end := len(rest)
	if readUint64(section)&hasQueueID != 0 {
		end = max(0, end-versionBytes)
	}
	return Queue{trimmedSequence, cmp.Or(lastSequence, trimmedSequence), rest[:end], rest[end:], lastSequence != 0}
}

func (q Queue) appendHeader(header []byte, addedBytes int) []byte {
	if !q.exists {
		q.lastSequence = 0
	}
	if q.id != "" {
		q.trimmedSequence |= hasQueueID
	}
	header = appendInt64(appendInt64(header, int64(q.trimmedSequence)), int64(q.lastSequence))
	return binary.LittleEndian.AppendUint32(header, uint32(len(q.entries)+addedBytes+len(q.id)))
}

// encode returns the record with this header whose contents are the
// concatenation of parts. It allocates once.
func (s *state) encode(parts ...string) Record { return s.encodeWithNewEntry("", "", parts...) }

// encodeWithNewEntry is encode, except that the encoded length and the value extend the queue.
func (s *state) encodeWithNewEntry(length, value string, parts ...string) Record {
	addedBytes := len(length) + len(value)
	var buffer [maxHeaderBytes]byte
	header := s.appendHeader(buffer[:0])
	size := len(header) + len(s.locks)
	if s.queue.lastSequence != 0 {
		size += queueHeaderBytes + len(s.queue.entries) + addedBytes + len(s.queue.id)
	}
	for _, part := range parts {
		size += len(part)
	}
	var builder strings.Builder
	builder.Grow(size)
	builder.Write(header)
	builder.WriteString(s.locks)
	if s.queue.lastSequence != 0 {
		builder.Write(s.queue.appendHeader(buffer[:0], addedBytes))
		for _, part := range [...]string{s.queue.entries, length, value, s.queue.id} {
			builder.WriteString(part)
		}
	}
	for _, part := range parts {
		builder.WriteString(part)
	}
	return Record(builder.String())
}

func (s *state) appendHeader(header []byte) []byte {
	header = appendVersion(append(header, formatVersion1|byte(s.contentType)), s.revision)
	if s.expiresAt != 0 {
		header[0] |= hasExpiry
		header = appendInt64(header, s.expiresAt)
	}
	if s.idleTimeout != 0 {
		header[0] |= hasIdleTimeout
		header = appendInt64(appendInt64(header, s.idleTimeout), s.idleExpiresAt)
	}
	if s.locks != "" {
		header[0] |= hasLocks
		header = binary.LittleEndian.AppendUint32(appendInt64(header, s.firstLockExpiry), uint32(len(s.locks)))
	}
	if s.queue.lastSequence != 0 {
		header[0] |= hasQueue
	}
	return header
}

// clearContents removes the contents and their expiry.
func (s *state) clearContents() {
	s.contentType, s.contents, s.queue, s.expiresAt = TypeNone, "", s.queue.remove(), 0
}

// measureContents returns the size that Context.MaxBytes limits.
func (s *state) measureContents() int { return len(s.queue.entries) + len(s.contents) }

func (s *state) clearIdleTimeout() { s.idleTimeout, s.idleExpiresAt = 0, 0 }

func (s *state) getEffectiveExpiry() int64 { return selectEarliest(s.expiresAt, s.idleExpiresAt) }

// Validate reports whether the record is a valid encoding.
func (r Record) Validate() error {
	if r == "" {
		return nil
	}
	if err := r.validateHeader(); err != nil {
		return err
	}
	decoded := r.decode()
	switch {
	case decoded.expiresAt < 0 || decoded.idleExpiresAt < 0 || decoded.idleTimeout < 0:
		return fmt.Errorf("%w: negative expiry", ErrMalformed)
	case decoded.idleTimeout == 0 && decoded.idleExpiresAt != 0:
		return fmt.Errorf("%w: idle expiry without an idle timeout", ErrMalformed)
	case decoded.contentType == TypeNone && (decoded.contents != "" || r.hasSection(hasExpiry)):
		return fmt.Errorf("%w: contents or expiry without a type", ErrMalformed)
	case r.hasSection(hasQueue) && (decoded.queue.exists && decoded.contentType != TypeHash || !decoded.queue.isValid()):
		return fmt.Errorf("%w: invalid queue", ErrMalformed)
	case decoded.contentType == TypeHash && !decoded.hasValidHash():
		return fmt.Errorf("%w: empty or truncated hash", ErrMalformed)
	case !areValidLocks(decoded.locks, decoded.firstLockExpiry):
		return fmt.Errorf("%w: invalid locks", ErrMalformed)
	}
	return nil
}

func (r Record) validateHeader() error {
	if r[0]&formatMask != formatVersion1 || r.Type() > TypeHash {
		return fmt.Errorf("%w: unsupported flags %#02x", ErrMalformed, r[0])
	}
	size := uint64(fixedHeaderBytes)
	if r.hasSection(hasExpiry) {
		size += expiryBytes
	}
	if r.hasSection(hasIdleTimeout) {
		size += idleBytes
	}
	if r.hasSection(hasLocks) {
		size = r.skipSizedSection(size + locksHeaderBytes)
	}
	if r.hasSection(hasQueue) {
		size = r.skipSizedSection(size + queueHeaderBytes)
	}
	if size > uint64(len(r)) {
		return fmt.Errorf("%w: header of %d bytes in a record of %d bytes", ErrMalformed, size, len(r))
	}
	return nil
}

// skipSizedSection returns the end of the section whose header ends with its size, at headerEnd.
func (r Record) skipSizedSection(headerEnd uint64) uint64 {
	if headerEnd > uint64(len(r)) {
		return headerEnd
	}
	return headerEnd + uint64(readUint32(string(r[headerEnd-4:])))
}

func readUint32(input string) uint32 { return binary.LittleEndian.Uint32([]byte(input[:4])) }

func readUint64(input string) uint64 { return binary.LittleEndian.Uint64([]byte(input[:8])) }

func readInt64(input string) int64 { return int64(readUint64(input)) }

func readVersion(input string) versioned.Version {
	return versioned.Version{Sequence: readUint64(input), Counter: readUint64(input[8:])}
}

func appendInt64(buffer []byte, value int64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(value))
}

func appendVersion(buffer []byte, version versioned.Version) []byte {
	return appendInt64(appendInt64(buffer, int64(version.Sequence)), int64(version.Counter))
}

func appendString(buffer []byte, value string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// getEncodedSize returns the number of bytes that appendString appends.
func getEncodedSize(value string) int {
	return (bits.Len(uint(len(value))|1)+6)/7 + len(value)
}

// cutString removes one length-prefixed string from the start of input. If
// input is truncated, it returns empty strings and false.
func cutString(input string) (value, rest string, ok bool) {
	var length uint64
	for index := 0; index < len(input) && index < binary.MaxVarintLen32; index++ {
		length |= uint64(input[index]&0x7f) << (7 * index)
		if input[index] < 0x80 {
			if rest = input[index+1:]; length > uint64(len(rest)) {
				break
			}
			return rest[:length], rest[length:], true
		}
	}
	return "", "", false
}

// countStrings returns the number of length-prefixed strings in input, or false if it is truncated.
func countStrings(input string) (count int, ok bool) {
	for ; input != ""; count++ {
		if _, input, ok = cutString(input); !ok {
			return 0, false
		}
	}
	return count, true
}
