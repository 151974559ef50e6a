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
	// readSenderBacklog reads in rounds of 2 ms and two round trips, within these bounds.
	minRoundTime, maxRoundTime = 2 * time.Millisecond, 50 * time.Millisecond
	// A sender with a backlog sends at least minRoundBytes in a round: ten segments in the first round trip,
	// and twenty in the second. maxRoundCount rounds transfer the 4 MiB of its buffer at 1 Gbit/s.
	minRoundBytes = 32 << 10
	maxRoundCount = 20
	// The receive window closes only once half of SO_RCVBUF is used, which includes the kernel's overhead.
	fullWindowDivisor = 4
)

// readAhead takes the input that has arrived, within the limit and the budget, and returns its size.
func (s *socket) readAhead() (byteCount int) {
	var chunk [readAheadChunkBytes]byte
	_ = s.raw.Control(func(descriptor uintptr) { // fails only if closed, which isDisconnected reports
		for s.mayReadAhead() {
			size, _ := nonblocking.Read(descriptor, chunk[:]) // after an error, Read finds the end of the input
			if s.isDrained = size <= 0; s.isDrained {
				s.burstBytes = 0
				return
			}
			s.unread, byteCount = append(s.unread, slices.Clone(chunk[:size])), byteCount+size
			s.addUnreadBytes(size)
			s.recordInput(size)
		}
	})
	return byteCount
}

func (s *socket) recordInput(size int) {
	s.receivedBytes += int64(size)
	s.burstBytes += size
	s.maxBurstBytes = max(s.maxBurstBytes, s.burstBytes)
	if s.burstBytes >= minSegmentBytes {
		s.largeInputAt = time.Now()
	}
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

// estimateRoundTime returns the time within which a blocked sender answers a window update.
func (s *socket) estimateRoundTime() time.Duration {
	var roundTrip time.Duration
	_ = s.raw.Control(func(descriptor uintptr) { roundTrip = getMinRoundTrip(descriptor) }) // fails only if closed, which isDisconnected reports
	return min(minRoundTime+2*roundTrip, maxRoundTime)
}

// getReceiveBufferBytes returns SO_RCVBUF, or 0 after an error.
func (s *socket) getReceiveBufferBytes() (size int) {
	_ = s.raw.Control(func(descriptor uintptr) {
		size, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
	})
	return max(size, 0)
}

// mayHaveBlockedSender reads ahead, and reports whether the receive window may have closed since the last readSenderBacklog.
func (s *socket) mayHaveBlockedSender() bool {
	s.readAhead()
	return s.maxBurstBytes >= max(readAheadChunkBytes, s.receiveBufferBytes/fullWindowDivisor)
}

// readSenderBacklog takes the input that a closed receive window may have held back. It reads for at least minTime,
// and then while input arrives at the rate of a backlog. It must not wait for idle input, which a steady sender never has.
func (s *socket) readSenderBacklog(minTime time.Duration) {
	roundTime := s.estimateRoundTime()
	minRoundCount := int(minTime / roundTime)
	for roundCount := 1; roundCount <= minRoundCount+maxRoundCount && s.mayReadAhead() && !s.isDisconnected(); roundCount++ {
		if time.Sleep(roundTime); s.readAhead() < minRoundBytes && roundCount >= minRoundCount {
			break
		}
	}
	s.maxBurstBytes, s.receiveBufferBytes = s.burstBytes, s.getReceiveBufferBytes()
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
