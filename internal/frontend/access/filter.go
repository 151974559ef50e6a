package access

import (
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
)

const refusalWarningInterval = 10 * time.Second

// Filter closes the TCP connections that fail a check, before anything is read from them.
type Filter struct {
	check    func(local, remote *net.TCPAddr) error
	logger   *slog.Logger
	warnings rate.Sometimes
}

// NewFilter returns a Filter that logs some of the errors of check.
func NewFilter(check func(local, remote *net.TCPAddr) error, logger *slog.Logger) *Filter {
	return &Filter{check: check, logger: logger, warnings: rate.Sometimes{Interval: refusalWarningInterval}}
}

// wrapListener returns listener itself if f is nil.
func (f *Filter) wrapListener(listener *net.TCPListener) net.Listener {
	if f == nil {
		return listener
	}
	return filteredListener{listener, f}
}

type filteredListener struct {
	*net.TCPListener
	filter *Filter
}

func (l filteredListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.TCPListener.Accept()
		if err != nil {
			return nil, err
		}
		if err = l.filter.check(accepted.LocalAddr().(*net.TCPAddr), accepted.RemoteAddr().(*net.TCPAddr)); err == nil {
			return accepted, nil
		}
		l.filter.warnings.Do(func() {
			l.filter.logger.Warn("refused a connection", "remote_address", accepted.RemoteAddr().String(), "reason", err)
		})
		_ = accepted.Close()
	}
}
