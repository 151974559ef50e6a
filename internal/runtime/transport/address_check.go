package transport

import (
	"errors"
	"fmt"
)

// ErrAddressInUse reports that the advertised address leads to another node.
var ErrAddressInUse = errors.New("advertise address belongs to another node")

// CheckAddress dials the advertised address, and returns nil if this transport
// answers. Peers believe the address in a hello, so a node that advertises
// another's would receive its traffic (M7).
func (t *Transport) CheckAddress() error {
	if t.Address() == t.listener.Addr().String() {
		return nil
	}
	sender, err := DialSender(t.ctx, t.config.Credentials, t.Address())
	if err != nil {
		return fmt.Errorf("this node cannot reach itself at its advertise address %s, so its peers may not either: %w", t.Address(), err)
	}
	sender.Close()
	if sender.peer.InstanceID != t.instanceID {
		return fmt.Errorf("%w: another process answers at %s", ErrAddressInUse, t.Address())
	}
	return nil
}
