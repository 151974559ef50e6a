package core

import (
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// deferredFrameOverhead approximates the memory of a deferred frame beyond its
// encoded size, so that MaxDeferredBytes also limits the number of frames.
const deferredFrameOverhead = 256

// deferredFrame is a decoded frame from a sender with a newer map.
type deferredFrame struct {
	header     wire.Header
	message    wire.Message
	byteCount  int
	receivedAt time.Duration
}

// epochGate holds frames until the node has installed their sender's map (M1).
type epochGate struct {
	mutex     sync.Mutex
	epoch     uint64
	frames    []deferredFrame
	byteCount int
	maxBytes  int
}

// deferFrame keeps frame, or drops it if the gate is full. It returns false if
// the frame's map has been installed meanwhile, and the caller must deliver it.
func (g *epochGate) deferFrame(frame deferredFrame, counters *counters) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if frame.header.Epoch <= g.epoch {
		return false
	}
	if g.byteCount+frame.byteCount > g.maxBytes {
		counters.abandonedFrames.Add(1)
		return true
	}
	counters.deferredFrames.Add(1)
	g.frames = append(g.frames, frame)
	g.byteCount += frame.byteCount
	return true
}

func (g *epochGate) getUsage() clientapi.Usage {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return clientapi.NewUsage(g.byteCount, g.maxBytes)
}

// advance records that epoch is installed, and returns the frames that waited
// for it in their order of arrival.
func (g *epochGate) advance(epoch uint64) []deferredFrame {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.epoch = epoch
	return g.removeFrames(func(frame *deferredFrame) bool { return frame.header.Epoch <= epoch })
}

// dropExpired drops the frames that arrived before cutoff.
func (g *epochGate) dropExpired(cutoff time.Duration, counters *counters) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.frames) == 0 || g.frames[0].receivedAt >= cutoff {
		return
	}
	expired := g.removeFrames(func(frame *deferredFrame) bool { return frame.receivedAt < cutoff })
	counters.abandonedFrames.Add(uint64(len(expired)))
}

func (g *epochGate) removeFrames(matches func(*deferredFrame) bool) []deferredFrame {
	var removed []deferredFrame
	g.frames = slices.DeleteFunc(g.frames, func(frame deferredFrame) bool {
		if !matches(&frame) {
			return false
		}
		removed = append(removed, frame)
		g.byteCount -= frame.byteCount
		return true
	})
	if len(g.frames) == 0 {
		g.frames = nil
	}
	return removed
}
