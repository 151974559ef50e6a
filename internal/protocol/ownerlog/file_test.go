package ownerlog

import (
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

	blockCount, maxBlockCount := 0, DefaultConfig().MaxLogBytes/snapshotRatio/minWriteBytes+1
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
