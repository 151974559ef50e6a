package creation

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

const seedAddress = "seed:1"

type testNode struct {
	*Guard
	contact    Contact
	storedID   ID
	storeError error
}

func newTestNode(id ID, contact Contact) *testNode {
	n := &testNode{contact: contact, storedID: id}
	n.Guard = NewGuard(id, Host{Seeds: []string{seedAddress}, GetContact: func() Contact { return n.contact }, StoreID: func(id ID) error {
		if n.storeError == nil {
			n.storedID = id
		}
		return n.storeError
	}})
	return n
}

// dial runs a handshake with acceptor at address. Both ends must come to the same result.
func (n *testNode) dial(t *testing.T, acceptor *testNode, address string) error {
	acceptorErr := acceptor.AdmitPeer("dialler:1", n.GetClaim(true), false)
	err := n.AdmitPeer(address, acceptor.GetClaim(false), true)
	require.Equal(t, acceptorErr == nil, err == nil, "%v, %v", acceptorErr, err)
	return err
}

var (
	serving     = Contact{HasLeader: true, HasHeardCoordinator: true}
	coordinator = Contact{IsCoordinator: true}
)

func TestOnlyNodesOfOneCreationConnect(t *testing.T) {
	ids := []ID{NewID(1), NewID(2), newUpgradedID(1), newUpgradedID(2), Unrecorded}
	for dialerIndex, dialerID := range ids {
		for acceptorIndex, acceptorID := range ids {
			err := newTestNode(dialerID, serving).dial(t, newTestNode(acceptorID, serving), seedAddress)
			if dialerIndex == acceptorIndex || min(dialerIndex, acceptorIndex) >= 2 && max(dialerIndex, acceptorIndex) == 4 {
				require.NoError(t, err, "%q dials %q", dialerID, acceptorID)
			} else {
				require.ErrorIs(t, err, ErrMismatch, "%q dials %q", dialerID, acceptorID)
			}
		}
	}
}

func TestEmptyNodeAdoptsOnlyFromPeerThatLeadsToCoordinator(t *testing.T) {
	for _, testCase := range []struct {
		contact                          Contact
		adoptsAsDialer, adoptsAsAcceptor bool
	}{{coordinator, true, true}, {serving, true, false}, {Contact{HasHeardCoordinator: true}, true, false}, {Contact{}, false, false}} {
		peer, dialer, acceptor := newTestNode(NewID(1), testCase.contact), newTestNode(None, Contact{}), newTestNode(None, Contact{})
		require.ErrorIs(t, dialer.dial(t, acceptor, seedAddress), ErrNoCluster)
		require.Equal(t, testCase.adoptsAsDialer, dialer.dial(t, peer, seedAddress) == nil, testCase.contact)
		require.Equal(t, testCase.adoptsAsDialer, dialer.storedID == NewID(1))
		require.Equal(t, testCase.adoptsAsAcceptor, peer.dial(t, acceptor, seedAddress) == nil, testCase.contact)
		require.Equal(t, testCase.adoptsAsAcceptor, acceptor.storedID == NewID(1))
	}
}

func TestEmptyNodeConnectsOnlyAfterItHasStoredID(t *testing.T) {
	empty, peer := newTestNode(None, Contact{}), newTestNode(NewID(1), coordinator)
	empty.storeError = errors.New("disk is full")
	require.Error(t, peer.dial(t, empty, seedAddress))
	empty.storeError = nil
	require.NoError(t, peer.dial(t, empty, seedAddress))
	require.ErrorIs(t, newTestNode(NewID(2), coordinator).dial(t, empty, seedAddress), ErrMismatch)
}

func TestSupersededCoordinatorRecruitsNobody(t *testing.T) {
	outdated, successor := newTestNode(NewID(1), coordinator), newTestNode(NewID(2), serving)
	for _, address := range []string{"other:1", seedAddress} {
		require.ErrorIs(t, outdated.dial(t, successor, address), ErrMismatch)
		require.ErrorIs(t, outdated.GetConflict(), ErrMismatch)
		require.Equal(t, address == seedAddress, outdated.CheckSeeds() != nil)
		require.ErrorIs(t, newTestNode(None, Contact{}).dial(t, outdated, seedAddress), ErrNoCluster)
	}
	require.NoError(t, successor.GetConflict())
}
