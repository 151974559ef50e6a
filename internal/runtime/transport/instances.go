package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// Two hosts can each resolve one name to themselves, and so both pass CheckAddress.
// An address therefore belongs to the process that answers when this node dials it (M7).

// addressConflictLifetime outlasts the interval between two refused dials.
const addressConflictLifetime = 4 * maxDialBackoff

// addressConflict is a peer's report that the advertised address leads to another process.
type addressConflict struct {
	err        error
	reportedAt time.Time
}

// listOtherInstances returns the connections of the links to address that lead to another process than instanceID.
func (t *Transport) listOtherInstances(address, instanceID string) (connections []*connection) {
	if instanceID == "" {
		return nil
	}
	for lane := range wire.LaneCount {
		t.linksMutex.RLock()
		found := t.links[linkKey{address, lane}]
		t.linksMutex.RUnlock()
		if found == nil {
			continue
		}
		found.mutex.Lock()
		if c := found.connection; c != nil && c.peerAddress == address && c.peerInstanceID != "" && c.peerInstanceID != instanceID {
			connections = append(connections, c)
		}
		found.mutex.Unlock()
	}
	return connections
}

func (t *Transport) closeOtherInstances(address, instanceID string) {
	for _, c := range t.listOtherInstances(address, instanceID) {
		c.fail(errors.New("another process has the peer's address"))
	}
}

// verifyInstance returns nil if the sender of peer may use its address. It dials that
// address only while another process is connected under it, which a restart rarely leaves behind.
func (t *Transport) verifyInstance(peer hello) error {
	if len(t.listOtherInstances(peer.Address, peer.InstanceID)) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(t.ctx, connectTimeout)
	defer cancel()
	var dialError *net.OpError
	switch sender, err := DialSender(ctx, t.config.Credentials, peer.Address); {
	case errors.As(err, &dialError) && dialError.Op == "dial": // Nothing listens there, as after the loss of a host.
	case err != nil:
		return fmt.Errorf("cannot tell which of two processes has the address %s: %w", peer.Address, err)
	default:
		sender.Close()
		if sender.GetPeerAddress() != peer.Address {
			return fmt.Errorf("cannot tell which of two processes has the address %s: it leads to %s", peer.Address, sender.GetPeerAddress())
		}
		if sender.peer.InstanceID != peer.InstanceID {
			return fmt.Errorf("%w: another process answers at %s", ErrAddressInUse, peer.Address)
		}
	}
	t.closeOtherInstances(peer.Address, peer.InstanceID)
	return nil
}

func (t *Transport) recordAddressConflict(peerAddress string) error {
	err := fmt.Errorf("%w: the node at %s reaches another process at %s", ErrAddressInUse, peerAddress, t.Address())
	t.addressConflict.Store(&addressConflict{err, time.Now()})
	return err
}

// GetAddressConflict returns an error that wraps ErrAddressInUse while a peer refuses
// this node because its advertised address leads to another process.
func (t *Transport) GetAddressConflict() error {
	if conflict := t.addressConflict.Load(); conflict != nil && time.Since(conflict.reportedAt) < addressConflictLifetime {
		return conflict.err
	}
	return nil
}
