package simulator

import "time"

// handshakeRoundTrips counts those of TCP, TLS and the transport's hello.
const handshakeRoundTrips = 3

// connections delays the first frames between two processes until a handshake
// has finished. Each process computes one handshake at a time.
type connections struct {
	// readyAt holds the end of the handshake with each peer.
	readyAt map[*process]time.Duration
	// busyUntil is the end of the last handshake that the process has begun.
	busyUntil time.Duration
}

// connect returns how long a control frame from p to peer waits for its connection.
// The data lane is not modelled, because steady traffic keeps its mesh open.
func (p *process) connect(peer *process) time.Duration {
	c := p.cluster
	if c.settings.handshakeTime == 0 || peer == nil || peer == p {
		return 0
	}
	readyAt, isKnown := p.connections.readyAt[peer]
	if !isKnown {
		for _, side := range []*process{p, peer} {
			side.connections.busyUntil = max(side.connections.busyUntil, c.now) + c.settings.handshakeTime
		}
		readyAt = max(p.connections.busyUntil, peer.connections.busyUntil) + 2*handshakeRoundTrips*c.settings.maxLatency
		p.connections.readyAt[peer], peer.connections.readyAt[p] = readyAt, readyAt
	}
	return max(readyAt-c.now, 0)
}
