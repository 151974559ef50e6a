package ownerlog

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// A sequential caller's batches are far smaller than the block that each takes in the file.
func TestSmallWritesDoNotInflateFile(t *testing.T) {
	const self = 1
	log := clustermap.Log{ID: clustermap.LogID{Owner: self}, Holders: []clustermap.Replica{{Incarnation: self, Name: "a"}}}
	n := new(holderNode)
	n.start(t, "a")
	n.InstallMap(&clustermap.Map{Members: []clustermap.Member{{Incarnation: self, Name: "a"}}, Logs: []clustermap.Log{log}}, self)

	blockCount, maxBlockCount := 0, DefaultConfig().MinFileBytes/minWriteBytes+1
	for position := range uint64(3 * maxBlockCount) {
		n.Receive(self, &Append{Log: log.ID, Start: position, Batch: Batch{Position: position, Payload: "entry"}})
		if n.TakeWrite().IsSnapshot {
			blockCount = 0
		}
		n.FinishWrite(nil)
		blockCount++
		require.LessOrEqual(t, blockCount, maxBlockCount)
	}
	require.Len(t, n.sent, 3*maxBlockCount, "the acknowledgements")
}

// L17: the owner's start position lags by a few batches, and stands still for a while, as if a voter were late.
func TestContinuationsKeepLiveBatchesAndRepeatOnlyOldOnes(t *testing.T) {
	const self, lag, stalledFrom, stalledUntil = 1, 20, 1000, 2000
	for formatVersion, expectsContinuations := range map[uint32]bool{5: false, 6: true} {
		log, other := clustermap.Log{ID: clustermap.LogID{Owner: self}}, clustermap.Log{ID: clustermap.LogID{Owner: self, Epoch: 1}}
		log.Holders = []clustermap.Replica{{Incarnation: self, Name: "a"}}
		other.Holders = log.Holders
		n := new(holderNode)
		n.start(t, "a")
		n.config.MinFileBytes = 0
		n.InstallMap(&clustermap.Map{
			Settings: clustermap.Settings{FormatVersion: formatVersion}, Members: []clustermap.Member{{Incarnation: self, Name: "a"}}, Logs: []clustermap.Log{log, other},
		}, self)

		payload, snapshotIndex, continuationCount := strings.Repeat("x", minWriteBytes), 0, 0
		for position := uint64(lag); position < 3*stalledFrom; position++ {
			n.Receive(self, &Append{Log: log.ID, Start: position - lag, Batch: Batch{Position: position, Payload: payload}})
			switch position {
			case stalledFrom:
				n.Receive(self, &Append{Log: other.ID, Batch: Batch{Position: 1, Payload: payload}})
			case stalledUntil:
				n.Receive(self, &Append{Log: other.ID, Start: 2})
			}
			write := n.TakeWrite()
			if write.IsContinuation {
				require.Less(t, len(write.Data), 3*len(payload), "at position %d", position)
				n.file, snapshotIndex, continuationCount = n.file[snapshotIndex:], len(n.file)-snapshotIndex, continuationCount+1
			} else if write.IsSnapshot {
				n.file, snapshotIndex = nil, 0
			}
			n.file = append(n.file, slices.Clone(write.Data))
			if n.FinishWrite(nil); write.IsSnapshot {
				restarted := holderNode{file: n.file}
				restarted.start(t, "a")
				for index, expected := range n.ListCopies() {
					require.True(t, slices.Equal(expected.Batches, restarted.ListCopies()[index].Batches), "at position %d", position)
				}
				require.Equal(t, n.storedIncarnations, restarted.storedIncarnations)
			}
		}
		require.Equal(t, expectsContinuations, continuationCount > 10, "format %d", formatVersion)
	}
}

func TestLargeWritesReuseTheirBuffersUntilBurstEnds(t *testing.T) {
	const self, batchesPerWrite = 1, 32
	log := clustermap.Log{ID: clustermap.LogID{Owner: self}, Holders: []clustermap.Replica{{Incarnation: self, Name: "a"}}}
	n, position := new(holderNode), uint64(0)
	n.start(t, "a")
	n.InstallMap(&clustermap.Map{Members: []clustermap.Member{{Incarnation: self, Name: "a"}}, Logs: []clustermap.Log{log}}, self)
	writeBatches := func(payload string) (buffer []byte) {
		for range batchesPerWrite {
			position++
			n.Receive(self, &Append{Log: log.ID, Start: position, Batch: Batch{Position: position, Payload: payload}})
		}
		defer n.FinishWrite(nil)
		return n.TakeWrite().Data
	}

	large, buffers := strings.Repeat("x", 64<<10), map[*byte]bool{}
	for range 20 {
		buffers[&writeBatches(large)[0]] = true
	}
	require.LessOrEqual(t, len(buffers), 3)
	for range 1000 {
		writeBatches("entry")
	}
	require.LessOrEqual(t, cap(writeBatches("entry")), retainedMessageCount*DefaultConfig().MaxMessageBytes)
}
