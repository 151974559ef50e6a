package membership

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/wire"
)

// commandKind is the first byte of a normal Raft entry.
type commandKind byte

const (
	noCommand     commandKind = iota
	markerCommand             // no body (M6, step 8)
	mapCommand                // followed by a mapChange
)

func getCommandKind(entry *raftpb.Entry) commandKind {
	if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) == 0 {
		return noCommand
	}
	return commandKind(entry.GetData()[0])
}

// mapChange is one epoch's change of the map.
type mapChange struct {
	Delta clustermap.Delta
	// Reasons has one element for each of Delta.Removed.
	Reasons []Reason
	// Tokens has one element for each of Delta.Members: the join token of a new
	// member, or 0.
	Tokens []uint64
}

func (m *mapChange) Code(c *wire.Codec) {
	m.Delta.Code(c)
	wire.Slice(c, &m.Reasons, wire.Uint)
	wire.Slice(c, &m.Tokens, wire.Uint)
	wire.TrailingBool(c, &m.Delta.EndsRestore)
	if len(m.Reasons) != len(m.Delta.Removed) || len(m.Tokens) != len(m.Delta.Members) {
		c.Fail("map change has %d reasons for %d removals and %d tokens for %d members",
			len(m.Reasons), len(m.Delta.Removed), len(m.Tokens), len(m.Delta.Members))
	}
}

// maxLeaseScale limits the growth of leases with the cluster's size.
const maxLeaseScale = 2

// replicatedState is the state machine that the coordinators replicate.
type replicatedState struct {
	Map *clustermap.Map
	// Tokens holds the join token of each member, so that any leader recognizes
	// a retransmitted join.
	Tokens       map[clustermap.Incarnation]uint64
	Coordinators coordinatorSet

	// The lease duration is replicated and never falls, so that a new leader
	// knows the longest lease that any predecessor can have granted (M3).
	BaseLeaseDuration time.Duration
	LeaseScalingSize  int
	PeakMemberCount   int
}

func decodeState(snapshot []byte) (*replicatedState, error) {
	state := &replicatedState{Map: new(clustermap.Map), Tokens: map[clustermap.Incarnation]uint64{}}
	return state, wire.Decode(snapshot, state)
}

func (s *replicatedState) Code(c *wire.Codec) {
	s.Map.Code(c)
	for _, member := range s.Map.Members {
		token := s.Tokens[member.Incarnation]
		wire.Uint(c, &token)
		if c.Decoding() {
			s.Tokens[member.Incarnation] = token
		}
	}
	s.Coordinators.Code(c)
	wire.Int(c, &s.BaseLeaseDuration)
	wire.Int(c, &s.LeaseScalingSize)
	wire.Int(c, &s.PeakMemberCount)
	if s.BaseLeaseDuration <= 0 || s.LeaseScalingSize <= 0 {
		c.Fail("state has BaseLeaseDuration %v and LeaseScalingSize %d, expected positive values", s.BaseLeaseDuration, s.LeaseScalingSize)
	}
}

func (s *replicatedState) getLeaseDuration() time.Duration {
	size := min(max(s.PeakMemberCount, s.LeaseScalingSize), maxLeaseScale*s.LeaseScalingSize)
	return s.BaseLeaseDuration * time.Duration(size) / time.Duration(s.LeaseScalingSize)
}

// applyMapCommand applies entry if it changes the map, and returns that change.
// A change that was decided on another epoch does nothing (M1).
func (s *replicatedState) applyMapCommand(entry *raftpb.Entry) *mapChange {
	if getCommandKind(entry) != mapCommand {
		return nil
	}
	change := new(mapChange)
	if wire.Decode(entry.GetData()[1:], change) != nil {
		return nil
	}
	next, err := s.Map.Apply(&change.Delta)
	if err != nil {
		return nil
	}
	for _, incarnation := range change.Delta.Removed {
		delete(s.Tokens, incarnation)
	}
	for index, member := range change.Delta.Members {
		if member.Incarnation > s.Map.LastIncarnation {
			s.Tokens[member.Incarnation] = change.Tokens[index]
		}
	}
	s.Map = next
	s.PeakMemberCount = max(s.PeakMemberCount, len(next.Members))
	return change
}
