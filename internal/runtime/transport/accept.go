package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/runtime/creation"
)

func (t *Transport) acceptConnections() {
	// Anyone who can reach the port can cause these warnings.
	warnings := &rate.Sometimes{First: 10, Interval: 5 * time.Second}
	for {
		conn, err := t.listener.Accept()
		if err != nil {
			return
		}
		t.handshakes.MarkActive(conn)
		isStarted := t.startGoroutine(func() {
			if err := t.acceptPeer(conn); err != nil && !isRoutineFailure(err) && t.ctx.Err() == nil {
				t.counters.handshakeFailures.Add(1)
				warnings.Do(func() {
					t.config.Logger.Warn("refused a peer connection", "remote_address", conn.RemoteAddr().String(), "error", err)
				})
			}
		})
		if !isStarted {
			conn.Close()
		}
	}
}

// isRoutineFailure reports whether a failed handshake needs no warning.
func isRoutineFailure(err error) bool {
	return isDisconnection(err) || errors.Is(err, creation.ErrNoCluster)
}

// isDisconnection reports whether err only says that the other end went away,
// as a port probe, a stopping peer or the loser of a simultaneous dial does.
func isDisconnection(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

func (t *Transport) acceptPeer(conn net.Conn) error {
	var peer hello
	// Parsing the first message is cheap, and reveals the real priority.
	established, err := t.runHandshake(conn, wire.ControlLane, func(c *connection) (err error) {
		peer, err = t.exchangeAsAcceptor(c)
		return err
	})
	t.handshakes.Remove(conn)
	if err != nil {
		return err
	}
	conn = established.socket
	reply := t.addClaim(t.newHello(), false)
	if err := t.verifyInstance(peer); err != nil {
		defer conn.Close()
		reply.IsDuplicate, reply.IsAddressInUse = true, errors.Is(err, ErrAddressInUse)
		return errors.Join(err, established.sendHello(reply))
	}
	if peer.DialedAddress != t.Address() || peer.Address == t.Address() {
		// The peer dialled an alias, such as a seed's host name. It may dial the
		// advertised address too, and that connection must not compete with this one.
		if err := established.sendHello(reply); err != nil {
			conn.Close()
			return err
		}
		established.startReading()
		return nil
	}

	link := t.lockLink(linkKey{peer.Address, established.socket.lane})
	// If both ends have sent a hello, the dial from the lower address wins.
	if link.dialState == dialAwaitingHello && t.Address() < peer.Address {
		link.mutex.Unlock()
		defer conn.Close()
		reply.IsDuplicate = true
		return established.sendHello(reply)
	}
	// The reply leaves only after the attachment, so that both ends attach
	// successive connections in the same order.
	if err := writeHello(established.tls, reply); err != nil {
		link.mutex.Unlock()
		conn.Close()
		return err
	}
	link.abandonDial()
	link.attachAndUnlock(established)
	return nil
}

// exchangeAsAcceptor authenticates the dialler and returns its hello.
func (t *Transport) exchangeAsAcceptor(c *connection) (hello, error) {
	c.tls = tls.Server(c.socket, &tls.Config{
		SessionTicketsDisabled: true,
		GetConfigForClient: func(info *tls.ClientHelloInfo) (*tls.Config, error) {
			for lane, protocol := range laneProtocols {
				if slices.Contains(info.SupportedProtos, protocol) {
					c.socket.setLane(wire.Lane(lane))
					if err := c.socket.checkHandshakeStart(); err != nil {
						return nil, err
					}
					return c.newTLSConfig(protocol), nil
				}
			}
			return nil, fmt.Errorf("client is not a roamkv node: it offers none of the ALPN protocols %v", laneProtocols)
		},
	})
	peer, err := readHello(c.tls)
	if err != nil {
		return peer, err
	}
	c.peerAddress, c.peerInstanceID = peer.Address, peer.InstanceID
	if err := t.admitPeer(peer.Address, peer, false); err != nil {
		// The dialler derives the same error from this hello, if it arrives.
		local := t.addClaim(t.newHello(), false)
		if errors.Is(err, creation.ErrMismatch) && peer.MaxVersion < wire.Format7 {
			local.MinVersion = wire.Format7 // Its release reads no claim.
		}
		_ = writeHello(c.tls, local)
		return peer, err
	}
	return peer, nil
}

// sendHello writes the acceptor's hello on a connection that has no link.
func (c *connection) sendHello(message hello) error {
	if err := writeHello(c.tls, message); err != nil {
		return err
	}
	// A new socket always has space for it.
	_, err := c.socket.tryWriteOutput()
	return err
}
