package transport

import (
	"net"
	"time"
)

const (
	// A link refuses frames while it holds maxLinkQueueBytes. All links but those
	// of the control lane also refuse them while the total is maxTotalQueueBytes.
	maxLinkQueueBytes  = 8 << 20
	maxTotalQueueBytes = 256 << 20
	// maxWriteBytes is the most plaintext in one write, and so the most that
	// Flush encrypts for one connection on its caller's goroutine.
	maxWriteBytes = 256 << 10

	// maxRunningHandshakes limits the handshakes that use a processor at once.
	maxRunningHandshakes = 4
	handshakeTimeout     = 10 * time.Second
	// An acceptor begins no handshake after maxHandshakeWait (journal/design/back-pressure.md).
	maxHandshakeWait = handshakeTimeout * 3 / 4

	// maxConcurrentDials is the size of the dialWindow. A dial leaves it after
	// connectSlotTimeout without a connection, or after handshakeSlotTimeout with one.
	maxConcurrentDials   = 32
	connectSlotTimeout   = 300 * time.Millisecond
	handshakeSlotTimeout = 2 * time.Second

	// connectTimeout ends an attempt before the kernel's SYN back-off grows, so
	// that a peer is reached within about a second after a partition heals.
	connectTimeout = 1500 * time.Millisecond
	minDialBackoff = 5 * time.Millisecond
	// A refused connection costs almost nothing and usually means a restart, so
	// it is retried sooner than other failures.
	maxRefusedBackoff = 40 * time.Millisecond
	maxDialBackoff    = 500 * time.Millisecond

	// retransmissionTimeout is how long the kernel retransmits unacknowledged
	// data before it fails a connection. Without it, exponential back-off leaves
	// a connection silent for minutes after a partition heals. Linux also applies it to
	// a peer that reads nothing, and instead of the count of keepAliveConfig.
	retransmissionTimeout = 2 * time.Second
	// retirementTimeout is how long a replaced connection is still read.
	retirementTimeout = 2 * time.Second
	// aliasLifetime is how long a link uses a connection to a node that advertises another
	// address. A seed's alias cannot be told from a stale name, so the address is dialled again.
	aliasLifetime = 2 * time.Second

	maintenanceInterval = 2 * time.Second
)

// keepAliveConfig frees idle connections whose peer is gone.
var keepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: 5 * time.Second, Count: 3}
