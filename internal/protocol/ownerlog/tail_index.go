package ownerlog

import (
	"fmt"
	"strings"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file groups the entries of a tail by key. Every takeover of the log's records waits
// for that (L10), so it copies their encodings, and keeps no decoded entry.

// tailIndex links the entries of each key. As a wire.Codable, it only decodes, and adds the entries of payload.
type tailIndex struct {
	payload string
	entries []indexedEntry
	// chains is in order of the keys' first entries.
	chains       []entryChain
	chainIndexes map[string]int
	entry        Entry
}

type indexedEntry struct {
	encoding string
	// nextIndex is that of the key's next entry, if it has one.
	nextIndex int
}

// entryChain has the entries of one key that a load may need.
type entryChain struct {
	key                          string
	firstIndex, lastIndex, count int
}

func (x *tailIndex) Code(c *wire.Codec) {
	for c.SharePayloads(); c.HasInput(); {
		start := len(x.payload) - c.GetInputLength()
		x.entry.Code(c)
		x.addEntry(x.payload[start : len(x.payload)-c.GetInputLength()])
	}
}

func (x *tailIndex) addEntry(encoding string) {
	entryIndex := len(x.entries)
	x.entries = append(x.entries, indexedEntry{encoding: encoding})
	chainIndex, isKnown := x.chainIndexes[x.entry.Key]
	if !isKnown {
		x.chainIndexes[x.entry.Key] = len(x.chains)
		x.chains = append(x.chains, entryChain{x.entry.Key, entryIndex, entryIndex, 1})
		return
	}
	chain := &x.chains[chainIndex]
	x.entries[chain.lastIndex].nextIndex, chain.lastIndex = entryIndex, entryIndex
	for chain.count++; chain.count-1 > int(x.entry.BaseCount); chain.count-- {
		chain.firstIndex = x.entries[chain.firstIndex].nextIndex
	}
}

// listRecords returns the entries that a load may need. The result does not refer to the batches.
func (t *Tail) listRecords() ([]TailRecord, error) {
	// This is about the size of an entry with a small patch.
	const typicalEntryBytes = 128
	byteCount := 0
	for _, batch := range t.Batches {
		byteCount += len(batch.Payload)
	}
	expectedCount := byteCount / typicalEntryBytes
	index := tailIndex{entries: make([]indexedEntry, 0, expectedCount), chains: make([]entryChain, 0, expectedCount), chainIndexes: make(map[string]int, expectedCount)}
	for _, batch := range t.Batches {
		index.payload = batch.Payload
		if err := wire.DecodeString(batch.Payload, &index); err != nil {
			return nil, fmt.Errorf("decode the batch at position %d: %w", batch.Position, err)
		}
	}
	var payloads strings.Builder
	payloads.Grow(byteCount)
	records := make([]TailRecord, len(index.chains))
	for chainIndex, chain := range index.chains {
		start, entryIndex := payloads.Len(), chain.firstIndex
		for range chain.count {
			payloads.WriteString(index.entries[entryIndex].encoding)
			entryIndex = index.entries[entryIndex].nextIndex
		}
		records[chainIndex] = TailRecord{chain.key, payloads.String()[start:]}
	}
	return records, nil
}
