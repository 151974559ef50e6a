package node

import (
	"time"

	"github.com/roamkv/roamkv/internal/membership"
	"github.com/roamkv/roamkv/internal/transport"
)

// This file holds the decisions that trade latency for fewer wake-ups, system
// calls and fsyncs. Safety depends on none of them.

const (
	// tickInterval is the resolution of the protocol's timeouts.
	tickInterval = 10 * time.Millisecond

	// maxLoopbackRounds limits the chain of messages to itself that a node
	// delivers on a caller's goroutine. An acquire of a new key takes six.
	maxLoopbackRounds = 16

	// diskSyncInterval is the least time between the starts of two fsyncs
	// while acknowledgements wait for them. A lone write syncs at once, and
	// under load the writes of one interval share an fsync. See
	// journal/group-commit.md.
	diskSyncInterval = time.Millisecond

	// memorySyncInterval replaces diskSyncInterval in a cluster with memory
	// durability, where only reconfigurations wait for an fsync.
	memorySyncInterval = 50 * time.Millisecond

	// syncRetryInterval follows an fsync that failed.
	syncRetryInterval = 250 * time.Millisecond
)

// getSyncInterval returns the least time between the starts of two fsyncs.
func (n *Node) getSyncInterval() time.Duration {
	current := n.core.Map()
	if current != nil && current.Settings.MemoryDurability && !n.replicas.IsBacklogged() {
		return memorySyncInterval
	}
	return diskSyncInterval
}

// Flush sends what Submit has buffered. It never waits for a peer or the disk.
//
// All of the work runs on the caller's goroutine, so that a write wakes no
// goroutine of this node except the one that syncs, and that one only if this
// node is a voter.
func (n *Node) Flush() {
	n.deliverDataLoopback()
	n.flushOutput()
}

// flushOutput starts the I/O that the core has requested.
func (n *Node) flushOutput() {
	n.transport.Flush()
	if n.needsSync() {
		n.syncSignal.raise()
	}
}

// flushingLog sends the buffered frames before each fsync of the membership
// log. The leader's and the followers' fsyncs of one entry then overlap.
type flushingLog struct {
	membership.Log
	transport *transport.Transport
}

// Append implements membership.Log.
func (l flushingLog) Append(entries ...[]byte) error {
	l.transport.Flush()
	return l.Log.Append(entries...)
}
