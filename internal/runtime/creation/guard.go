package creation

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// conflictLifetime outlasts the interval between two refused dials.
const conflictLifetime = 3 * time.Second

var (
	// ErrMismatch refuses a peer of another creation.
	ErrMismatch = errors.New("the cluster was created more than once with these credentials")
	// ErrNoCluster refuses a connection while a node is empty, and its peer cannot lead it to a cluster.
	ErrNoCluster = errors.New("one of the two nodes is empty, and the other knows no running coordinator")
)

// Claim is what a node says of its creation in a handshake. That of an earlier release is the zero value.
type Claim struct {
	ID        ID   `json:"creation,omitempty"`
	HasLeader bool `json:"has_leader,omitempty"`
	// RefusesEmpty says that an empty node must not adopt ID.
	RefusesEmpty bool `json:"refuses_empty,omitempty"`
}

// Contact is what a node knows of its cluster's coordinators.
type Contact struct{ HasLeader, IsCoordinator, HasHeardCoordinator bool }

// Host connects a Guard to its node.
type Host struct {
	// Seeds are the addresses of the node's join list.
	Seeds []string
	// StoreID makes id durable in the data directory.
	StoreID func(id ID) error
	// GetContact must not block.
	GetContact func() Contact
}

// Guard decides with which peers a node may exchange frames. It is safe for concurrent use.
type Guard struct {
	host Host
	// mutex serializes the changes of id.
	mutex sync.Mutex
	id    atomic.Pointer[ID]
	// conflict is the latest refusal of another creation, and servingConflict that of one with a leader.
	conflict, servingConflict atomic.Pointer[conflict]
}

type conflict struct {
	err    error
	isSeed bool
	seenAt time.Time
}

func (c *conflict) isRecent() bool { return c != nil && time.Since(c.seenAt) < conflictLifetime }

// NewGuard returns the guard of a node whose data directory has id.
func NewGuard(id ID, host Host) *Guard {
	guard := &Guard{host: host}
	guard.id.Store(&id)
	return guard
}

// GetClaim returns the node's part of a handshake.
//
// What remains of a deleted cluster dials the addresses of its successor's empty nodes.
// So only a coordinator recruits by dialling, and nobody whose place another cluster has taken.
func (g *Guard) GetClaim(isDialing bool) Claim {
	contact := g.host.GetContact()
	recruits := contact.IsCoordinator || !isDialing && contact.HasHeardCoordinator
	isSuperseded := !contact.HasLeader && g.servingConflict.Load().isRecent()
	return Claim{ID: *g.id.Load(), HasLeader: contact.HasLeader, RefusesEmpty: !recruits || isSuperseded}
}

// AdmitPeer returns nil if the node at address may exchange frames with this one. An empty node first stores the peer's ID.
func (g *Guard) AdmitPeer(address string, peer Claim, isDialing bool) error {
	if *g.id.Load() == None && peer.ID != None && !peer.RefusesEmpty {
		if err := g.replaceID(None, peer.ID); err != nil {
			return err
		}
	}
	own := g.GetClaim(isDialing)
	switch {
	case own.ID == None, peer.ID == None && (own.RefusesEmpty || isDialing): // An acceptor adopts before it replies.
		return ErrNoCluster
	case peer.ID == None, own.ID.isCompatible(peer.ID):
		return nil
	}
	err := fmt.Errorf("%w: this node belongs to %s, and the node at %s to %s", ErrMismatch, own.ID.describe(), address, peer.ID.describe())
	latest := &conflict{err: err, isSeed: slices.Contains(g.host.Seeds, address), seenAt: time.Now()}
	g.conflict.Store(latest)
	if previous := g.servingConflict.Load(); peer.HasLeader && (latest.isSeed || !previous.isRecent() || !previous.isSeed) {
		g.servingConflict.Store(latest)
	}
	return err
}

// RecordMembership gives a directory of an earlier release the ID of the cluster that has admitted its node.
func (g *Guard) RecordMembership(creationID uint64) error {
	return g.replaceID(Unrecorded, newUpgradedID(creationID))
}

func (g *Guard) replaceID(expected, next ID) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if *g.id.Load() != expected {
		return nil
	}
	if err := g.host.StoreID(next); err != nil {
		return fmt.Errorf("store the cluster's creation in the data directory: %w", err)
	}
	g.id.Store(&next)
	return nil
}

// GetConflict returns an error that wraps ErrMismatch while the node has no leader, and meets nodes of another creation.
func (g *Guard) GetConflict() error {
	switch serving, latest := g.servingConflict.Load(), g.conflict.Load(); {
	case g.host.GetContact().HasLeader:
	case serving.isRecent():
		return fmt.Errorf("%w, which is serving; to join that cluster, start this node with an empty data directory", serving.err)
	case latest.isRecent():
		return fmt.Errorf("%w; stop the nodes of the creation that is not needed, and empty their data directories", latest.err)
	}
	return nil
}

// CheckSeeds is GetConflict, but only for a creation that has a leader at an address of the join list.
func (g *Guard) CheckSeeds() error {
	if serving := g.servingConflict.Load(); serving.isRecent() && serving.isSeed {
		return g.GetConflict()
	}
	return nil
}
