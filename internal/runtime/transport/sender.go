package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
)

// Sender is a one-way connection to a node's control lane, for a process without a
// Transport. It competes with no connection of that node's peers.
type Sender struct {
	conn net.Conn
	peer hello
}

// DialSender connects to the node at address.
func DialSender(ctx context.Context, loaded *credentials.Credentials, address string) (*Sender, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dialer := tls.Dialer{NetDialer: &net.Dialer{KeepAliveConfig: keepAliveConfig}, Config: loaded.NewTLSConfig()}
	dialer.Config.NextProtos = []string{laneProtocols[wire.ControlLane]}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	sender, local := &Sender{conn: conn}, newHello(loaded.ClusterID(), conn.LocalAddr().String())
	if err = writeHello(conn, local); err == nil {
		sender.peer, err = readHello(conn)
	}
	if err == nil {
		err = local.checkPeer(sender.peer)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return sender, nil
}

// GetPeerAddress returns the address that the node advertises. It differs from the
// dialled one if that is an alias, or a stale name.
func (s *Sender) GetPeerAddress() string { return s.peer.Address }

// Send writes one frame.
func (s *Sender) Send(frame []byte) error {
	_, err := s.conn.Write(wire.AppendDelimited(nil, frame))
	return err
}

// WaitUntilClosed returns once either end has closed the connection.
func (s *Sender) WaitUntilClosed() { _, _ = io.Copy(io.Discard, s.conn) }

// Close closes the connection.
func (s *Sender) Close() { s.conn.Close() }
