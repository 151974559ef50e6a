package node

import "time"

// Tests and the benchmark inject faults with these methods.

// SetFilter drops frames to and from other nodes. See transport.Transport.SetFilter.
func (n *Node) SetFilter(filter func(address string, outbound bool) bool) {
	n.hasFilter.Store(filter != nil)
	n.transport.SetFilter(filter)
}

// SetBandwidthLimit slows the node's link. See transport.Transport.SetBandwidthLimit.
func (n *Node) SetBandwidthLimit(bytesPerSecond float64) {
	n.hasBandwidthLimit.Store(bytesPerSecond > 0)
	n.transport.SetBandwidthLimit(bytesPerSecond)
}

// SetSyncHook runs hook before each fsync of the replica log. It may block or fail it.
func (n *Node) SetSyncHook(hook func() error) { n.syncHook.Store(&hook) }

// SetWallClockOffset adds offset to this node's readings of the wall clock.
func (n *Node) SetWallClockOffset(offset time.Duration) { n.clock.wallOffset.Store(int64(offset)) }

// SetWallClockSynchronized replaces the kernel's answer to whether a time daemon has synchronized the wall clock.
func (n *Node) SetWallClockSynchronized(isSynchronized bool) {
	n.clock.injectedSynchronization.Store(&isSynchronized)
}

// SetMinLogMemberCount turns on owner logs from count members, while this node is the leader.
func (n *Node) SetMinLogMemberCount(count int) { n.core.SetMinLogMemberCount(count) }

// SetFormatRaiseDelay replaces the wait for a newer format (M12), while this node is the leader.
func (n *Node) SetFormatRaiseDelay(delay time.Duration) { n.core.SetFormatRaiseDelay(delay) }
