package health

import (
	"cmp"
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// directory is the installed map with the Peer of each address. It is immutable.
type directory struct {
	// clusterMap is nil before the first map.
	clusterMap *clustermap.Map
	// self is 0 while the node is not a member.
	self clustermap.Incarnation
	// members is in the order of the map, and includes the node itself.
	members []*Peer
	// byAddress also has the nodes outside the map whose control paths are in use.
	byAddress map[string]*Peer
	// observed are the peers whose round trips the node measures (D2).
	observed      []*Peer
	hasSlowMember bool

	sizeFactor    int32
	markerSpacing int
}

func (d *directory) newHeader() wire.Header {
	header := wire.Header{Version: d.clusterMap.GetFormatVersion(), From: uint64(d.self)}
	if d.clusterMap != nil {
		header.Epoch = d.clusterMap.Epoch
	}
	return header
}

// isSelfSlow reports whether the node is demoted as slow.
func (d *directory) isSelfSlow() bool {
	member := d.clusterMap.FindMember(d.self)
	return member != nil && member.Demotion.Has(clustermap.Slow)
}

// InstallMap makes FindPeer return a Peer for each member. self is 0 while the node is none.
func (m *Monitor) InstallMap(clusterMap *clustermap.Map, self clustermap.Incarnation) {
	m.directoryMutex.Lock()
	defer m.directoryMutex.Unlock()
	previous := m.directory.Load()
	next := *previous
	next.clusterMap, next.self = clusterMap, self
	if previous.clusterMap == nil || previous.self != self || !slices.Equal(previous.clusterMap.Members, clusterMap.Members) {
		m.indexMembers(&next, previous)
	}
	m.directory.Store(&next)
}

func (m *Monitor) indexMembers(next, previous *directory) {
	members := next.clusterMap.Members
	next.sizeFactor, next.markerSpacing = int32(next.clusterMap.GetSizeFactor()), max(markerSpacing/max(len(members), 1), minMarkerSpacing)
	next.members, next.byAddress, next.observed = make([]*Peer, len(members)), make(map[string]*Peer, len(members)), nil
	for index := range members {
		member := &members[index]
		peer := previous.byAddress[member.Address]
		if peer == nil {
			peer = &Peer{monitor: m, address: member.Address}
		}
		former := peer.member.Swap(member)
		isNew := former == nil || former.Incarnation != member.Incarnation
		if isNew {
			peer.hasDirectLinkWorked.Store(false)
		}
		if isNew || previous.self != next.self {
			peer.forgetPings()
		}
		next.members[index], next.byAddress[member.Address] = peer, peer
	}
	for address, peer := range previous.byAddress {
		if next.byAddress[address] != nil {
			continue
		}
		if peer.member.Store(nil); peer == m.self || peer.controlPath.isActive.Load() {
			next.byAddress[address] = peer
		}
	}
	next.hasSlowMember = slices.ContainsFunc(next.members, (*Peer).isDemotedAsSlow)
	if next.self != 0 {
		next.observed = selectObservedPeers(next.members, m.self)
	}
}

// FindPeer returns nil if address is unknown. It takes no lock.
func (m *Monitor) FindPeer(address string) *Peer { return m.directory.Load().byAddress[address] }

// ensurePeer adds address to the directory if it is unknown.
func (m *Monitor) ensurePeer(address string) *Peer {
	if peer := m.FindPeer(address); peer != nil {
		return peer
	}
	m.directoryMutex.Lock()
	defer m.directoryMutex.Unlock()
	next := *m.directory.Load()
	next.byAddress = maps.Clone(next.byAddress)
	next.byAddress[address] = cmp.Or(next.byAddress[address], &Peer{monitor: m, address: address})
	m.directory.Store(&next)
	return next.byAddress[address]
}
