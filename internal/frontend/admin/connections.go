package admin

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/support/connlimit"
)

// connectionLimiter closes the least recently active connection at the limit, so
// that idle or slow clients cannot keep out a probe. Up to half of the limit is
// for authorized requests in progress, such as a drain, which it does not close.
type connectionLimiter struct {
	evictor        *connlimit.Evictor
	protectedCount atomic.Int64
}

// socketKey is the context key of a request's TCP connection.
type socketKey struct{}

func newConnectionLimiter() *connectionLimiter {
	l := new(connectionLimiter)
	l.evictor = connlimit.NewEvictor(func() int { return connlimit.GetMaxHTTPClients() - int(l.protectedCount.Load()) })
	return l
}

// getSocket returns the connection beneath TLS, whose Close never blocks.
func getSocket(connection net.Conn) net.Conn {
	if secure, isSecure := connection.(*tls.Conn); isSecure {
		return secure.NetConn()
	}
	return connection
}

func addSocketToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, getSocket(connection))
}

func (l *connectionLimiter) handleState(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed || state == http.StateHijacked {
		l.evictor.Remove(getSocket(connection))
	} else {
		l.evictor.MarkActive(getSocket(connection))
	}
}

func (l *connectionLimiter) protectRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if l.protectedCount.Add(1) > int64(connlimit.GetMaxHTTPClients()/2) {
			l.protectedCount.Add(-1)
		} else {
			socket := request.Context().Value(socketKey{}).(net.Conn)
			l.evictor.Remove(socket)
			defer l.evictor.MarkActive(socket)
			defer l.protectedCount.Add(-1)
		}
		next.ServeHTTP(writer, request)
	})
}
