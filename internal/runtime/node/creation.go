package node

import (
	"github.com/roamkv/roamkv/internal/runtime/creation"
)

// newCreationGuard precedes the transport of n, and so its core (M32).
func newCreationGuard(n *Node) *creation.Guard {
	id := creation.ID(n.directory.GetCreation())
	if id == creation.Unrecorded && isEmptyDirectory(n.directory) {
		id = creation.None
	}
	return creation.NewGuard(id, creation.Host{
		Seeds:   n.config.Join,
		StoreID: func(id creation.ID) error { return n.directory.StoreCreation(string(id)) },
		GetContact: func() creation.Contact {
			if !n.isStarted.Load() {
				return creation.Contact{}
			}
			return creation.Contact(n.core.GetCoordinatorContact())
		},
	})
}

// recordCreation returns once n is a member, and its data directory names its creation. A full disk only delays that.
func recordCreation(n *Node) {
	for {
		changed := n.mapChanges.Subscribe()
		if n.Self() != 0 && n.creation.RecordMembership(n.Map().Settings.CreationID) == nil {
			return
		}
		select {
		case <-changed:
		case <-n.closed:
			return
		}
	}
}
