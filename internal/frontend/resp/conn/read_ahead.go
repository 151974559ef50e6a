package conn

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// This file moves input from the kernel to memory, so that a close behind it can arrive (H23).
// Only the goroutine that reads may call its methods.

const (
	maxReadAheadBytes   = maxKernelInputBytes
	readAheadChunkBytes = 16 << 10
	// maxBulkLoadBytes replaces maxReadAheadBytes in the search for the end of a bulk load.
	// It is below the default limit of all reading ahead, so that other connections keep theirs.
	maxBulkLoadBytes = 48 << 20
	// maxRoundCount rounds transfer the 4 MiB of a sender's buffer at 1 Gbit/s.
	maxRoundCount = 20
)

// inputChunk is input that was read ahead.
type inputChunk struct {
	data    []byte
	arrival arrival
	// pooled, if not nil, is the memory of data.
	pooled *[pieceBytes]byte
}

// inputQueue is such input, oldest first.
type inputQueue struct {
	chunks []inputChunk
	size   int
}

func (q *inputQueue) pushChunk(chunk inputChunk) {
	q.chunks, q.size = append(q.chunks, chunk), q.size+len(chunk.data)
}

// takeInput moves input of the first chunk to buffer.
func (q *inputQueue) takeInput(buffer []byte) (size int, arrived arrival) {
	first := &q.chunks[0]
	size, arrived = copy(buffer, first.data), first.arrival
	if first.data, q.size = first.data[size:], q.size-size; len(first.data) == 0 {
		if first.pooled != nil {
			piecePool.Put(first.pooled)
		}
		*first, q.chunks = inputChunk{}, q.chunks[1:]
	}
	return size, arrived
}

// readAhead takes the input that has arrived, within the limit and the budget.
func (s *socket) readAhead() { s.readAheadUpTo(maxReadAheadBytes) }

func (s *socket) readAheadUpTo(maxBytes int) {
	// A local array would escape to the heap. In an overload, a connection reads ahead once for each call.
	buffer := piecePool.Get().(*[pieceBytes]byte)
	defer piecePool.Put(buffer)
	chunk := buffer[:readAheadChunkBytes]
	_ = s.raw.Control(func(descriptor uintptr) { // fails only if closed, which IsDisconnected reports
		for s.mayReadAhead(maxBytes) {
			size, arrival, _ := s.age.readInput(descriptor, chunk) // after an error, Read finds the end of the input
			if s.isDrained = size <= 0; s.isDrained {
				s.burstBytes = 0
				return
			}
			s.unread.pushChunk(inputChunk{data: slices.Clone(chunk[:size]), arrival: arrival})
			s.usage.addBytes(size)
			s.recordInput(size)
		}
	})
}

func (s *socket) recordInput(size int) {
	if s.burstBytes += size; s.burstBytes >= minSegmentBytes {
		s.largeInputAt = time.Now()
	}
}

func (s *socket) mayReadAhead(maxBytes int) bool {
	return s.unread.size < maxBytes && s.usage.allowsIdleBuffers()
}

// hasBlockedInput reports whether the limits leave so much input in the kernel that more may wait at the client.
func (s *socket) hasBlockedInput() bool {
	return !s.mayReadAhead(maxReadAheadBytes) && s.hasPendingInput()
}

// hasPendingInput reports whether the kernel's input may keep the receive window closed. Any goroutine may call it.
// After a backlog even one byte can, because the kernel frees a segment only once all of it has been read.
func (s *socket) hasPendingInput() (hasInput bool) {
	buffer := piecePool.Get().(*[pieceBytes]byte)
	defer piecePool.Put(buffer)
	chunk := buffer[:readAheadChunkBytes]
	_ = s.raw.Control(func(descriptor uintptr) { // fails only if closed, which IsDisconnected reports
		size, _, _ := unix.Recvfrom(int(descriptor), chunk, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		hasInput = size == len(chunk) || size > 0 && s.age.mayHaveBacklog()
	})
	return hasInput
}

// readSenderBacklog also takes the input that a closed receive window has held back.
func (s *socket) readSenderBacklog(maxBytes int) {
	for range maxRoundCount {
		if s.readAheadUpTo(maxBytes); !s.age.mayHaveBacklog() || !s.mayReadAhead(maxBytes) || s.IsDisconnected() {
			return
		}
		time.Sleep(s.age.roundTime)
	}
}

// getInputSuffix returns the last size bytes, or all, of input and what was read ahead behind it.
func (s *socket) getInputSuffix(input []byte, size int) []byte {
	var suffix []byte
	for _, chunk := range slices.Backward(s.unread.chunks) {
		if suffix = slices.Concat(chunk.data[max(len(chunk.data)+len(suffix)-size, 0):], suffix); len(suffix) == size {
			return suffix
		}
	}
	if input = input[max(len(input)+len(suffix)-size, 0):]; len(suffix) == 0 {
		return input
	}
	return slices.Concat(input, suffix)
}

// takeUnread moves the oldest input that was read ahead to buffer.
func (s *socket) takeUnread(buffer []byte) (size int) {
	size, s.arrival = s.unread.takeInput(buffer)
	s.usage.addBytes(-size)
	return size
}

func (s *socket) discardUnread() {
	s.usage.addBytes(-s.unread.size)
	s.unread = inputQueue{}
}
