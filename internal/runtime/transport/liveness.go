package transport

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// The kernel notices a peer that stops acknowledging, but not a proxy that
// acknowledges and stops forwarding. So a connection that has written and then
// reads nothing gets an echo request, and is closed if it stays silent. The next frame dials a
// new one. An idle connection is left alone. See journal/design/silent-connections.md.

const (
	// Silence is counted in checks, so that a pause of this process closes nothing.
	livenessInterval = 500 * time.Millisecond
	echoAfterChecks  = 2
	closeAfterChecks = 6
	// In overload, pollers run seconds late, and a closure would add a handshake and
	// lose the queued frames. So once a silence of lateAnswerChecks has ended by
	// itself, connections get overloadChecks for as many checks.
	lateAnswerChecks = 3
	overloadChecks   = 30
	// maxClosuresPerCheck limits the rate of handshakes.
	maxClosuresPerCheck = 8

	// No message has kind 0, so these frames are the transport's own.
	echoRequestFrame = "\x00?"
	heartbeatFrame   = "\x00!"
)

var errSilent = errors.New("peer does not answer an echo request")

// liveness is the recent activity of one connection.
type liveness struct {
	// isPolled is set once the socket has its final descriptor.
	isPolled            atomic.Bool
	hasRead, hasWritten activityFlag
	// silentChecks counts the checks without a read since a write, and
	// readOnlyChecks the consecutive checks with a read but no write.
	silentChecks, readOnlyChecks int
	// sizeFactor is that of the last check, or 0.
	sizeFactor int
}

// activityFlag is set by every read or write, and cleared by every check.
type activityFlag struct{ atomic.Bool }

func (f *activityFlag) set() {
	if !f.Load() {
		f.Store(true)
	}
}

// check returns the frame that the connection must send, or "", and whether a
// long silence has just ended.
func (l *liveness) check() (frame string, isLateAnswer bool) {
	hasRead, hasWritten := l.hasRead.Swap(false), l.hasWritten.Swap(false)
	sizeFactor := max(l.sizeFactor, 1)
	if hasRead {
		isLateAnswer, l.silentChecks = l.silentChecks >= lateAnswerChecks*sizeFactor, 0
	} else if hasWritten || l.silentChecks > 0 {
		l.silentChecks++
	}
	if l.readOnlyChecks++; hasWritten || !hasRead {
		l.readOnlyChecks = 0
	}
	switch {
	case l.readOnlyChecks >= echoAfterChecks:
		// On a slow link, the peer's echo request waits behind the frames that are arriving.
		return heartbeatFrame, false
	case l.silentChecks >= echoAfterChecks*sizeFactor && l.silentChecks%sizeFactor == 0:
		return echoRequestFrame, false
	default:
		return "", isLateAnswer
	}
}

func (t *Transport) runLivenessChecks() {
	var limit silenceLimit
	for t.sleep(livenessInterval) {
		connections := slices.DeleteFunc(t.listConnections(), func(c *connection) bool {
			return c.link == nil || !c.liveness.isPolled.Load() || c.isRetired.Load()
		})
		hasLateAnswer, sizeFactor := false, t.getSizeFactor()
		for _, connection := range connections {
			connection.applySizeFactor(sizeFactor)
			// A starved poller leaves input unread for seconds. That input still shows
			// that the connection works, and the heartbeat shows it to the peer.
			if !connection.liveness.hasRead.Load() && connection.socket.hasUnreadInput() {
				connection.liveness.hasRead.set()
			}
			frame, isLateAnswer := connection.liveness.check()
			if hasLateAnswer = hasLateAnswer || isLateAnswer; frame != "" {
				connection.sendOwnFrame(frame)
			}
		}
		t.closeSilentConnections(connections, limit.update(hasLateAnswer)*sizeFactor)
	}
}

func (s *socket) hasUnreadInput() bool {
	count, err := s.peekInput()
	return err == nil && count > 0
}

// peekInput returns 1 if a byte can be read, and 0 at the end of the stream. Without input it fails.
func (s *socket) peekInput() (count int, err error) {
	controlErr := s.raw.Control(func(descriptor uintptr) {
		var first [1]byte
		count, _, err = syscall.Recvfrom(int(descriptor), first[:], syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	})
	return count, cmp.Or(controlErr, err)
}

// silenceLimit counts the checks for which an overload is still assumed.
type silenceLimit int

// update returns the number of silent checks after which a connection is closed.
func (l *silenceLimit) update(hasLateAnswer bool) int {
	if hasLateAnswer {
		*l = overloadChecks
	}
	if *l == 0 {
		return closeAfterChecks
	}
	*l--
	return overloadChecks
}

func (t *Transport) closeSilentConnections(connections []*connection, minSilentChecks int) {
	// A failed connection stays listed until its poller runs.
	silent := slices.DeleteFunc(connections, func(c *connection) bool {
		return c.liveness.silentChecks < minSilentChecks || c.failure.Load() != nil
	})
	for _, connection := range silent[:min(len(silent), maxClosuresPerCheck)] {
		t.counters.silentConnections.Add(1)
		t.config.Logger.Warn("closed a silent peer connection", "peer", connection.peerAddress, "lane", laneProtocols[connection.link.lane])
		connection.fail(errSilent)
	}
}

// handleOwnFrame answers an echo request, and reports whether frame is the transport's own.
func (c *connection) handleOwnFrame(frame []byte) bool {
	if string(frame) == echoRequestFrame {
		c.sendOwnFrame(heartbeatFrame)
		return true
	}
	return string(frame) == heartbeatFrame
}

// sendOwnFrame must run on the poller if the connection has no link, because
// nothing else orders its writes.
func (c *connection) sendOwnFrame(frame string) {
	if c.link == nil {
		c.encryptToSocket(wire.AppendDelimited(nil, []byte(frame)))
		c.tryWrite(nil)
		return
	}
	c.link.mutex.Lock()
	c.link.enqueueFrame([]byte(frame)) // The frames of a full queue show the same liveness.
	c.link.flushAndUnlock()
}
