package transport

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file reports the frames that Send drops.

const (
	// A peer whose newest format precedes largeFrameVersion closes its connection
	// after a frame above maxFormat4FrameBytes.
	largeFrameVersion    = 5
	maxFormat4FrameBytes = 16 << 20

	// dropLogInterval is the least time between two log lines about the same cause.
	dropLogInterval = 10 * time.Second
	// oversizedFrameRetention is how long Stats lists a frame that was too large.
	oversizedFrameRetention = time.Minute
)

// OversizedFrame describes a frame that its peer cannot receive, so that no retransmission can succeed.
type OversizedFrame struct {
	Address         string
	Bytes, MaxBytes int

	droppedAt time.Time
}

// getMaxFrameBytes returns the size limit of the link's peer. It requires the mutex.
func (l *link) getMaxFrameBytes() int {
	if l.connection != nil && l.connection.peerMaxVersion < largeFrameVersion {
		return maxFormat4FrameBytes
	}
	return wire.MaxFrameBytes
}

func (t *Transport) reportOversizedFrame(address string, frameBytes, maxBytes int) {
	t.counters.framesDropped.Add(1)
	t.oversizedFrame.Store(&OversizedFrame{Address: address, Bytes: frameBytes, MaxBytes: maxBytes, droppedAt: time.Now()})
	t.oversizedFrameLog.Do(func() {
		t.config.Logger.Error("dropped a frame of invalid size", "peer", address, "bytes", frameBytes, "max_bytes", maxBytes)
	})
}

// ReportFullQueue counts and logs a frame for address that was dropped because its queue was full.
func (t *Transport) ReportFullQueue(address string, lane wire.Lane) {
	droppedCount := t.counters.framesDropped.Add(1)
	t.fullQueueLog.Do(func() {
		t.config.Logger.Warn("dropped a frame because its queue is full; it will be retransmitted",
			"peer", address, "lane", laneProtocols[lane.GetConnectionLane()], "dropped_frames", droppedCount)
	})
}

// getRecentOversizedFrame returns the zero value if there has been none for oversizedFrameRetention.
func (t *Transport) getRecentOversizedFrame() OversizedFrame {
	if latest := t.oversizedFrame.Load(); latest != nil && time.Since(latest.droppedAt) < oversizedFrameRetention {
		return *latest
	}
	return OversizedFrame{}
}
