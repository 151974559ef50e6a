package worker

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

const (
	wordBytes = 8
	// maxPayloadBytes leaves space for the rest of a record of 1 MiB.
	maxPayloadBytes = 1<<20 - 256
)

// payloadCodec generates and verifies payloads. A payload is its write id
// followed by a pseudorandom stream that the id and the key determine, so it is
// incompressible, and any reader can verify every byte.
type payloadCodec struct{ sizes workload.ByteRange }

// nextWord advances the wyrand generator, which costs one multiplication.
func nextWord(state *uint64) uint64 {
	*state += 0xa0761d6478bd642f
	high, low := bits.Mul64(*state, *state^0xe7037ed1a0b428db)
	return high ^ low
}

// getSize returns the size of every payload of key.
func (c payloadCodec) getSize(key uint32) int {
	size := c.sizes.Min
	if c.sizes.Max > size {
		state := uint64(key)
		fraction := float64(nextWord(&state)) / math.MaxUint64
		size = int(float64(size) * math.Pow(float64(c.sizes.Max)/float64(size), fraction))
	}
	return min(max(size, wordBytes), maxPayloadBytes)
}

func seedStream(key uint32, writeID uint64) uint64 { return nextWord(&writeID) + uint64(key) }

func (c payloadCodec) generate(key uint32, writeID uint64) string {
	size := c.getSize(key)
	payload := make([]byte, (size+wordBytes-1)/wordBytes*wordBytes)
	binary.LittleEndian.PutUint64(payload, writeID)
	state := seedStream(key, writeID)
	for rest := payload[wordBytes:]; len(rest) >= wordBytes; rest = rest[wordBytes:] {
		binary.LittleEndian.PutUint64(rest, nextWord(&state))
	}
	return unsafe.String(&payload[0], size)
}

// verify returns the write id of payload, or 0 for an empty payload.
func (c payloadCodec) verify(key uint32, payload string) (writeID uint64, isIntact bool) {
	if len(payload) != c.getSize(key) {
		return 0, payload == ""
	}
	rest := unsafe.Slice(unsafe.StringData(payload), len(payload))
	writeID = binary.LittleEndian.Uint64(rest)
	state := seedStream(key, writeID)
	var difference uint64
	for rest = rest[wordBytes:]; len(rest) >= wordBytes; rest = rest[wordBytes:] {
		difference |= binary.LittleEndian.Uint64(rest) ^ nextWord(&state)
	}
	lastWord := nextWord(&state)
	for index, actual := range rest {
		difference |= uint64(actual ^ byte(lastWord>>(8*index)))
	}
	return writeID, difference == 0 && writeID != 0
}
