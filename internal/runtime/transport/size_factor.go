package transport

import "time"

// A node with 1,000 peers can have a queue of seconds at its link. Closing its connections for that would add
// a handshake for each, and all peers' echo requests would lengthen the queue. So those timeouts grow with the cluster.

// maxRetransmissionFactor limits the kernel's back-off, for which a connection stays silent after a partition has healed.
const maxRetransmissionFactor = 5

// SetSizeFactor multiplies the timeouts of established connections by factor, from the next check of their liveness.
func (t *Transport) SetSizeFactor(factor int) { t.sizeFactor.Store(int32(factor)) }

func (t *Transport) getSizeFactor() int { return max(int(t.sizeFactor.Load()), 1) }

// applySizeFactor runs on the goroutine of the liveness checks.
func (c *connection) applySizeFactor(factor int) {
	if factor != max(c.liveness.sizeFactor, 1) {
		timeout := retransmissionTimeout * time.Duration(min(factor, maxRetransmissionFactor))
		// A connection for which this fails keeps the previous timeout, or has ended.
		_ = c.socket.raw.Control(func(descriptor uintptr) { _ = setRetransmissionTimeout(descriptor, timeout) })
	}
	c.liveness.sizeFactor = factor
}
