package simulator

import (
	"maps"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// slewRules finds the lead over exact wall clocks that a leader's slew explains (T1). The
// leader measures wall clocks against the members' estimates, so it slews forward while
// those lag, even if its own time does not. checkTime rejects any other lead.
type slewRules struct {
	*process
	// laggingRenewals has the send time of each member's renewal with a lagging estimate,
	// until the process grants a later one.
	laggingRenewals map[clustermap.Incarnation]time.Duration
	// slewStartedAt is the earliest start of a slew that no grant has shown yet.
	slewStartedAt time.Duration
}

func newSlewRules(p *process) *slewRules {
	return &slewRules{process: p, laggingRenewals: map[clustermap.Incarnation]time.Duration{}}
}

func (r *slewRules) checkStep(s *step) {
	switch message := s.getReceived().(type) {
	case *membership.LeaseReply:
		return // The process only relays it.
	case *membership.LeaseRequest:
		if message.Time.IsSynchronized && message.Time.Estimate < message.SentAt.Wall {
			r.laggingRenewals[message.Incarnation] = max(r.laggingRenewals[message.Incarnation], message.SentAt.Monotonic)
		}
	}
	for _, reply := range listSent[*membership.LeaseReply](s) {
		if reply.Duration != 0 {
			r.recordGrant(s, reply)
		}
	}
}

func (r *slewRules) recordGrant(s *step, reply *membership.LeaseReply) {
	t, maxSlew := &r.cluster.invariants.time, (s.now.Monotonic-r.slewStartedAt)/maxSlewDivisor
	// After a grant without a time, the leader sets the time (T4, T8), and its slew begins anew.
	r.slewStartedAt = s.now.Monotonic
	if reply.Time.Time == 0 {
		return
	}
	r.slewStartedAt -= reply.Duration
	if len(r.laggingRenewals) > 0 {
		t.slewLead = max(t.slewLead, min(reply.Time.Time-s.now.Wall, t.slewLead+maxSlew))
	}
	maps.DeleteFunc(r.laggingRenewals, func(member clustermap.Incarnation, sentAt time.Duration) bool {
		return member == reply.Incarnation && sentAt < reply.SentAt.Monotonic || !r.core.Map().IsMember(member)
	})
}
