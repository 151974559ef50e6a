package feed

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Range has the partitions from First to before End.
type Range struct{ First, End clustermap.PartitionID }

// Code implements wire.Codable.
func (r *Range) Code(c *wire.Codec) {
	wire.Uint(c, &r.First)
	wire.Uint(c, &r.End)
}

// cursor is all that the feed knows of a reader. Its text is the unpadded URL-safe Base64
// of its format, these fields and a CRC-32, and so begins with a letter.
type cursor struct {
	// clusterHash tells apart the clusters, including those with the same credentials.
	clusterHash uint64
	partitions  Range
	coverage    coverage
	// closure is that of the present round, or else of the last one.
	closure Closure
	// isInRound is set if the other fields are.
	isInRound bool
	// The round returns the keys that were written after this time.
	after int64
	// It continues in partition, after lastKey if hasKey is set.
	partition clustermap.PartitionID
	hasKey    bool
	lastKey   string
}

// The formats of a cursor. One that covers every key has the first, which v0.5.0 reads too.
const (
	cursorFormat         uint8 = 1
	filteredCursorFormat uint8 = 2
)

// MaxCursorBytes bounds the text of a cursor, which may include one key.
const MaxCursorBytes = (clustermap.KeyBytesLimit + 160) * 4 / 3

func hashCluster(settings *clustermap.Settings) uint64 {
	return xxh3.HashStringSeed(settings.ClusterID, settings.CreationID) >> 8 // 56 bits fill 8 bytes of a varint.
}

func (r *cursor) Code(c *wire.Codec) {
	format := cursorFormat
	if r.coverage != (coverage{}) {
		format = filteredCursorFormat
	}
	if wire.Uint(c, &format); format == filteredCursorFormat {
		r.coverage.Code(c)
	} else if format != cursorFormat {
		c.Fail("the format is %d, expected %d or %d", format, cursorFormat, filteredCursorFormat)
	}
	wire.Uint(c, &r.clusterHash)
	r.partitions.Code(c)
	wire.Int(c, &r.closure.Time)
	wire.Uint(c, &r.closure.LastIncarnation)
	wire.Int(c, &r.closure.JoinFloor)
	wire.Uint(c, &r.closure.ResetEpoch)
	if wire.Bool(c, &r.isInRound); r.isInRound {
		wire.Int(c, &r.after)
		wire.Uint(c, &r.partition)
		wire.Bool(c, &r.hasKey)
		wire.String(c, &r.lastKey)
	}
}

func (r *cursor) format() string {
	encoded := wire.Append(nil, r)
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// IsNow reports whether text is the cursor that starts at the present time.
func IsNow(text string) bool { return text == "" || text == "0" }

func parseCursor(text string) (parsed cursor, _ error) {
	if len(text) <= MaxCursorBytes {
		encoded, err := base64.RawURLEncoding.DecodeString(text)
		end := len(encoded) - crc32.Size
		if err == nil && end > 0 && crc32.ChecksumIEEE(encoded[:end]) == binary.LittleEndian.Uint32(encoded[end:]) &&
			wire.Decode(encoded[:end], &parsed) == nil && parsed.partitions.First <= parsed.partitions.End {
			return parsed, nil
		}
	}
	return cursor{}, fmt.Errorf("%w: the cursor %.80q is neither 0 nor one that the change feed has returned", ErrInvalid, text)
}

// getWatermark returns the time up to which the reader has every commit.
func (r *cursor) getWatermark() int64 {
	if r.isInRound {
		return r.after
	}
	return r.closure.Time
}

// beginRound follows the closure of a later time (F3).
func (r *cursor) beginRound(next Closure) {
	r.isInRound, r.after = true, r.closure.Time
	if next.LastIncarnation != r.closure.LastIncarnation {
		r.after = min(r.after, r.closure.JoinFloor)
	}
	// This node's estimate of the time, or its last grant, may be behind those of the previous node.
	next.Time, next.JoinFloor = max(next.Time, r.after), max(next.JoinFloor, r.closure.JoinFloor)
	r.closure = next
	r.moveToPartition(r.partitions.First)
}

// moveToPartition ends the round if partition is beyond the range.
func (r *cursor) moveToPartition(partition clustermap.PartitionID) {
	r.partition, r.hasKey, r.lastKey = partition, false, ""
	if partition >= r.partitions.End {
		r.isInRound, r.after, r.partition = false, 0, 0
	}
}

// narrow limits the cursor to partitions, which must be within its own.
func (r *cursor) narrow(partitions Range) {
	if r.partitions = partitions; r.isInRound && (r.partition < partitions.First || r.partition >= partitions.End) {
		r.moveToPartition(max(r.partition, partitions.First))
	}
}
