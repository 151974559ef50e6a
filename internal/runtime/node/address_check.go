package node

import (
	"errors"
	"time"

	"github.com/roamkv/roamkv/internal/runtime/transport"
)

const (
	// addressCheckTimeout limits how long the first check delays the start.
	addressCheckTimeout = time.Second
	// addressCheckInterval is the time between checks while the address does not answer.
	addressCheckInterval = time.Second
)

// startAddressCheck keeps a node whose advertised address leads to another node
// from contacting the cluster. An address that does not answer is only reported,
// because some networks do not route a host's public address back to it.
func (n *Node) startAddressCheck() error {
	firstResult := make(chan error, 1)
	n.loops.Go(func() {
		err := n.transport.CheckAddress()
		firstResult <- err
		n.repeatAddressCheck(err)
	})
	select {
	case err := <-firstResult:
		if errors.Is(err, transport.ErrAddressInUse) {
			return err
		}
	case <-time.After(addressCheckTimeout):
	}
	return nil
}

// repeatAddressCheck continues from the result err until the address answers. Its
// rightful node may start later.
func (n *Node) repeatAddressCheck(err error) {
	defer n.addressError.Store(nil)
	for ; err != nil; err = n.transport.CheckAddress() {
		if errors.Is(err, transport.ErrAddressInUse) {
			n.core.Stop(err)
			_ = n.transport.Close() // Close reports the error again.
			return
		}
		if n.addressError.Swap(new(err)) == nil {
			n.logger.Warn("the advertise address does not answer", "error", err)
		}
		select {
		case <-time.After(addressCheckInterval):
		case <-n.closed:
			return
		}
	}
}
