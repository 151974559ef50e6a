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
	hasNewFrame, hasCrossZoneFrame atomic.Bool
	// Only the control loop uses these times.
	receivedAt, crossZoneReceivedAt time.Duration
}

// RecordSender notes a frame of any kind from address.
func (m *Monitor) RecordSender(address string) {
	if m.reception.hasNewFrame.Load() && m.reception.hasCrossZoneFrame.Load() || address == m.self.address {
		return
	}
	if peer := m.FindPeer(address); peer != nil {
		setFlag(&m.reception.hasNewFrame)
		if sender, self := peer.member.Load(), m.self.member.Load(); sender != nil && self != nil && sender.Zone != self.Zone {
			setFlag(&m.reception.hasCrossZoneFrame)
		}
	}
}

// IsReceiving reports whether a frame from another zone has just arrived, and most links are not known to be broken.
// A missing grant is then in a queue (M14). Call it before each TickControl.
func (m *Monitor) IsReceiving() bool {
	now := m.readClock()
	if m.reception.hasCrossZoneFrame.Swap(false) {
		m.reception.crossZoneReceivedAt = now
	}
	return now-m.reception.crossZoneReceivedAt < m.testTimeout.load() && !m.GetReport().IsInMinority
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
