package resp

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/support/nonblocking"
)

// This file moves input from the kernel to memory, so that a close behind it can arrive (H23).
// Only the goroutine that reads may call its methods.

const (
	// maxReadAheadBytes exceeds the largest default buffers of Linux: 4 MiB at the client, and 6 MiB here.
	maxReadAheadBytes   = 12 << 20
	readAheadChunkBytes = 16 << 10
	// readUntilIdle ends once less than minFlightBytes arrive within its idleTime, or after
	// maxReadAheadTime. A sender that had been blocked sends at least ten segments in a round trip.
	minFlightBytes   = 4 << 10
	maxReadAheadTime = time.Second
	// These bound the idleTime, which must exceed a round trip.
	minInputIdleTime, maxInputIdleTime = 2 * time.Millisecond, 50 * time.Millisecond
)

// readAhead takes the input that has arrived, within the limit and the budget, and returns its size.
func (s *socket) readAhead() (byteCount int) {
	var chunk [readAheadChunkBytes]byte
	_ = s.raw.Control(func(descriptor uintptr) { // fails only if closed, which isDisconnected reports
		for s.mayReadAhead() {
			size, _ := nonblocking.Read(descriptor, chunk[:]) // after an error, Read finds the end of the input
			if s.isDrained = size <= 0; s.isDrained {
				return
			}
			s.unread, byteCount = append(s.unread, slices.Clone(chunk[:size])), byteCount+size
			s.addUnreadBytes(size)
			s.uncheckedBytes += size
		}
	})
	return byteCount
}

func (s *socket) mayReadAhead() bool {
	return s.unreadBytes < maxReadAheadBytes && s.usage.allowsIdleBuffers()
}

// hasBlockedInput reports whether the limits leave so much input in the kernel that more may wait at the client.
func (s *socket) hasBlockedInput() (isBlocked bool) {
	if !s.mayReadAhead() {
		var chunk [readAheadChunkBytes]byte
		_ = s.raw.Control(func(descriptor uintptr) { // fails only if closed, which isDisconnected reports
			size, _, _ := unix.Recvfrom(int(descriptor), chunk[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
			isBlocked = size == len(chunk)
		})
	}
	return isBlocked
}

// estimateIdleTime returns the time within which a blocked sender answers a window update.
func (s *socket) estimateIdleTime() time.Duration {
	var roundTrip time.Duration
	_ = s.raw.Control(func(descriptor uintptr) { roundTrip = getMinRoundTrip(descriptor) }) // fails only if closed, which isDisconnected reports
	return min(minInputIdleTime+2*roundTrip, maxInputIdleTime)
}

// mayHaveBlockedSender reads ahead, and reports whether the receive buffer may have been
// full since it last had been emptied. If not, it restarts uncheckedBytes.
func (s *socket) mayHaveBlockedSender() bool {
	if s.readAhead(); s.uncheckedBytes >= readAheadChunkBytes {
		return true
	}
	if s.mayReadAhead() {
		s.uncheckedBytes = 0
	}
	return false
}

// readUntilIdle also takes the input that a full receive buffer may have held back.
// It reports false if the limits prevent that.
func (s *socket) readUntilIdle(idleTime time.Duration) (isComplete bool) {
	if needsWait := s.mayHaveBlockedSender(); s.hasBlockedInput() {
		return false
	} else if !needsWait {
		return true
	}
	for startedAt := time.Now(); !s.isDisconnected() && time.Since(startedAt) < maxReadAheadTime; {
		if time.Sleep(idleTime); s.readAhead() < minFlightBytes {
			break
		}
	}
	if s.hasBlockedInput() {
		return false
	}
	s.uncheckedBytes = 0
	return true
}

// takeUnread moves the oldest input that was read ahead to buffer.
func (s *socket) takeUnread(buffer []byte) int {
	size := copy(buffer, s.unread[0])
	if s.unread[0] = s.unread[0][size:]; len(s.unread[0]) == 0 {
		s.unread[0], s.unread = nil, s.unread[1:]
	}
	s.addUnreadBytes(-size)
	return size
}

func (s *socket) addUnreadBytes(delta int) {
	s.unreadBytes += delta
	s.usage.addBytes(delta)
}

func (s *socket) discardUnread() {
	s.unread = nil
	s.addUnreadBytes(-s.unreadBytes)
}
