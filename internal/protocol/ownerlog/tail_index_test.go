package ownerlog

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// makeRandomTail also returns the entries of each key that a load needs.
func makeRandomTail(entryCount, keyCount int) (tail Tail, needed map[string][]Entry) {
	const entriesPerBatch = 100
	random, needed := rand.New(rand.NewPCG(1, 2)), map[string][]Entry{}
	var payload []byte
	for index := 1; index <= entryCount; index++ {
		entry := Entry{Key: fmt.Sprint("device:", random.IntN(keyCount)), BaseCount: random.Uint32N(4)}
		entry.Copy = versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: uint64(index)}}, Value: strings.Repeat("v", random.IntN(200))}
		earlier := needed[entry.Key]
		needed[entry.Key] = append(earlier[max(0, len(earlier)-int(entry.BaseCount)):], entry)
		if payload = wire.Append(payload, &entry); index%entriesPerBatch == 0 || index == entryCount {
			tail.Batches, payload = append(tail.Batches, Batch{uint64(index), string(payload)}), payload[:0]
		}
	}
	return tail, needed
}

func TestTailRecordsHaveNewestEntryAndItsBases(t *testing.T) {
	tail, expected := makeRandomTail(1050, 300)

	records, err := tail.listRecords()

	require.NoError(t, err)
	require.Len(t, records, len(expected))
	for _, record := range records {
		entries, err := DecodeEntries(record.Payload)
		require.NoError(t, err)
		require.Equal(t, expected[record.Key], entries)
	}
}

// BenchmarkTailReport takes the tail of a dense node at its peak from the expulsion to the first pages.
func BenchmarkTailReport(b *testing.B) {
	const entryCount, keyCount, memberCount, partitionCount = 32_000, 500_000, 47, 4096
	tail, _ := makeRandomTail(entryCount, keyCount)
	tail.Log.Owner = memberCount + 1
	current := &clustermap.Map{Logs: []clustermap.Log{{ID: tail.Log}}}
	for index := range memberCount {
		current.Members = append(current.Members, clustermap.Member{Incarnation: clustermap.Incarnation(index + 1)})
	}
	for index := range partitionCount {
		current.Partitions = append(current.Partitions, &clustermap.Partition{Home: clustermap.Incarnation(index%memberCount + 1)})
	}
	b.ReportAllocs()
	for b.Loop() {
		NewRecovery(DefaultConfig(), 1, current, new(holderNode), nil).AddTails([]Tail{tail})
	}
}
