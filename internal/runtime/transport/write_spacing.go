package transport

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// A node with many peers has a frame or two for each in every poll, and a packet costs more than ten frames. So while it
// paces and exceeds maxWriteRate, it spaces the writes of each data link. A link that was idle still writes at once.
// See journal/design/write-spacing.md.
const (
	maxWriteRate                      = 7000
	writeSpacingStep, maxWriteSpacing = 500 * time.Microsecond, 8 * time.Millisecond
	// A queue of maxSpacedBytes is worth its own write.
	maxSpacedBytes = 16 << 10
)

// adjustSpacing follows each window of the pacer, in which the node made writeRate writes a second.
func (p *pacer) adjustSpacing(writeRate float64) {
	spacing := time.Duration(p.writeSpacing.Load())
	if writeRate > maxWriteRate {
		spacing = min(spacing+writeSpacingStep, maxWriteSpacing)
	} else {
		spacing = max(spacing-writeSpacingStep, 0)
	}
	p.writeSpacing.Store(int64(spacing))
}

// postponeWrite reports whether it has left the queue to a later poll. It requires the mutex.
func (l *link) postponeWrite() bool {
	p := &l.transport.pacer
	spacing := time.Duration(p.writeSpacing.Load())
	if spacing == 0 || l.lane != wire.DataLane || !p.isPacing.Load() {
		return false
	}
	if now := time.Since(p.origin); now >= l.writtenAt+spacing || l.queue.getLength() >= maxSpacedBytes {
		l.writtenAt = now
		return false
	}
	if !l.isDirty {
		l.transport.dirtyLinks[l.lane].push(l)
	}
	return true
}
