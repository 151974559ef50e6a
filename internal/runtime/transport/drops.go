package transport

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file reports the frames that Send drops.

// dropLogInterval is the least time between two log lines about the same cause.
const dropLogInterval = 10 * time.Second

func (t *Transport) reportOversizedFrame(address string, frameBytes int) {
	t.counters.framesDropped.Add(1)
	t.oversizedFrameLog.Do(func() {
		t.config.Logger.Error("dropped a frame of invalid size", "peer", address, "bytes", frameBytes, "max_bytes", wire.MaxFrameBytes)
	})
}

// ReportFullQueue counts and logs a frame for address that was dropped because its queue was full.
func (t *Transport) ReportFullQueue(address string, lane wire.Lane) {
	droppedCount := t.counters.framesDropped.Add(1)
	t.fullQueueLog.Do(func() {
		t.config.Logger.Warn("dropped a frame because its queue is full; it will be retransmitted",
			"peer", address, "lane", laneProtocols[lane], "dropped_frames", droppedCount)
	})
}
