package connlimit

import (
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	acceptRetryInterval   = 20 * time.Millisecond
	acceptWarningInterval = 10 * time.Second
)

type retryingListener struct {
	net.Listener
	logger   *slog.Logger
	warnings rate.Sometimes
	isClosed atomic.Bool
}

// NewRetryingListener returns a listener whose Accept fails only once it is closed.
// It logs and retries other errors, such as a lack of descriptors or of memory.
func NewRetryingListener(listener net.Listener, logger *slog.Logger) net.Listener {
	return &retryingListener{Listener: listener, logger: logger, warnings: rate.Sometimes{Interval: acceptWarningInterval}}
}

func (l *retryingListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return accepted, err
		}
		if l.isClosed.Load() {
			return nil, net.ErrClosed
		}
		l.warnings.Do(func() { l.logger.Warn("cannot accept connections", "address", l.Addr().String(), "error", err) })
		time.Sleep(acceptRetryInterval)
	}
}

// Close shuts the socket down first. A child process shares it from its fork until
// its exec, and would otherwise keep the port in use.
func (l *retryingListener) Close() error {
	l.isClosed.Store(true)
	if socket, isSocket := l.Listener.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			// macOS refuses to shut a listener down.
			_ = raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
		}
	}
	return l.Listener.Close()
}
