package coordinator

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// State is the state machine that the coordinators replicate.
type State struct {
	Map *clustermap.Map
	// Tokens holds the join token of each member, so that any leader recognizes
	// a retransmitted join.
	Tokens       map[clustermap.Incarnation]uint64
	Coordinators coordinatorSet

	// These scale the lease. The scale never falls, so that a new leader knows the
	// longest lease that any predecessor can have granted (M3).
	LeaseScalingSize int
	PeakMemberCount  int

	// Committed has a recent cluster time (T6).
	Committed clustertime.Commit
	// FormerAddresses is oldest first. It decides nothing, so it may differ between
	// coordinators before the format that stores it.
	FormerAddresses []formerAddress
}

func decodeState(snapshot []byte, maxVersion uint32) (*State, error) {
	state := &State{Map: new(clustermap.Map), Tokens: map[clustermap.Incarnation]uint64{}}
	return state, wire.DecodeVersioned(snapshot, maxVersion, state)
}

// EncodeSnapshot encodes the state in the cluster's format.
func (s *State) EncodeSnapshot() []byte {
	return wire.EncodeVersioned(s.Map.GetFormatVersion(), s)
}

// Code implements wire.Codable.
func (s *State) Code(c *wire.Codec) {
	s.Map.Code(c)
	for _, member := range s.Map.Members {
		token := s.Tokens[member.Incarnation]
		wire.Uint(c, &token)
		if c.Decoding() {
			s.Tokens[member.Incarnation] = token
		}
	}
	s.Coordinators.Code(c)
	if c.Version() < 3 {
		wire.Int(c, &s.Map.Settings.Inherited.LeaseDuration)
	}
	wire.Int(c, &s.LeaseScalingSize)
	wire.Int(c, &s.PeakMemberCount)
	if c.Version() >= 3 {
		wire.Int(c, &s.Committed.Time)
	}
	if c.Version() >= 5 {
		wire.Slice(c, &s.FormerAddresses, wire.Struct)
		s.Committed.CodeClocks(c)
		messages.SkipExits(c)
	}
	if s.LeaseScalingSize <= 0 {
		c.Fail("state has LeaseScalingSize %d, expected a positive value", s.LeaseScalingSize)
	}
}

// GetGrantDuration returns the duration of a new lease.
func (s *State) GetGrantDuration() time.Duration {
	return s.scaleLease(s.Map.Settings.GetParameters().LeaseDuration)
}

// GetMaxLeaseDuration also covers leases from before the duration was lowered (M11).
func (s *State) GetMaxLeaseDuration() time.Duration {
	return max(s.GetGrantDuration(), s.scaleLease(s.Map.Settings.FormerLeaseDuration))
}

func (s *State) scaleLease(duration time.Duration) time.Duration {
	size := min(max(s.PeakMemberCount, s.LeaseScalingSize), member.MaxLeaseScale*s.LeaseScalingSize)
	return duration * time.Duration(size) / time.Duration(s.LeaseScalingSize)
}

// EntryEffects is what applying an entry has changed.
type EntryEffects struct {
	hasChangedCoordinators, hasChangedMap bool
}

// ApplyEntry applies a committed entry. After an error, the coordinator must stop:
// without the entry, its state would differ from the others'.
func (s *State) ApplyEntry(entry *DecodedEntry) (effects EntryEffects, err error) {
	effects.hasChangedCoordinators = s.Coordinators.applyEntry(entry)
	if entry.Kind == messages.TimeCommand {
		s.Committed = entry.Commit
		s.expireFormerAddresses()
	}
	// A change that was decided on another epoch does nothing (M1).
	if entry.Kind == messages.MapCommand && entry.MapChange.Delta.BaseEpoch == s.Map.Epoch {
		effects.hasChangedMap, err = true, s.applyMapChange(&entry.MapChange)
	}
	if err != nil {
		return effects, fmt.Errorf("apply Raft entry %d: %w", entry.index, err)
	}
	return effects, nil
}

func (s *State) applyMapChange(change *messages.MapChange) error {
	next, err := s.Map.Apply(&change.Delta)
	if err != nil {
		return err
	}
	for _, incarnation := range change.Delta.Removed {
		delete(s.Tokens, incarnation)
	}
	for index, member := range change.Delta.Members {
		if member.Incarnation > s.Map.LastIncarnation {
			s.Tokens[member.Incarnation] = change.Tokens[index]
		}
	}
	s.updateFormerAddresses(change)
	s.Map = next
	s.PeakMemberCount = max(s.PeakMemberCount, len(next.Members))
	return nil
}
