package transport

import (
	"errors"
	"sync/atomic"
	"time"
)

// The kernel notices a peer that stops acknowledging, but not a proxy that
// acknowledges and stops forwarding. So a connection that has written and then
// reads nothing is probed, and closed if it stays silent. The next frame dials a
// new one. An idle connection is left alone. See journal/silent-connections.md.

const (
	// Silence is counted in checks, so that a pause of this process closes nothing.
	livenessInterval = 500 * time.Millisecond
	probeAfterChecks = 2
	closeAfterChecks = 6
	// maxClosuresPerCheck limits the handshakes that a stalled poller causes.
	maxClosuresPerCheck = 8

	// No message has kind 0, so these frames are the transport's own.
	probeFrame     = "\x00?"
	heartbeatFrame = "\x00!"
)

var errSilent = errors.New("peer does not answer a probe")

// liveness is the recent activity of one connection.
type liveness struct {
	hasRead, hasWritten activityFlag
	// silentChecks counts the checks without a read since a write, and
	// readOnlyChecks the consecutive checks with a read but no write.
	silentChecks, readOnlyChecks int
}

// activityFlag is set by every read or write, and cleared by every check.
type activityFlag struct{ atomic.Bool }

func (f *activityFlag) set() {
	if !f.Load() {
		f.Store(true)
	}
}

// check returns the frame that the connection must send, or "", and whether the
// connection must be closed.
func (l *liveness) check() (frame string, isSilent bool) {
	hasRead, hasWritten := l.hasRead.Swap(false), l.hasWritten.Swap(false)
	if hasRead {
		l.silentChecks = 0
	} else if hasWritten || l.silentChecks > 0 {
		l.silentChecks++
	}
	if l.readOnlyChecks++; hasWritten || !hasRead {
		l.readOnlyChecks = 0
	}
	switch {
	case l.readOnlyChecks >= probeAfterChecks:
		// On a slow link, the peer's probe waits behind the frames that are arriving.
		return heartbeatFrame, false
	case l.silentChecks >= probeAfterChecks:
		return probeFrame, l.silentChecks >= closeAfterChecks
	default:
		return "", false
	}
}

func (t *Transport) runLivenessChecks() {
	for t.sleep(livenessInterval) {
		t.checkLiveness()
	}
}

func (t *Transport) checkLiveness() {
	closureCount := 0
	for _, connection := range t.listConnections() {
		if connection.link == nil {
			continue
		}
		switch frame, isSilent := connection.liveness.check(); {
		case isSilent && closureCount < maxClosuresPerCheck:
			closureCount++
			t.counters.silentConnections.Add(1)
			t.config.Logger.Warn("closed a silent peer connection", "peer", connection.peerAddress, "lane", laneProtocols[connection.link.lane])
			connection.fail(errSilent)
		case frame != "":
			connection.sendOwnFrame(frame)
		}
	}
}

// handleOwnFrame answers a probe, and reports whether frame is the transport's own.
func (c *connection) handleOwnFrame(frame []byte) bool {
	if string(frame) == probeFrame {
		c.sendOwnFrame(heartbeatFrame)
		return true
	}
	return string(frame) == heartbeatFrame
}

// sendOwnFrame must run on the poller if the connection has no link, because
// nothing else orders its writes.
func (c *connection) sendOwnFrame(frame string) {
	if c.link == nil {
		c.encryptToSocket(appendDelimited(nil, []byte(frame)))
		c.tryWrite(nil)
		return
	}
	c.link.mutex.Lock()
	c.link.enqueueFrame([]byte(frame), c.link.lane)
	c.link.flushAndUnlock()
}
