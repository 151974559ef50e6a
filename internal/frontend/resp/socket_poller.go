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

func (p *socketPoller) pollSockets() {
	startedAt := time.Now()
	for key := range p.sockets.Range {
		if s := key.(*socket); s.isInputEmpty() {
			s.polledEmptyAt.Store(&startedAt)
		}
	}
}

// isInputEmpty does not peek, because that would take a pending error from the goroutine that reads.
func (s *socket) isInputEmpty() (isEmpty bool) {
	_ = s.raw.Control(func(descriptor uintptr) { // fails only if closed
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		isEmpty = readyCount == 0 && err == nil
	})
	return isEmpty
}

// pollSocketsAfterPauses runs until the server closes.
func (s *Server) pollSocketsAfterPauses() {
	for {
		pauseEnd := s.node.SubscribeToPauseEnd()
		s.poller.pollSockets()
		select {
		case <-pauseEnd:
		case <-s.ctx.Done():
			return
		}
	}
}
