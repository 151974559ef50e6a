package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/support/connlimit"
)

// maxUnsentRequestBytes keeps the kernel from accepting a whole batch at once, which would hide its progress on a slow link.
const maxUnsentRequestBytes = 128 << 10

func dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil {
		connlimit.LimitUnsentBytes(connection, maxUnsentRequestBytes)
	}
	return connection, err
}

// tlsDialer reads its file for each connection, because a command can run for longer than an authority is in use.
type tlsDialer struct {
	authorityFile string
	// authorities has the last valid contents of the file, or nil for the system's.
	authorities atomic.Pointer[x509.CertPool]
}

func (d *tlsDialer) loadAuthorities() error {
	authorities, err := access.LoadAuthorities(d.authorityFile)
	if err == nil {
		d.authorities.Store(authorities)
	}
	return err
}

func (d *tlsDialer) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	// The transport lets a dial outlast its request.
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	connection, err := dialNode(ctx, network, address)
	if err != nil {
		return nil, err
	}
	loadErr := d.loadAuthorities()
	secured := tls.Client(connection, &tls.Config{RootCAs: d.authorities.Load(), ServerName: host})
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = connection.Close() // The handshake's error says more.
		if errors.As(err, new(tls.RecordHeaderError)) {
			return nil, err // net/http recognizes it only unwrapped.
		}
		return nil, errors.Join(err, loadErr)
	}
	return secured, nil
}
