package node

import (
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/runtime/storage"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// ownerLogs is the runtime's part of package ownerlog.
type ownerLogs struct {
	file        *storage.HolderLog
	writeSignal wakeup.Signal
	// isTimerArmed is set while a timer will send the open batch, if nothing else does first.
	isTimerArmed atomic.Bool
}

// sendLogBatch passes the writes that are due to the transport and to this node's holder.
func (n *Node) sendLogBatch() {
	if delay := n.core.SendLogBatch(); delay > 0 && n.logs.isTimerArmed.CompareAndSwap(false, true) {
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
		n.watchdog.holderError.store(err)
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
		err = n.logs.file.Write(write.Data, write.IsSnapshot)
	}
	n.core.FinishHolderWrite(err)
	return err
}
