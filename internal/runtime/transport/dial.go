package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

type dialState uint8

const (
	dialIdle dialState = iota
	dialConnecting
	// dialAwaitingHello means that the peer may have attached the connection.
	dialAwaitingHello
)

var (
	// errDuplicate ends a dial because the peer dialled at the same time.
	errDuplicate = errors.New("peer is connecting to this node")
	errHandshake = errors.New("handshake failed")
)

// startDial requires the mutex.
func (l *link) startDial() {
	if l.dialState != dialIdle {
		return
	}
	l.dialState = dialConnecting
	delay := time.Until(l.nextDialAt)
	l.transport.startGoroutine(func() {
		if l.transport.sleep(delay) {
			fallback := l.getFallback()
			established, err := l.dialPeer()
			l.finishDial(established, fallback, err)
		}
	})
}

func (l *link) dialPeer() (*connection, error) {
	t := l.transport
	host, port, err := net.SplitHostPort(l.address)
	if err != nil {
		return nil, err
	}
	ips, isStale, err := t.resolveHost(host)
	if err != nil {
		return nil, err
	}
	l.setHandshaking(true, nil)
	slot := t.dialWindow.acquireSlot(t.ctx, l.lane, connectSlotTimeout)
	defer slot.close()
	l.setHandshaking(false, nil)
	if !l.advanceDial(dialConnecting) {
		return nil, errDuplicate
	}
	conn, err := connectToAny(t.ctx, ips, port)
	if err != nil {
		return nil, err
	}
	slot.extend(handshakeSlotTimeout)
	l.setHandshaking(true, conn)
	defer l.setHandshaking(false, nil)
	established, err := t.runHandshake(conn, l.lane, func(c *connection) error {
		err := l.exchangeAsDialer(c)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded): // See abandonDial.
			return errDuplicate
		case err != nil || c.peerAddress == l.address:
			return err
		case isStale:
			t.hosts.forgetHost(host)
			return fmt.Errorf("the name server does not answer, and the last known address of %s belongs to %s", host, c.peerAddress)
		case l.lane != wire.ControlLane: // Only discovery uses aliases.
			return fmt.Errorf("the address leads to the node that advertises %s", c.peerAddress)
		}
		return nil
	})
	if err != nil && !errors.Is(err, errDuplicate) {
		t.counters.handshakeFailures.Add(1)
		err = fmt.Errorf("%w with %s: %w", errHandshake, l.address, err)
	}
	if err == nil && established.peerAddress == l.address {
		t.closeOtherInstances(l.address, established.peerInstanceID)
	}
	return established, err
}

func (l *link) setHandshaking(isHandshaking bool, dialled net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isHandshaking, l.dialled = isHandshaking, dialled
}

// abandonDial follows the peer's own connection. The dial may still wait in that peer's
// queue, where its handshake would double the work of a slow node. It requires the mutex.
func (l *link) abandonDial() {
	if l.dialState == dialConnecting && l.dialled != nil {
		_ = l.dialled.SetReadDeadline(time.Unix(1, 0)) // It fails only if the dial has ended.
	}
}

// IsHandshaking reports whether the frames to address on lane wait for a handshake, or for their turn to
// begin one. That is a queue at one of the two nodes, and says nothing against the link. It does not block.
func (t *Transport) IsHandshaking(address string, lane wire.Lane) bool {
	link := t.lockLink(linkKey{address, lane})
	defer link.mutex.Unlock()
	return link.isHandshaking && link.connection == nil
}

// advanceDial sets the dial state, unless the peer has connected meanwhile.
func (l *link) advanceDial(state dialState) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == nil {
		l.dialState = state
	}
	return l.connection == nil
}

func (l *link) exchangeAsDialer(c *connection) error {
	if !l.advanceDial(dialConnecting) { // The peer has connected while this dial waited for the scheduler.
		return errDuplicate
	}
	if err := c.socket.checkHandshakeStart(); err != nil {
		return err
	}
	c.tls = tls.Client(c.socket, c.newTLSConfig(laneProtocols[l.lane]))
	if err := c.tls.Handshake(); err != nil {
		return err
	}
	if !l.advanceDial(dialAwaitingHello) {
		return errDuplicate
	}
	local := l.transport.addClaim(l.transport.newHello(), true)
	local.DialedAddress = l.address
	if err := writeHello(c.tls, local); err != nil {
		return err
	}
	peer, err := readHello(c.tls)
	if err != nil {
		return err
	}
	if peer.IsAddressInUse {
		return l.transport.recordAddressConflict(l.address)
	}
	if peer.IsDuplicate {
		return errDuplicate
	}
	c.peerAddress, c.peerInstanceID = peer.Address, peer.InstanceID
	return l.transport.admitPeer(l.address, peer, true)
}

func (l *link) finishDial(established, fallback *connection, err error) {
	l.mutex.Lock()
	l.dialState = dialIdle
	if err == nil {
		l.attachAndUnlock(established)
		if established.peerAddress != l.address {
			time.AfterFunc(aliasLifetime, established.detachAndRetire)
		}
		return
	}
	defer l.mutex.Unlock()
	if l.connection != nil || l.transport.ctx.Err() != nil {
		return
	}
	maxBackoff := maxDialBackoff
	if errors.Is(err, syscall.ECONNREFUSED) {
		maxBackoff = maxRefusedBackoff
	}
	l.dialBackoff = min(max(2*l.dialBackoff, minDialBackoff), maxBackoff)
	l.nextDialAt = time.Now().Add(l.dialBackoff)
	if errors.Is(err, errDuplicate) {
		// The queue is kept for the peer's connection. Should that fail, this
		// dial replaces it.
		if l.queue != nil {
			l.startDial()
		}
		return
	}
	l.recordDialError(err)
	l.setFallback(fallback, err)
	queue, frameCount := l.takeQueue()
	queue.release()
	l.transport.counters.framesDropped.Add(frameCount)
}

// recordDialError logs the first of a series of like failures. An unreachable
// peer is routine, and the membership layer reports it; a failed handshake is
// usually a configuration error. It requires the mutex.
func (l *link) recordDialError(err error) {
	isHandshake := errors.Is(err, errHandshake)
	if l.dialError == nil || isHandshake != errors.Is(l.dialError, errHandshake) {
		level := slog.LevelDebug
		if isHandshake && !isRoutineFailure(err) {
			level = slog.LevelWarn
		}
		l.transport.config.Logger.Log(l.transport.ctx, level, "cannot connect to peer", "peer", l.address, "error", err)
	}
	l.dialError = err
}
