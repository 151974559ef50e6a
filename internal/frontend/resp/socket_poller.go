package resp

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// socketPoller records which sockets of go-redis clients have no input after a pause of the process. Their later input
// has not waited during the earlier pauses of a series. A starved node would otherwise refuse every pipeline on an idle connection.
type socketPoller struct {
	// sockets has keys of type *socket, and no values.
	sockets sync.Map
}

func (p *socketPoller) addSocket(s *socket)    { p.sockets.Store(s, nil) }
func (p *socketPoller) removeSocket(s *socket) { p.sockets.Delete(s) }

// socketPoll is one pass over the sockets, after a series of pauses that began at seriesStartedAt.
type socketPoll struct{ startedAt, seriesStartedAt time.Time }

func (p *socketPoller) pollSockets(seriesAge time.Duration) {
	now := time.Now()
	poll := &socketPoll{startedAt: now, seriesStartedAt: now.Add(-seriesAge)}
	for key := range p.sockets.Range {
		key.(*socket).pollInput(poll)
	}
}

// pollInput does not peek, because that would take a pending error from the goroutine that reads.
func (s *socket) pollInput(poll *socketPoll) {
	_ = s.raw.Control(func(descriptor uintptr) { // fails only if closed
		switch readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0); {
		case err != nil:
		case readyCount == 0:
			s.polledEmptyAt.Store(&poll.startedAt)
		default:
			s.inputPoll.Store(poll)
		}
	})
}

// pollSocketsAfterPauses runs until the server closes.
func (s *Server) pollSocketsAfterPauses() {
	for {
		pauseEnd := s.node.SubscribeToPauseEnd()
		s.poller.pollSockets(s.node.GetPauseSeriesAge())
		select {
		case <-pauseEnd:
		case <-s.ctx.Done():
			return
		}
	}
}
