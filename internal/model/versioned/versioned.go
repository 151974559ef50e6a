// Package versioned defines the versioned copy of a record that owners write,
// voters replicate and disks store.
package versioned

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// Version names one state of a record for ever (R1).
type Version struct {
	// Sequence is the ownership sequence of the writer.
	Sequence uint64
	// Counter rises with each write under that sequence.
	Counter uint64
}

// Compare returns -1, 0 or +1 as v is lower than, equal to or higher than other.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Sequence, other.Sequence), cmp.Compare(v.Counter, other.Counter))
}

// FormatHex returns 32 hexadecimal digits, which sort as text in the order of the versions.
func (v Version) FormatHex() string {
	var encoded [16]byte
	binary.BigEndian.PutUint64(encoded[:], v.Sequence)
	binary.BigEndian.PutUint64(encoded[8:], v.Counter)
	return hex.EncodeToString(encoded[:])
}

// Code implements wire.Codable.
func (v *Version) Code(c *wire.Codec) {
	wire.Uint(c, &v.Sequence)
	wire.Uint(c, &v.Counter)
}

// Header is the part of a copy that a voter keeps in memory.
type Header struct {
	Version Version
	// Deadline is a Unix time in milliseconds, or 0 for none. A live record
	// expires then. A tombstone must not be purged before then.
	Deadline int64
	// Holder is not 0 while an owner must still write the record, even if no client
	// uses it (H12). It is a result of EncodeHolderProcess or EncodeHolderDeadline.
	Holder uint64
	// Time is the cluster time of the write in Unix milliseconds (F1), plus a base after a step back (F7), or 0 if that is unknown.
	// Only the copies that voters store have it. Code omits it, because owner logs store that encoding without a format.
	Time int64
	// Tombstone is set if the record does not exist.
	Tombstone bool
}

// UnconfirmedTime is the Header.Time of a copy that may never have committed. It is in every window of the change feed (F8).
const UnconfirmedTime = -1

// A Holder has one of these layouts:
//
//	 62  61  60                  32 31                    0
//	+---+---+----------------------+-----------------------+
//	| 0 | P | limit, milliseconds  | process id            |
//	+---+---+----------------------+-----------------------+
//	| 1 | 0 | deadline, Unix milliseconds                  |
//	+---+---+----------------------------------------------+
//	| 1 | 1 | incarnation that delivers the events         |
//	+---+---+----------------------------------------------+
const (
	// HolderEventsBit accompanies a process id if the record has events (N11).
	HolderEventsBit   uint64 = 1 << 63
	holderDeadlineBit        = 1 << 62
	// HolderPreloadBit, P above, asks for an owner shortly before the limit (N5).
	HolderPreloadBit = 1 << 61
	holderLimitShift = 32
	// maxHolderLimit is six days. A lower limit only detaches a token sooner.
	maxHolderLimit = 1<<29 - 1
)

// EncodeHolderProcess returns the Holder of a record whose next write is due once
// process has been absent for limit milliseconds (H14). Before format 4, limit is 0.
func EncodeHolderProcess(process uint64, limit int64) uint64 {
	return uint64(min(limit, maxHolderLimit))<<holderLimitShift | process
}

// DecodeHolderLimit returns the limit in a Holder, or 0 if it has none.
func DecodeHolderLimit(holder uint64) int64 {
	if holder&holderDeadlineBit != 0 {
		return 0
	}
	return int64(holder >> holderLimitShift & maxHolderLimit)
}

// NeedsPreload reports whether holder has a process id and HolderPreloadBit.
func NeedsPreload(holder uint64) bool { return holder&eventOwnerBits == HolderPreloadBit }

// EncodeHolderDeadline returns the Holder of a record whose next write is due at
// deadline, a Unix time in milliseconds.
func EncodeHolderDeadline(deadline int64) uint64 { return holderDeadlineBit | uint64(deadline) }

// DecodeHolder returns the process id or the deadline in a Holder, and 0 for the other.
func DecodeHolder(holder uint64) (process uint64, deadline int64) {
	if holder&holderDeadlineBit == 0 {
		return holder & (1<<holderLimitShift - 1), 0
	}
	if DecodeEventOwner(holder) != 0 {
		return 0, 0
	}
	return 0, int64(holder &^ holderDeadlineBit)
}

// eventOwnerBits are set together in no other Holder.
const eventOwnerBits = holderDeadlineBit | HolderPreloadBit

// EncodeEventOwner returns the Holder of a record whose next write is due when
// incarnation, which delivers its events, is no longer a member (N11).
func EncodeEventOwner(incarnation uint64) uint64 { return eventOwnerBits | incarnation }

// DecodeEventOwner returns 0 unless holder is a result of EncodeEventOwner.
func DecodeEventOwner(holder uint64) (incarnation uint64) {
	if holder&eventOwnerBits != eventOwnerBits {
		return 0
	}
	return holder &^ eventOwnerBits
}

// Code implements wire.Codable.
func (h *Header) Code(c *wire.Codec) {
	h.Version.Code(c)
	wire.Int(c, &h.Deadline)
	wire.Uint(c, &h.Holder)
	wire.Bool(c, &h.Tombstone)
}

// Copy is one version of a record. Replication and storage do not interpret
// Value, Metadata or Log, and a tombstone may have all three.
type Copy struct {
	Header
	// Value is the encoded record.
	Value string
	// Metadata is the owner's state, such as the token and the generation.
	Metadata string
	// Log holds the owner's request ids.
	Log Log
}

// CountBytes returns the size of the contents of the copy.
func (copied *Copy) CountBytes() int {
	return len(copied.Value) + len(copied.Metadata) + len(copied.Log.Data)
}

// Source says how an owner obtained the copy that its next write follows.
type Source uint8

const (
	// Committed is a copy that this owner or the previous one has committed.
	Committed Source = iota
	// Loaded is the highest copy in a read quorum, which may not have committed (R4), or one that the disks may have lost (R24).
	Loaded
	// Recovered is the result of a load whose grant had entries of an owner log (L11).
	Recovered
)

// Code implements wire.Codable.
func (copied *Copy) Code(c *wire.Codec) {
	copied.Header.Code(c)
	wire.Payload(c, &copied.Value)
	wire.Payload(c, &copied.Metadata)
	copied.Log.Code(c)
}
