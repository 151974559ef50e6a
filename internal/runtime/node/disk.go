package node

import "time"

// closeTimeout covers an fsync in progress and the final one.
const closeTimeout = 2 * diskTimeout

// runSyncLoop implements group commit: each fsync covers every mutation made
// since the previous one began.
func (n *Node) runSyncLoop() {
	for {
		select {
		case <-n.syncSignal:
		case <-n.closed:
			return
		}
		if !n.needsSync() || n.commitGroup() == nil {
			continue
		}
		select {
		case <-time.After(syncRetryInterval):
		case <-n.closed:
			return
		}
	}
}

// needsSync reports whether the log has mutations to commit. A failed disk is
// retried even without any, or nothing would notice its recovery.
func (n *Node) needsSync() bool { return n.replicas.IsDirty() || n.getDiskError() != nil }

// commitGroup syncs the replica log, and sends the acknowledgements.
func (n *Node) commitGroup() error {
	position, err := n.syncReplicas()
	n.watchdog.syncError.store(err)
	if err != nil {
		return err
	}
	n.core.OnSynced(position)
	n.Flush()
	return nil
}

func (n *Node) syncReplicas() (position uint64, err error) {
	if hook := n.syncHook.Load(); hook != nil {
		defer n.watchdog.diskCalls.endCall(n.watchdog.diskCalls.beginCall())
		if err := (*hook)(); err != nil {
			return 0, err
		}
	}
	return n.replicas.Sync()
}
