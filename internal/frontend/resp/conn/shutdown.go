package conn

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// This file ends the connections at a planned stop (M9), and at a revocation. Some clients resend a whole pipeline if its connection
// closes, so a connection must close between two pipelines. The protocol does not mark those points.

const (
	// A write of less than minSegmentBytes arrives whole, and no library splits a pipeline into such writes.
	// After larger input, the pipeline is complete once its next piece is goredis.PieceTimeout late.
	minSegmentBytes = 1200
	// stopPollInterval is how often a stopping connection looks for input.
	stopPollInterval = 2 * time.Millisecond

	// These count from the start of the stop. They limit a connection that is never between two pipelines,
	// a call that is blocked, and a client that does not read.
	refuseCommandsAfter = 2 * time.Second
	endInputAfter       = 5 * time.Second
	cancelCallsAfter    = 7 * time.Second
	abortAfter          = 8 * time.Second
)

var (
	errStopping = node.WrapUnavailable(errors.New("the node is stopping; use another node"))
	errStopped  = errors.New("the server has stopped reading")
)

// Shutdown stops listening, and closes each connection once its pipeline is complete and
// has its replies. It returns within abortAfter. Call Close afterwards.
func (s *Server) Shutdown() {
	s.shutdownOnce.Do(func() {
		s.closeListeners()
		s.stoppedAt = time.Now()
		s.beginStop()
		defer time.AfterFunc(abortAfter, s.cancel).Stop()
		s.connections.Wait()
	})
}

// followStop runs on a goroutine of its own once the connection is stopping, until isServing ends.
func (c *Conn) followStop(isServing context.Context) {
	c.socket.interruptReads()
	select {
	case <-isServing.Done():
	case <-time.After(cancelCallsAfter):
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.cancelCalls(func(*node.Request) bool { return true })
		c.flushOutput()
	}
}

// readUntilPipelineEnds is readInput for a stopping connection. It returns errStopped when the connection may close.
func (c *Conn) readUntilPipelineEnds(buffer []byte, hasPartialCommand bool) (int, error) {
	for c.socket.setNonblocking(); time.Since(c.getStopTime()) < endInputAfter; time.Sleep(stopPollInterval) {
		// The time is read first, so that a pause cannot hide a piece.
		isPieceLate := time.Since(c.socket.largeInputAt) >= c.Library.LimitDelay(goredis.PieceTimeout)
		if size, err := c.stream.Read(buffer); size > 0 {
			return size, nil
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		}
		if isPieceLate && !hasPartialCommand && !c.awaitsExec() {
			break
		}
	}
	return 0, errStopped
}

// awaitsExec reports whether a transaction has begun that can still commit.
func (c *Conn) awaitsExec() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.handler.GetTransaction().isStarted() && c.checkStop() == nil
}

// checkStop returns the error of a command that comes too late in a stop.
func (c *Conn) checkStop() error {
	if c.server.isStopping() && time.Since(c.server.stoppedAt) >= refuseCommandsAfter {
		return errStopping
	}
	return c.CheckLogin()
}

// countHeldBytes returns how much of the output must wait for the end of the input. A client that lacks
// a reply starts no further pipeline, so its input ends. One in a transaction may need the reply to continue.
func (c *Conn) countHeldBytes() int {
	switch {
	case !c.isStopping() || c.ctx.Err() != nil || c.handler.GetTransaction().isStarted():
		return 0
	case c.hasLargeOutput():
		return 1
	}
	return len(c.Output.Buffer)
}

func (s *Server) isStopping() bool { return s.stopping.Err() != nil }

func (c *Conn) isStopping() bool { return c.stopping.Err() != nil }

// getStopTime requires isStopping.
func (c *Conn) getStopTime() time.Time {
	if revokedAt := c.revokedAt.Load(); revokedAt != nil {
		return *revokedAt
	}
	return c.server.stoppedAt
}
