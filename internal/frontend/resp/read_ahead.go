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
	// readUntilIdle ends after inputIdleTime without input, which exceeds a round trip,
	// or after maxReadAheadTime.
	inputIdleTime    = 50 * time.Millisecond
	maxReadAheadTime = time.Second
)

// readAhead takes the input that has arrived, within the limit and the budget, and returns its size.
func (s *socket) readAhead() (byteCount int) {
	var chunk [readAheadChunkBytes]byte
	_ = s.raw.Control(func(descriptor uintptr) { // fails only if closed, which isDisconnected reports
		for s.mayReadAhead() {
			size, _ := nonblocking.Read(descriptor, chunk[:]) // after an error, Read finds the end of the input
			if size <= 0 {
				return
			}
			s.unread, byteCount = append(s.unread, slices.Clone(chunk[:size])), byteCount+size
			s.addUnreadBytes(size)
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

// readUntilIdle also takes the input that a full receive buffer may have held back.
// It reports false if the limits prevent that.
func (s *socket) readUntilIdle() (isComplete bool) {
	if s.readAhead(); s.hasBlockedInput() {
		return false
	} else if s.reading.size+s.unreadBytes < readAheadChunkBytes {
		return true
	}
	for startedAt := time.Now(); !s.isDisconnected() && time.Since(startedAt) < maxReadAheadTime; {
		if time.Sleep(inputIdleTime); s.readAhead() == 0 {
			break
		}
	}
	return !s.hasBlockedInput()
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
