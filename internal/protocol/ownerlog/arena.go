package ownerlog

import (
	"math"
	"slices"
	"unsafe"
)

const (
	// A new chunk is as large as the live payloads over chunkDivisor, up to maxChunkBytes.
	chunkDivisor  = 8
	maxChunkBytes = 512 << 10
	// Each release multiplies the peak by peakDecay. The live payloads rise and fall with the owner's flushes.
	peakDecay = 0.98
)

// payloadArena stores the payloads of one copy, and reuses the memory of obsolete ones.
// They would otherwise be a third of all that a node allocates.
type payloadArena struct {
	// used is in order of allocation.
	used []arenaChunk
	free [][]byte
	// peakCount is the highest recent length of used.
	peakCount float64
}

type arenaChunk struct {
	data        []byte
	maxPosition uint64
}

// storePayload returns a copy of the payload of batch. It is valid until releaseBefore passes its position.
func (a *payloadArena) storePayload(batch Batch, liveBytes int) string {
	byteCount := len(batch.Payload)
	if last := len(a.used) - 1; last < 0 || cap(a.used[last].data)-len(a.used[last].data) < byteCount {
		a.used = append(a.used, arenaChunk{data: a.allocateChunk(byteCount, liveBytes)})
	}
	chunk := &a.used[len(a.used)-1]
	chunk.data, chunk.maxPosition = append(chunk.data, batch.Payload...), max(chunk.maxPosition, batch.Position)
	return unsafe.String(&chunk.data[len(chunk.data)-byteCount], byteCount)
}

func (a *payloadArena) allocateChunk(minBytes, liveBytes int) (data []byte) {
	for last := len(a.free) - 1; last >= 0; last-- {
		if data, a.free[last], a.free = a.free[last], nil, a.free[:last]; cap(data) >= minBytes {
			return data
		}
	}
	return make([]byte, 0, max(minBytes, min(liveBytes/chunkDivisor, maxChunkBytes)))
}

// releaseBefore frees the chunks that have no payload from start on. It keeps no more
// chunks than were recently in use at once, so that the memory of a burst is collected.
func (a *payloadArena) releaseBefore(start uint64) {
	count := slices.IndexFunc(a.used, func(chunk arenaChunk) bool { return chunk.maxPosition >= start })
	if count < 0 {
		*a = payloadArena{}
	} else if count > 0 {
		a.peakCount = max(peakDecay*a.peakCount, float64(len(a.used)))
		for _, chunk := range a.used[:count] {
			a.free = append(a.free, chunk.data[:0])
		}
		a.used = slices.Delete(a.used, 0, count)
		a.free = slices.Delete(a.free, 0, max(len(a.free)+len(a.used)-int(math.Ceil(a.peakCount)), 0))
	}
}
