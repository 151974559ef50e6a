package clustertime

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	// commitInterval is how far cluster time advances between two commits (T6).
	commitInterval = time.Second
	// maxUncommittedTime is how far cluster time passes the committed time while the coordinators can commit.
	maxUncommittedTime = commitInterval + commitInterval/4
)

// Commit is what the coordinators store for a full restart (T6).
type Commit struct {
	// Time is a recent cluster time, or 0 before the first start.
	Time time.Duration
	// Clocks describes the Raft voters' wall clocks at Time.
	Clocks []ClockState
}

// ClockState describes the wall clock of the named coordinator.
type ClockState struct {
	Name string
	// Offset is the wall clock minus cluster time.
	Offset         time.Duration
	IsSynchronized bool
	Boot           Boot
}

// Boot relates a wall clock to its host's boot clock, which nobody can step. It is zero if the host has none.
type Boot struct {
	ID uint64
	// WallTime is the wall clock minus the boot clock. Only a step changes it, not a slew or a suspend.
	WallTime time.Duration
}

// Code implements wire.Codable.
func (b *Boot) Code(c *wire.Codec) {
	wire.Uint(c, &b.ID)
	wire.Int(c, &b.WallTime)
}

// Code implements wire.Codable.
func (s *ClockState) Code(c *wire.Codec) {
	wire.String(c, &s.Name)
	wire.Int(c, &s.Offset)
	wire.Bool(c, &s.IsSynchronized)
	s.Boot.Code(c)
}

// CodeClocks codes Clocks, which a snapshot stores apart from Time.
func (m *Commit) CodeClocks(c *wire.Codec) {
	switch {
	case c.Version() >= ClockStateFormatVersion:
		wire.Slice(c, &m.Clocks, wire.Struct)
	case c.Version() == 5:
		m.codeFormat5Lead(c)
	}
}

// findClock returns the state of the named clock, or that of the majority if it has none.
func (m *Commit) findClock(name string) ClockState {
	if index := slices.IndexFunc(m.Clocks, func(state ClockState) bool { return state.Name == name }); index >= 0 {
		return m.Clocks[index]
	}
	return ClockState{Name: name, Offset: m.findMedianOffset(), IsSynchronized: m.hasTimeDaemons()}
}

func (m *Commit) findMedianOffset() time.Duration {
	if len(m.Clocks) == 0 {
		return 0
	}
	offsets := make([]time.Duration, len(m.Clocks))
	for index, state := range m.Clocks {
		offsets[index] = state.Offset
	}
	return findLowerMedian(offsets)
}

// hasTimeDaemons reports whether most clocks were synchronized.
func (m *Commit) hasTimeDaemons() bool {
	count := 0
	for _, state := range m.Clocks {
		if state.IsSynchronized {
			count++
		}
	}
	return 2*count > len(m.Clocks)
}

// PlanCommit returns the commit that keeps the committed time shortly behind cluster time, or nil if none is due.
func (s *Source) PlanCommit() *Commit {
	committed := s.leader.GetCommit()
	if !s.current.IsSynchronized() || s.current.Cluster-committed.Time < commitInterval && s.isStepCommitted() {
		return nil
	}
	next := &Commit{Time: s.current.Cluster}
	for _, voter := range s.listRaftVoters() {
		state := committed.findClock(voter.Name)
		if voter.Name == s.config.Name {
			now := s.leader.GetNow() // The wall clock may have jumped since s.current.
			offset := now.Wall - s.current.Cluster - now.GetElapsedSince(s.current)
			state = ClockState{voter.Name, offset, s.leader.IsWallClockSynchronized(), s.leader.ReadBoot()}
		} else if sample := s.findSample(voter.Name); sample.exists() {
			state = ClockState{voter.Name, s.measureOffset(sample), sample.IsWallClockSynchronized, sample.Boot}
		}
		next.Clocks = append(next.Clocks, state)
	}
	return next
}

// isStepCommitted reports whether a full restart would keep the latest step, in either direction.
func (s *Source) isStepCommitted() bool {
	committed := s.leader.GetCommit().Time
	return committed >= s.requiredCommit && committed <= s.current.Cluster
}
