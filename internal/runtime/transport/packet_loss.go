package transport

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	// A connection loses packets if at least minRetransmissions, and one in lossDivisor, are sent again.
	// Below that share, TCP repairs most losses within a round trip.
	minRetransmissions, lossDivisor = 3, 10
	// lossMemory outlasts the time in which an almost idle connection shows its losses again.
	lossMemory = 10 * time.Second
)

// packetCounts are the kernel's counters of a connection. sent includes retransmitted.
type packetCounts struct{ sent, retransmitted uint32 }

// lossMeter outlives the connections of a link, because heavy loss closes them.
type lossMeter struct {
	// counts are those of socket at the start of the present sample.
	socket     *socket
	counts     packetCounts
	lossyUntil time.Time
}

// recordCounts ends a sample once it is large enough for a verdict.
func (m *lossMeter) recordCounts(measured *socket, counts packetCounts, now time.Time) {
	if m.socket != measured {
		m.socket, m.counts = measured, packetCounts{}
	}
	sent, retransmitted := uint64(counts.sent-m.counts.sent), uint64(counts.retransmitted-m.counts.retransmitted)
	if retransmitted >= minRetransmissions && lossDivisor*retransmitted >= sent {
		m.counts, m.lossyUntil = counts, now.Add(lossMemory)
	} else if sent >= minRetransmissions*lossDivisor {
		m.counts = counts
	}
}

// IsLosingPackets reports whether the kernel has recently retransmitted much of what was sent to
// address on lane. Each call takes a sample since the previous one. It does not block.
func (t *Transport) IsLosingPackets(address string, lane wire.Lane) bool {
	link, now := t.lockLink(linkKey{address, lane}), time.Now()
	defer link.mutex.Unlock()
	if link.connection != nil {
		var counts packetCounts
		var countError error
		measured := link.connection.socket
		if measured.raw.Control(func(descriptor uintptr) { counts, countError = countPackets(descriptor) }) == nil && countError == nil {
			link.loss.recordCounts(measured, counts, now)
		}
	}
	return now.Before(link.loss.lossyUntil)
}
