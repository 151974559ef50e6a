package transport

import (
	"sync/atomic"
	"time"
)

// Stats is a snapshot of a transport's gauges and cumulative counters.
type Stats struct {
	Connections int
	QueuedBytes int
	// CertificateExpiresAt is the expiry of the node certificate in use.
	CertificateExpiresAt time.Time

	FramesSent, FramesReceived uint64
	// FramesDropped counts frames that met a full queue or a failed dial, or were too large.
	FramesDropped   uint64
	MalformedFrames uint64
	// BytesSent and BytesReceived count ciphertext, without handshakes.
	BytesSent, BytesReceived uint64
	// Writes and Reads count socket operations, without handshakes.
	Writes, Reads                 uint64
	Handshakes, HandshakeFailures uint64
	// SilentConnections counts those that were closed because they ignored echo requests.
	SilentConnections uint64
	// MaxQueuedBytes is the limit of QueuedBytes.
	MaxQueuedBytes int
	LongestQueue   LinkQueue
	// BulkFallbackAddress is that of a peer to which no bulk connection can be opened, or empty.
	BulkFallbackAddress string
}

// LinkQueue describes the frames that wait for one peer on one lane.
type LinkQueue struct {
	Address         string
	Bytes, MaxBytes int
}

type counters struct {
	queuedBytes                                                atomic.Int64
	framesSent, framesReceived, framesDropped, malformedFrames atomic.Uint64
	bytesSent, bytesReceived, writes, reads                    atomic.Uint64
	handshakes, handshakeFailures, silentConnections           atomic.Uint64
}

// Stats returns the current statistics.
func (t *Transport) Stats() Stats {
	longestQueue, bulkFallbackAddress := t.findLongestQueue(), t.findBulkFallbackAddress()
	t.connectionsMutex.Lock()
	defer t.connectionsMutex.Unlock()
	c := &t.counters
	return Stats{
		Connections:          len(t.connections),
		QueuedBytes:          int(c.queuedBytes.Load()),
		MaxQueuedBytes:       maxTotalQueueBytes,
		LongestQueue:         longestQueue,
		BulkFallbackAddress:  bulkFallbackAddress,
		CertificateExpiresAt: t.config.Credentials.ExpiresAt(),
		FramesSent:           c.framesSent.Load(),
		FramesReceived:       c.framesReceived.Load(),
		FramesDropped:        c.framesDropped.Load(),
		MalformedFrames:      c.malformedFrames.Load(),
		BytesSent:            c.bytesSent.Load(),
		BytesReceived:        c.bytesReceived.Load(),
		Writes:               c.writes.Load(),
		Reads:                c.reads.Load(),
		Handshakes:           c.handshakes.Load(),
		HandshakeFailures:    c.handshakeFailures.Load(),
		SilentConnections:    c.silentConnections.Load(),
	}
}

func (t *Transport) findLongestQueue() LinkQueue {
	t.linksMutex.RLock()
	defer t.linksMutex.RUnlock()
	longest := LinkQueue{MaxBytes: maxLinkQueueBytes}
	for _, l := range t.links {
		l.mutex.Lock()
		if length := l.queue.getLength(); length > longest.Bytes {
			longest.Address, longest.Bytes = l.address, length
		}
		l.mutex.Unlock()
	}
	return longest
}
