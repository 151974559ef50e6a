package connlimit

import (
	"errors"
	"log/slog"
	"net"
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
		l.warnings.Do(func() { l.logger.Warn("cannot accept connections", "address", l.Addr().String(), "error", err) })
		time.Sleep(acceptRetryInterval)
	}
}
