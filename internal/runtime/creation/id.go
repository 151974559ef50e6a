// Package creation keeps apart the nodes of clusters that were created with the same
// credentials, such as a deleted cluster and its successor (M32).
package creation

import (
	"fmt"
	"strings"
)

// ID says to which creation a node belongs. Its values are stored, and sent in handshakes.
type ID string

const (
	// None is the ID of an empty node that has met no cluster yet.
	None ID = "none"
	// Unrecorded is the ID of a node of v0.5.0 or earlier, and of its data directory until that joins under a later release.
	Unrecorded ID = ""

	upgradedPrefix = "upgraded-"
)

// NewID returns the ID of a new cluster with the Settings.CreationID creationID. Each of its disks records it before any data.
func NewID(creationID uint64) ID { return ID(fmt.Sprintf("%016x", creationID)) }

// newUpgradedID is NewID for a cluster that v0.5.0 or an earlier release has created.
func newUpgradedID(creationID uint64) ID { return upgradedPrefix + NewID(creationID) }

// AcceptsUnrecorded reports whether nodes and disks of earlier releases can belong to this creation.
func (id ID) AcceptsUnrecorded() bool {
	return id == Unrecorded || strings.HasPrefix(string(id), upgradedPrefix)
}

// isCompatible reports whether two IDs other than None can be of one creation.
func (id ID) isCompatible(other ID) bool {
	return id == other || id == Unrecorded && other.AcceptsUnrecorded() || other == Unrecorded && id.AcceptsUnrecorded()
}

func (id ID) describe() string {
	if id == Unrecorded {
		return "a creation by v0.5.0 or earlier"
	}
	return fmt.Sprintf("creation %q", string(id))
}
