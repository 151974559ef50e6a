package collections

// peakDecayUses is about the number of small uses that end a burst.
const peakDecayUses = 128

// BufferLimit decides whether a reused buffer is worth its memory. With a fixed limit, a load whose
// batches exceed it would allocate each of them, just when the node is busiest. The zero value is ready.
type BufferLimit struct {
	// peakBytes is the size of the largest recent use.
	peakBytes int
}

// RecordUse follows each use of usedBytes, and returns the capacity above which to drop the buffer. That is at least minBytes.
func (l *BufferLimit) RecordUse(usedBytes, minBytes int) (maxBytes int) {
	l.peakBytes = max(usedBytes, l.peakBytes-l.peakBytes/peakDecayUses)
	return max(minBytes, 4*l.peakBytes)
}
