package versioned

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Summary describes a set of copies, and follows its changes in constant time.
type Summary struct {
	// KeyCount includes the tombstones.
	KeyCount, TombstoneCount int32
	// UnconfirmedCount is the number of copies whose Time is UnconfirmedTime.
	UnconfirmedCount int32
	// Digest is the sum of HashVersion over the copies, with a seed of 0.
	Digest uint64
	// NewestTime is at least the Time of every copy. A subtraction does not lower it.
	NewestTime int64
}

// CountCopy adds a copy to the set with a sign of 1, and subtracts it with -1. keyHash is the XXH3 of its key.
func (s *Summary) CountCopy(keyHash uint64, header *Header, sign int) {
	s.KeyCount, s.NewestTime = s.KeyCount+int32(sign), max(s.NewestTime, header.Time)
	if header.Tombstone {
		s.TombstoneCount += int32(sign)
	}
	if header.Time == UnconfirmedTime {
		s.UnconfirmedCount += int32(sign)
	}
	s.Digest += uint64(sign) * HashVersion(keyHash, header.Version, 0)
}

// HasChangeAfter reports whether the change feed may have to return a copy to a reader that has passed time (F5).
func (s Summary) HasChangeAfter(time int64) bool {
	return s.NewestTime > time || s.UnconfirmedCount > 0
}

// HashVersion identifies one copy, since a version names one value for ever (R1).
func HashVersion(keyHash uint64, version Version, seed uint64) uint64 {
	var input [24]byte
	binary.LittleEndian.PutUint64(input[0:], keyHash)
	binary.LittleEndian.PutUint64(input[8:], version.Sequence)
	binary.LittleEndian.PutUint64(input[16:], version.Counter)
	return xxh3.HashSeed(input[:], seed)
}
