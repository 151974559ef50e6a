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
		position, err := n.syncReplicas()
		if err != nil {
			// After a failed fsync the state of the page cache is unknown, so
			// nothing may be acknowledged again.
			n.diskMonitor.failure.Store(&err)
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
// log, and may block it or fail it. Close waits for hook to return.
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

// diskMonitor detects an fsync that fails or does not return. It counts ticks
// instead of reading a clock, so that a pause of the process is not blamed on
// the disk.
type diskMonitor struct {
	timeoutTicks int
	// phase rises at the start and the end of an fsync, so it is odd during one.
	phase atomic.Uint64
	// failure is the error of an fsync. It is permanent.
	failure atomic.Pointer[error]

	// Only the goroutine that calls tick uses these fields.
	observedPhase uint64
	stalledTicks  int
}

func (m *diskMonitor) beginSync() { m.phase.Add(1) }
func (m *diskMonitor) endSync()   { m.phase.Add(1) }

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
