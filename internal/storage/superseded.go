package storage

// supersededGranuleBytes is the part of a segment that one bit describes. Two
// entries of at least this length never start in the same granule.
const supersededGranuleBytes = 64

// supersededSet marks entries that a later one has replaced, so that compaction
// drops them without the cache misses of an index lookup. It holds a bitmap for
// each segment number. An unmarked entry may be superseded too.
type supersededSet map[uint32][]uint64

func locateBit(at location) (wordIndex int, mask uint64) {
	granule := at.getOffset() / supersededGranuleBytes
	return int(granule / 64), 1 << (granule % 64)
}

func (s supersededSet) markEntry(superseded extent) {
	if superseded.length < supersededGranuleBytes {
		return
	}
	wordIndex, mask := locateBit(superseded.location)
	words := s[superseded.location.getSegment()]
	if wordIndex >= len(words) {
		words = append(words, make([]uint64, wordIndex+1-len(words))...)
		s[superseded.location.getSegment()] = words
	}
	words[wordIndex] |= mask
}

func (s supersededSet) containsEntry(candidate extent) bool {
	wordIndex, mask := locateBit(candidate.location)
	words := s[candidate.location.getSegment()]
	return candidate.length >= supersededGranuleBytes && wordIndex < len(words) && words[wordIndex]&mask != 0
}
