package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/readbarrier"
	"github.com/roamkv/roamkv/internal/runtime/storage"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// ownerLogs is the runtime's part of package ownerlog.
type ownerLogs struct {
	file        *storage.HolderStore
	writeSignal wakeup.Signal
	// isTimerArmed is set while a timer will send the open batch, if nothing else does first.
	isTimerArmed atomic.Bool

	latencyMutex sync.Mutex
	syncLatency  clientapi.LatencyHistogram
}

func (l *ownerLogs) recordSync(duration time.Duration) {
	l.latencyMutex.Lock()
	defer l.latencyMutex.Unlock()
	l.syncLatency.AddDuration(duration)
}

// addSyncs returns stats with the syncs of the holder's file.
func (l *ownerLogs) addSyncs(stats storage.Stats) storage.Stats {
	l.latencyMutex.Lock()
	defer l.latencyMutex.Unlock()
	stats.SyncLatency.Add(&l.syncLatency)
	return stats
}

// sendLogBatch passes the writes that are due to the transport and to this node's holder.
// While the transport paces, each poll calls it, which saves the wake-up of a timer. Otherwise it also sends the requests of the read barrier.
func (n *Node) sendLogBatch() {
	if !n.transport.IsPacing() {
		n.core.SendReadRequests(readbarrier.RequestSpacing)
	}
	if delay := n.core.SendLogBatch(); delay > 0 && !n.transport.IsPacing() && n.logs.isTimerArmed.CompareAndSwap(false, true) {
		time.AfterFunc(delay, func() {
			n.logs.isTimerArmed.Store(false)
			n.Flush()
		})
	}
	n.deliverDataLoopback()
}

// runHolderLoop commits the appends to all logs that this node holds, in groups.
func (n *Node) runHolderLoop() {
	n.runCommitLoop(n.logs.writeSignal, func() error {
		err := n.writeHolderLog()
		n.watchdog.RecordHolderSync(err)
		n.Flush()
		return err
	})
}

func (n *Node) writeHolderLog() error {
	if hasData, _ := n.core.HasHolderWrite(); !hasData {
		return nil
	}
	write := n.core.TakeHolderWrite()
	err := n.runSyncHook()
	if err == nil {
		startedAt := time.Now()
		err = write.ApplyTo(n.logs.file)
		n.logs.recordSync(time.Since(startedAt))
	}
	n.core.FinishHolderWrite(err)
	return err
}
