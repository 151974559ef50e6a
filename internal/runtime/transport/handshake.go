package transport

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/runtime/creation"
)

// laneProtocols are the ALPN names of the lanes. The lane is in the first TLS
// message so that the acceptor can give the handshake its priority.
var laneProtocols = [wire.LaneCount]string{"roamkv-control", "roamkv-data", "roamkv-bulk"}

const maxHelloBytes = 4096

// ErrNoCommonVersion ends the handshake of two releases that cannot run together.
var ErrNoCommonVersion = errors.New("the releases are too far apart for a rolling upgrade; " + wire.UpgradeAdvice)

// hello is the first frame in each direction, the dialler's first. It is JSON
// so that every release can read it, whatever its wire version.
type hello struct {
	ClusterID string `json:"cluster_id"`
	// The two ends need a common format. Each frame states its own, which is the cluster's (M12).
	MinVersion int `json:"min_version"`
	MaxVersion int `json:"max_version"`
	// Address is the sender's advertised address.
	Address string `json:"address"`
	// InstanceID is random for each Transport.
	InstanceID string `json:"instance_id,omitempty"`
	// DialedAddress is the address under which the dialler knows the acceptor.
	DialedAddress string `json:"dialed_address,omitempty"`
	// IsDuplicate refuses a connection because the acceptor is dialling too.
	IsDuplicate bool `json:"is_duplicate,omitempty"`
	// IsAddressInUse adds that the dialler's address leads the acceptor to another process.
	IsAddressInUse bool `json:"is_address_in_use,omitempty"`
	creation.Claim
}

func newHello(clusterID, address string) hello {
	return hello{ClusterID: clusterID, MinVersion: wire.MinVersion, MaxVersion: wire.Version, Address: address}
}

func (t *Transport) newHello() hello {
	message := newHello(t.config.ClusterID, t.Address())
	message.InstanceID = t.instanceID
	return message
}

// addClaim completes the hello of a Transport (M32).
func (t *Transport) addClaim(message hello, isDialing bool) hello {
	if t.config.Creation != nil {
		message.Claim = t.config.Creation.GetClaim(isDialing)
	}
	return message
}

// admitPeer checks the sender of peer, which this node knows as address.
func (t *Transport) admitPeer(address string, peer hello, isDialing bool) error {
	if err := t.newHello().checkPeer(peer); err != nil {
		return err
	}
	// A Sender dials no named address. It carries only notices, whose tokens are of one creation.
	isSender := !isDialing && peer.DialedAddress == ""
	if t.config.Creation == nil || isSender || peer.InstanceID == t.instanceID {
		return nil
	}
	return t.config.Creation.AdmitPeer(address, peer.Claim, isDialing)
}

// checkPeer checks that the sender of peer can talk to the sender of h.
func (h hello) checkPeer(peer hello) error {
	if peer.ClusterID != h.ClusterID {
		return fmt.Errorf("peer belongs to cluster %q, but this node belongs to cluster %q", peer.ClusterID, h.ClusterID)
	}
	if min(h.MaxVersion, peer.MaxVersion) < max(h.MinVersion, peer.MinVersion) {
		return fmt.Errorf("peer supports wire versions %d to %d, but this node supports %d to %d: %w",
			peer.MinVersion, peer.MaxVersion, h.MinVersion, h.MaxVersion, ErrNoCommonVersion)
	}
	if _, _, err := net.SplitHostPort(peer.Address); err != nil {
		return fmt.Errorf("peer advertises the invalid address %q", peer.Address)
	}
	return nil
}

func writeHello(writer io.Writer, message hello) error {
	encoded, err := json.Marshal(message)
	if err == nil {
		_, err = writer.Write(wire.AppendDelimited(nil, encoded))
	}
	return err
}

func readHello(reader io.Reader) (hello, error) {
	var message hello
	var prefix [lengthBytes]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return message, err
	}
	length, err := parseLength(prefix[:], maxHelloBytes)
	if err != nil {
		return message, err
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return message, err
	}
	if err := json.Unmarshal(encoded, &message); err != nil {
		return message, fmt.Errorf("%w: hello: %w", wire.ErrMalformed, err)
	}
	return message, nil
}

// runHandshake runs exchange, which sets the connection's tls and peerAddress,
// under the handshake timeout and scheduler. It closes conn on an error.
func (t *Transport) runHandshake(conn net.Conn, lane wire.Lane, exchange func(*connection) error) (established *connection, err error) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	defer func() {
		if !stop() {
			err = fmt.Errorf("handshake did not finish within %v: %w", handshakeTimeout, ctx.Err())
		}
		if err == nil {
			err = established.socket.detach()
			conn = established.socket
		}
		if err != nil {
			conn.Close()
		}
	}()
	socket, err := t.newSocket(conn.(*net.TCPConn), lane)
	if err != nil {
		return nil, err
	}
	defer socket.endHandshake()
	established = &connection{transport: t, socket: socket}
	if err := exchange(established); err != nil {
		return established, err
	}
	// The peer determines how long its hello takes.
	return established, established.checkCertificate()
}

// checkHandshakeStart returns an error if the work of a handshake that has waited for the scheduler would be wasted.
func (s *socket) checkHandshakeStart() error {
	if count, err := s.peekInput(); count == 0 && err == nil {
		return io.EOF
	}
	if waitTime := time.Since(s.createdAt); waitTime > maxHandshakeWait {
		return fmt.Errorf("the handshake could begin only after %v, too late to finish within %v", waitTime, handshakeTimeout)
	}
	return nil
}

func (t *Transport) newTLSConfig(protocols ...string) *tls.Config {
	config := t.config.Credentials.NewTLSConfig()
	config.NextProtos = protocols
	// Small first records help browsers; here they only add work.
	config.DynamicRecordSizingDisabled = true
	return config
}

// sleep reports whether duration passed before the transport was closed.
func (t *Transport) sleep(duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-t.ctx.Done():
		}
	}
	return t.ctx.Err() == nil
}
