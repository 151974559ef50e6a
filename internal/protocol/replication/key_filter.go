package replication

import "github.com/zeebo/xxh3"

const (
	// Each level of a keyFilter takes keys until one in filterBitsPerKey of its bits is set.
	filterBitsPerKey = 64
	// The first level has firstFilterWordCount words, and each further one filterGrowth times as many.
	firstFilterWordCount = 256
	filterGrowth         = 8
)

// keyFilter is a growing Bloom filter with one bit for each key. A key that was not added
// matches with a probability of 1.6% for each full level. The zero value is empty.
type keyFilter struct {
	levels [][]uint64
	// setBitCount is that of the last level.
	setBitCount int
}

// findFilterBit uses the high half of the hash, because the low bits select the key's partition.
func findFilterBit(level []uint64, hash uint64) (word *uint64, mask uint64) {
	index := (hash >> 32) % uint64(64*len(level))
	return &level[index/64], 1 << (index % 64)
}

func (f *keyFilter) add(key string) {
	if len(f.levels) == 0 {
		f.levels = append(f.levels, make([]uint64, firstFilterWordCount))
	}
	level := f.levels[len(f.levels)-1]
	word, mask := findFilterBit(level, xxh3.HashString(key))
	if *word&mask != 0 {
		return
	}
	*word |= mask
	if f.setBitCount++; f.setBitCount*filterBitsPerKey >= 64*len(level) {
		f.levels, f.setBitCount = append(f.levels, make([]uint64, filterGrowth*len(level))), 0
	}
}

// mayContain accepts a nil filter.
func (f *keyFilter) mayContain(key string) bool {
	if f == nil {
		return false
	}
	hash := xxh3.HashString(key)
	for _, level := range f.levels {
		if word, mask := findFilterBit(level, hash); *word&mask != 0 {
			return true
		}
	}
	return false
}
