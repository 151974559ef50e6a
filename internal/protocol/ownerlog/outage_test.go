package ownerlog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// outageNode is a writerNode whose holders acknowledge every batch, and whose voters answer nothing.
type outageNode struct {
	*writerNode
	latest map[string]versioned.Copy
	// batches has the acknowledged batches of each log.
	batches map[clustermap.LogID][]Batch
}

func newOutageNode() *outageNode {
	n := &outageNode{newWriterNode(), map[string]versioned.Copy{}, map[clustermap.LogID][]Batch{}}
	n.writer.appender.host = n
	return n
}

// Send keeps only appends. It copies them, because the Writer reuses their memory.
func (n *outageNode) Send(to clustermap.Incarnation, _ wire.Lane, message wire.Message) {
	if sent, isAppend := message.(*Append); isAppend && to == 1 {
		copied := *sent
		copied.Batch.Payload = strings.Clone(sent.Batch.Payload)
		n.sent = append(n.sent, sentMessage{to, &copied})
	}
}

func (n *outageNode) writeValue(key, value string) {
	base := n.latest[key]
	n.latest[key] = versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: base.Version.Counter + 1}}, Value: value}
	n.writer.Commit(key, base, n.latest[key], versioned.Committed)
}

func (n *outageNode) runTick() {
	n.now += 10 * time.Millisecond
	n.writer.Tick()
	n.writer.SendBatch()
	for _, sent := range n.sent {
		if sent, isAppend := sent.message.(*Append); isAppend {
			n.batches[sent.Log] = append(n.batches[sent.Log], sent.Batch)
			for _, holder := range n.writer.appender.findLog(sent.Log).holders {
				n.writer.Receive(holder, &AppendReply{Log: sent.Log, Positions: []uint64{sent.Batch.Position}, SyncedStart: sent.Start})
			}
		}
	}
	n.sent = nil
}

// changeHolders closes the owner's log and lists a new one (L7).
func (n *outageNode) changeHolders() {
	next := *n.writer.clusterMap
	next.Logs = slices.Clone(next.Logs)
	last := &next.Logs[len(next.Logs)-1]
	opened := *last
	last.IsClosed = true
	opened.ID.Epoch++
	next.Logs = append(next.Logs, opened)
	n.writer.InstallMap(&next)
}

// L2, L7: the records take 29 MiB, and their writes outpace the repetition of the closed log.
func TestWritesLeaveRoomForEntriesOfClosedLog(t *testing.T) {
	const recordCount, valueBytes, writesPerTick = 3000, 10_000, 50
	n, writeCount := newOutageNode(), 0
	runWrites := func(tickCount, maxWriteCount int) {
		for range tickCount {
			for range writesPerTick {
				if key := fmt.Sprint(writeCount % recordCount); writeCount < maxWriteCount && n.writer.CanLog(key) {
					n.writeValue(key, strings.Repeat(fmt.Sprint(writeCount/recordCount), valueBytes))
					writeCount++
				}
			}
			n.runTick()
		}
	}
	runWrites(200, recordCount)
	require.Equal(t, recordCount, writeCount)

	n.changeHolders()
	runWrites(100, 2*recordCount)
	require.Greater(t, writeCount, recordCount, "the new log takes writes at once")
	runWrites(1000, 0)

	require.Len(t, n.writer.ListObsoleteLogs(), 1)
	require.True(t, n.writer.CanLog("0"), "the log has %d bytes", n.writer.Stats().Bytes)
}
