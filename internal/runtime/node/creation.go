package node

import (
	"github.com/roamkv/roamkv/internal/runtime/creation"
)

// newCreationGuard precedes the transport, and so the core (M32).
func (n *Node) newCreationGuard() *creation.Guard {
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

// recordCreation ends once a data directory of an earlier release names its creation. A full disk only delays that.
func (n *Node) recordCreation() {
	for n.creation.IsUnrecorded() || n.Self() == 0 {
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

func (n *Node) getCreationError() error {
	_, err := n.creation.GetConflict()
	return err
}
