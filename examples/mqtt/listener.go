package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"time"
)

const (
	// acceptTimeout is the resolution of the times that acceptConnections passes on.
	acceptTimeout    = 20 * time.Millisecond
	acceptRetryDelay = 100 * time.Millisecond
)

type tcpListener interface {
	SetDeadline(time.Time) error
	AcceptTCP() (*net.TCPConn, error)
}

// acceptConnections runs serve in a goroutine for each connection, until listener is closed or waitForCapacity
// fails. queueEmptyAt is when the listen queue was last known to be empty, so it precedes the TCP handshake.
func acceptConnections(listener tcpListener, queueEmptyAt time.Time, waitForCapacity func(context.Context) error,
	serve func(socket *net.TCPConn, queueEmptyAt time.Time)) {
	// In a reconnect storm, further clients wait in the listen queue.
	for waitForCapacity(context.Background()) == nil {
		startedAt := time.Now()
		_ = listener.SetDeadline(startedAt.Add(acceptTimeout)) // If this fails, so does AcceptTCP.
		socket, err := listener.AcceptTCP()
		switch {
		case err == nil:
			go serve(socket, queueEmptyAt)
		case errors.Is(err, os.ErrDeadlineExceeded):
			if time.Since(startedAt) < 2*acceptTimeout { // After a pause, the call can time out before it has checked the queue.
				queueEmptyAt = startedAt
			}
		case errors.Is(err, net.ErrClosed):
			return
		default: // for example, at the limit of file descriptors
			slog.Warn("retrying a failed accept", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}
