package node

import (
	"fmt"
	"sync/atomic"
	"time"
)

// diskTimeout is how long one fsync may take before the disk counts as hung.
// Until then, writes commit on the other voters.
const diskTimeout = 5 * time.Second

// runSyncLoop implements group commit: each fsync covers every mutation made
// since the previous one began.
func (n *Node) runSyncLoop() {
	pause := time.NewTimer(0)
	defer pause.Stop()
	for {
		select {
		case <-n.syncSignal:
		case <-n.closed:
			return
		}
		if !n.replicas.IsDirty() {
			continue
		}
		start := time.Now()
		n.diskMonitor.beginSync()
		position, err := n.replicas.Sync()
		n.diskMonitor.endSync()
		if err != nil {
			// After a failed fsync the state of the page cache is unknown, so
			// nothing may be acknowledged again. checkDisk reports the error.
			return
		}
		n.core.OnSynced(position)
		n.Flush()

		if remaining := n.getSyncInterval() - time.Since(start); remaining > 0 {
			pause.Reset(remaining)
			select {
			case <-pause.C:
			case <-n.closed:
				return
			}
		}
	}
}

// checkDisk stops the node from renewing its lease and coordinating while its
// disk is hung or failed (M8).
func (n *Node) checkDisk() {
	err := n.replicas.Err()
	if err == nil {
		err = n.diskMonitor.tick()
	}
	if hadFailed := n.getDiskError() != nil; hadFailed == (err != nil) {
		return
	}
	n.diskError.Store(&err)
	n.core.SetDiskFailed(err != nil)
	if err != nil {
		n.logger.Error("disk is unusable; the node stops renewing its lease", "error", err)
	} else {
		n.logger.Info("disk is responding again")
	}
}

func (n *Node) getDiskError() error {
	if err := n.diskError.Load(); err != nil {
		return *err
	}
	return nil
}

var errDiskHung = fmt.Errorf("fsync did not return within %v", diskTimeout)

// diskMonitor detects an fsync that does not return. It counts ticks instead
// of reading a clock, so that a pause of the process is not blamed on the disk.
type diskMonitor struct {
	timeoutTicks int
	// phase rises at the start and the end of an fsync, so it is odd during one.
	phase atomic.Uint64

	// Only the goroutine that calls tick uses these fields.
	observedPhase uint64
	stalledTicks  int
}

func (m *diskMonitor) beginSync() { m.phase.Add(1) }
func (m *diskMonitor) endSync()   { m.phase.Add(1) }

// tick returns errDiskHung once a single fsync has lasted timeoutTicks ticks.
func (m *diskMonitor) tick() error {
	phase := m.phase.Load()
	if phase%2 == 0 || phase != m.observedPhase {
		m.observedPhase, m.stalledTicks = phase, 0
		return nil
	}
	m.stalledTicks++
	if m.stalledTicks < m.timeoutTicks {
		return nil
	}
	return errDiskHung
}
