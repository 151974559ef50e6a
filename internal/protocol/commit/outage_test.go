package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
)

// outageNode is a routerNode whose holders acknowledge every batch, and whose voters answer nothing.
type outageNode struct {
	*routerNode
	latest map[string]versioned.Copy
}

func newOutageNode() *outageNode { return &outageNode{newRouterNode(), map[string]versioned.Copy{}} }

func (n *outageNode) writeValue(key, value string) {
	base := n.latest[key]
	n.latest[key] = versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: base.Version.Counter + 1}}, Value: value}
	n.router.Commit(key, base, n.latest[key], versioned.Committed)
}

func (n *outageNode) runTick() {
	n.now += 10 * time.Millisecond
	n.router.Tick()
	n.router.SendBatch()
	for _, sent := range n.sent {
		if sent, isAppend := sent.(*ownerlog.Append); isAppend {
			for _, holder := range holders {
				n.router.HandleAppendReply(holder, &ownerlog.AppendReply{Log: sent.Log, Positions: []uint64{sent.Batch.Position}, SyncedStart: sent.Start})
			}
		}
	}
	n.sent = nil
}

// changeHolders closes the owner's log and lists a new one (L7).
func (n *outageNode) changeHolders() {
	next := *n.router.clusterMap
	next.Logs = slices.Clone(next.Logs)
	last := &next.Logs[len(next.Logs)-1]
	opened := *last
	last.IsClosed = true
	opened.ID.Epoch++
	next.Logs = append(next.Logs, opened)
	n.router.InstallMap(&next)
}

// L2, L7: the records take 1.8 times MaxLogBytes, and their writes outpace the repetition of the closed log.
func TestWritesLeaveCapacityForEntriesOfClosedLog(t *testing.T) {
	const valueBytes, writesPerTick = 10_000, 50
	recordCount := ownerlog.DefaultConfig().MaxLogBytes * 18 / 10 / valueBytes
	passTickCount := recordCount / writesPerTick
	n, writeCount := newOutageNode(), 0
	runWrites := func(tickCount, maxWriteCount int) {
		for range tickCount {
			for range writesPerTick {
				if key := fmt.Sprint(writeCount % recordCount); writeCount < maxWriteCount && n.router.CanLog(key) {
					n.writeValue(key, strings.Repeat(fmt.Sprint(writeCount/recordCount), valueBytes))
					writeCount++
				}
			}
			n.runTick()
		}
	}
	runWrites(3*passTickCount, recordCount)
	require.Equal(t, recordCount, writeCount)

	n.changeHolders()
	runWrites(2*passTickCount, 2*recordCount)
	require.Greater(t, writeCount, recordCount, "the new log takes writes at once")
	runWrites(16*passTickCount, 0)

	require.Len(t, n.router.ListObsoleteLogs(), 1)
	require.True(t, n.router.CanLog("0"), "the log has %d bytes", n.router.Stats().Bytes)
}
