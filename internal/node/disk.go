package node

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"
)

// diskTimeout is how long one fsync may take before the disk counts as hung.
// Until then, writes commit on the other voters.
const diskTimeout = 5 * time.Second

// closeTimeout covers an fsync in progress and the final one.
const closeTimeout = 2 * diskTimeout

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
		if !n.needsSync() {
			continue
		}
		start := time.Now()
		interval := n.commitGroup()
		if remaining := interval - time.Since(start); remaining > 0 {
			pause.Reset(remaining)
			select {
			case <-pause.C:
			case <-n.closed:
				return
			}
		}
	}
}

// needsSync reports whether the log has mutations to commit. A failed disk is
// retried even without any, or nothing would notice its recovery.
func (n *Node) needsSync() bool { return n.replicas.IsDirty() || n.getDiskError() != nil }

// commitGroup syncs the replica log, sends the acknowledgements, and returns
// the least time from its start to the next call.
func (n *Node) commitGroup() time.Duration {
	position, err := n.syncReplicas()
	n.diskMonitor.setFailure(err)
	if err != nil {
		// A full disk can recover. The log repeats any other error for ever.
		return syncRetryInterval
	}
	n.core.OnSynced(position)
	n.Flush()
	return n.getSyncInterval()
}

func (n *Node) syncReplicas() (position uint64, err error) {
	n.diskMonitor.beginSync()
	defer n.diskMonitor.endSync()
	if hook := n.syncHook.Load(); hook != nil {
		if err := (*hook)(); err != nil {
			return 0, err
		}
	}
	return n.replicas.Sync()
}

// SetSyncHook injects disk faults: hook runs before each fsync of the replica
// log, and may block it or fail it.
func (n *Node) SetSyncHook(hook func() error) { n.syncHook.Store(&hook) }

// checkDisk stops the node from renewing its lease and coordinating while its
// disk is hung or failed (M8).
func (n *Node) checkDisk() {
	err := cmp.Or(n.replicas.Err(), n.diskMonitor.tick())
	if hadFailed := n.getDiskError() != nil; hadFailed == (err != nil) {
		return
	}
	n.diskError.Store(new(err))
	n.core.SetDiskFailed(err != nil)
	if err != nil {
		n.logger.Error("disk is unusable; the node stops renewing its lease", "error", err)
	} else {
		n.logger.Info("disk is usable again")
	}
}

func (n *Node) getDiskError() error {
	if err := n.diskError.Load(); err != nil {
		return *err
	}
	return nil
}

var errDiskHung = fmt.Errorf("fsync did not return within %v", diskTimeout)

// diskMonitor detects an fsync that fails or does not return. It counts ticks
// instead of reading a clock, so that a pause of the process is not blamed on
// the disk.
type diskMonitor struct {
	timeoutTicks int
	// phase rises at the start and the end of an fsync, so it is odd during one.
	phase atomic.Uint64
	// failure is the error of the latest fsync.
	failure atomic.Pointer[error]

	// Only the goroutine that calls tick uses these fields.
	observedPhase uint64
	stalledTicks  int
}

func (m *diskMonitor) beginSync() { m.phase.Add(1) }
func (m *diskMonitor) endSync()   { m.phase.Add(1) }

func (m *diskMonitor) setFailure(err error) {
	if err == nil {
		m.failure.Store(nil)
	} else {
		m.failure.Store(new(err))
	}
}

// tick returns the failure, or errDiskHung once a single fsync has lasted
// timeoutTicks ticks.
func (m *diskMonitor) tick() error {
	if failure := m.failure.Load(); failure != nil {
		return *failure
	}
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
