package simulator

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// leaseRules asserts that a leader grants a request only after a round that began later (M2).
type leaseRules struct {
	*process
	arrivals map[renewalID]renewalArrival
	// sentStep is the last step that sent to a coordinator, and answeredStep the last
	// such step that a message from a coordinator has followed.
	sentStep, answeredStep int
}

type renewalID struct {
	member clustermap.Incarnation
	sentAt time.Duration
}

// renewalArrival is the first arrival of a renewal at a process.
type renewalArrival struct {
	stepIndex      int
	at             time.Duration
	committedEpoch uint64
}

func newLeaseRules(p *process) *leaseRules {
	return &leaseRules{process: p, arrivals: map[renewalID]renewalArrival{}}
}

func (r *leaseRules) checkStep(s *step) {
	c := r.cluster
	switch message := s.getReceived().(type) {
	case *membership.LeaseRequest:
		storeIfAbsent(r.arrivals, renewalID{message.Incarnation, message.SentAt.Monotonic}, renewalArrival{s.index, c.now, c.invariants.newest.Epoch})
	case *membership.CoordinatorMessage:
		r.answeredStep = r.sentStep
	case *membership.LeaseReply:
		return // The process only relays it.
	}
	for _, sent := range s.sent {
		switch message := sent.message.(type) {
		case *membership.CoordinatorMessage:
			r.sentStep = s.index
		case *membership.LeaseReply:
			if message.Duration > 0 {
				r.checkGrant(message)
			}
		}
	}
}

func (r *leaseRules) checkGrant(grant *membership.LeaseReply) {
	c, arrival := r.cluster, r.arrivals[renewalID{grant.Incarnation, grant.SentAt.Monotonic}]
	if r.answeredStep < arrival.stepIndex && c.settings.initialNodeCount > 1 {
		r.failRule("M2", "granted a lease to incarnation %d without a round that followed its request", grant.Incarnation)
	}
	if grant.Epoch < arrival.committedEpoch {
		r.failRule("M2", "granted a lease in epoch %d, although epoch %d preceded its request", grant.Epoch, arrival.committedEpoch)
	}
	// This much true time passes while the fastest clock measures the lease and its margin.
	minWaitTime := time.Duration(float64(grant.Duration)*(1+c.settings.config.Membership.MaxClockDrift)/(1+c.settings.maxDrift)) - time.Microsecond
	if c.settings.hasWrongClocks {
		minWaitTime -= 4 * clock.RawReadInterval // A slew can add this error to two readings.
	}
	c.invariants.protectedUntil[grant.Incarnation] = max(c.invariants.protectedUntil[grant.Incarnation], arrival.at+minWaitTime)
}

// checkExpulsionTimes asserts that the expulsions that p has seen since epoch
// waited for every granted lease (M3, M11).
func (v *invariants) checkExpulsionTimes(p *process, epoch uint64) {
	for _, expulsion := range p.core.ListExpulsions(epoch) {
		hadLease := expulsion.Reason == clustermap.ReasonSilent || expulsion.Reason == clustermap.ReasonUnreachable || expulsion.Reason == clustermap.ReasonSlow
		if earliest := v.protectedUntil[expulsion.Incarnation]; hadLease && v.cluster.now < earliest {
			p.failRule("M3", "expelled %s %v too early", expulsion.Name, earliest-v.cluster.now)
		}
	}
}

// renewalRules asserts that a member without a lease repeats its sync reports only after a reply (R5).
type renewalRules struct {
	*process
	// unanswered is the last renewal with reports, or nil if a reply has followed it.
	unanswered *membership.LeaseRequest
	// leaseEndsAt is monotonic.
	leaseEndsAt time.Duration
}

func (r *renewalRules) checkStep(s *step) {
	if reply, isReply := s.getReceived().(*membership.LeaseReply); isReply && reply.Origin == "" {
		r.unanswered, r.leaseEndsAt = nil, max(r.leaseEndsAt, reply.SentAt.Monotonic+reply.Duration)
	}
	for _, renewal := range listSent[*membership.LeaseRequest](s) {
		if renewal.Origin != "" || len(renewal.Reports) == 0 {
			continue
		}
		if last := r.unanswered; last != nil && last.Incarnation == renewal.Incarnation && renewal.SentAt.Monotonic > max(last.SentAt.Monotonic, r.leaseEndsAt) {
			r.failRule("R5", "repeated %d sync reports without a lease or a reply", len(renewal.Reports))
		}
		r.unanswered = renewal
	}
}
