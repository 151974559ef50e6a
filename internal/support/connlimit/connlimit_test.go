package connlimit

import (
	"log/slog"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

type closeRecorder struct{ isClosed bool }

func (c *closeRecorder) Close() error { c.isClosed = true; return nil }

func TestEvictorClosesLeastRecentlyActive(t *testing.T) {
	evictor := NewEvictor(func() int { return 2 })
	var removed, active, inactive, newest closeRecorder
	evictor.MarkActive(&removed)
	evictor.Remove(&removed)
	for _, connection := range []*closeRecorder{&active, &inactive, &active, &newest} {
		evictor.MarkActive(connection)
	}
	require.Equal(t, []bool{false, false, true, false}, []bool{removed.isClosed, active.isClosed, inactive.isClosed, newest.isClosed})
}

// scriptedListener returns its errors in order.
type scriptedListener struct {
	net.Listener
	errs []error
}

func (l *scriptedListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *scriptedListener) Accept() (_ net.Conn, err error) {
	err, l.errs = l.errs[0], l.errs[1:]
	return nil, err
}

func TestAcceptFailsOnlyWhenClosed(t *testing.T) {
	scripted := &scriptedListener{errs: []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOBUFS, syscall.ENOMEM, nil, net.ErrClosed}}
	listener := NewRetryingListener(scripted, slog.New(slog.DiscardHandler))
	_, err := listener.Accept()
	require.NoError(t, err)
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}
