package simulator

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/ownership"
)

// reportRules checks how a holder learns of a takeover (H19, H20).
type reportRules struct {
	*process
	// heldSequences has the last sequence under which each handle was current.
	heldSequences map[keyToken]uint64
	// unreported has, for each record that was handed over, the other member whose token it had.
	unreported map[keySequence]clustermap.Incarnation
}

func newReportRules(p *process) *reportRules {
	return &reportRules{p, map[keyToken]uint64{}, map[keySequence]clustermap.Incarnation{}}
}

func (r *reportRules) checkStep(s *step) {
	for _, owned := range s.before.owned {
		if released := r.cluster.invariants.releasedSequences; !owned.IsIdle && !s.after.hasSequence(owned.Key, owned.Sequence) {
			released[owned.Key] = max(released[owned.Key], owned.Sequence)
		}
	}
	if handover, isHandover := s.getHandled().(*ownership.Handover); isHandover && !s.before.hasSequence(handover.Key, handover.Sequence) {
		holder := (&recordVersion{Copy: handover.Copy}).getHolder()
		if member := s.after.installed.FindMemberByProcess(holder); member != nil && member.Incarnation != s.after.self {
			r.unreported[keySequence{handover.Key, handover.Sequence}] = member.Incarnation
		}
	}
	for _, report := range listSent[*ownership.TokenReport](s) {
		delete(r.unreported, keySequence{report.Key, report.Sequence})
		if report.Token > r.getCommittedSequence(report.Key) {
			r.failRule("H19", "reported the token %#x of %q before its commit", report.Token, report.Key)
		}
	}
	for _, owned := range s.after.owned {
		r.heldSequences[keyToken{owned.Key, owned.Token}] = owned.Sequence
		if holder := r.unreported[keySequence{owned.Key, owned.Sequence}]; owned.IsIdle && s.after.installed.IsMember(holder) {
			r.failRule("H19", "has not reported the token of %q to incarnation %d", owned.Key, holder)
		}
	}
	for _, handle := range r.handles {
		held := keyToken{handle.Key(), handle.Token()}
		if handle.LossReason() == clientapi.TakenOver && r.getCommittedSequence(held.key) <= r.heldSequences[held] {
			r.failRule("H20", "ended %+v by a takeover that has not committed", held)
		}
	}
}

// getCommittedSequence returns the highest sequence under which key may have committed.
// A commit is invisible if its record leaves in the same step.
func (r *reportRules) getCommittedSequence(key string) uint64 {
	v := r.cluster.invariants
	return max(v.commits[key].Version.Sequence, v.releasedSequences[key])
}
