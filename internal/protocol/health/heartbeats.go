package health

import (
	"sync/atomic"
	"time"
)

// HeartbeatRate says how often a node's exit watcher sends heartbeats (M14).
type HeartbeatRate uint32

const (
	// RareHeartbeats are HeartbeatInterval apart, and show only that the node has a watcher.
	RareHeartbeats HeartbeatRate = iota
	// FrequentHeartbeats come several times in a lease, and so can excuse a silence.
	FrequentHeartbeats
	// NoHeartbeats lets the leader expel the node as if its machine were lost.
	NoHeartbeats
)

// reception records when a frame last arrived from any other member.
type reception struct {
	hasNewFrame atomic.Bool
	// Only SelectHeartbeatRate uses receivedAt.
	receivedAt time.Duration
}

// RecordSender notes a frame of any kind from address.
func (m *Monitor) RecordSender(address string) {
	if flag := &m.reception.hasNewFrame; !flag.Load() && address != m.self.address && m.FindPeer(address) != nil {
		flag.Store(true)
	}
}

// SelectHeartbeatRate must follow each TickControl. Frames keep arriving behind a queue of any
// length. So a node that has received none for PeerTimeout is cut off, which is no excuse.
func (m *Monitor) SelectHeartbeatRate(isGrantOverdue bool) HeartbeatRate {
	now := m.readClock()
	if m.reception.hasNewFrame.Swap(false) {
		m.reception.receivedAt = now
	}
	switch {
	case !isGrantOverdue:
		return RareHeartbeats
	case now-m.reception.receivedAt >= m.getLinkTimeout(false):
		return NoHeartbeats
	default:
		return FrequentHeartbeats
	}
}
