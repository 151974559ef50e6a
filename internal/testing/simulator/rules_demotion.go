package simulator

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file checks that requests avoid demoted members (D1, B10).

// checkDemotedVoters asserts that a load asks no demoted voter while another node is a prompt one (B10),
// unless a closed set needs it, and that it asks only one source for the value (R22).
func (r *flowRules) checkDemotedVoters(s *step) {
	isDemoted := func(voter clustermap.Replica) bool {
		member := s.after.installed.FindMember(voter.Incarnation)
		return member == nil || member.Demotion.Has(logExclusionReasons|clustermap.Flapping)
	}
	isPrompt := func(voter clustermap.Replica) bool {
		state := r.getLink(voter.Incarnation)
		return voter.Incarnation != s.after.self && !isDemoted(voter) && state.lastAnsweredPingAt == state.lastPingAt
	}
	getVoter := func(sent *packet) clustermap.Replica { return clustermap.Replica{Incarnation: sent.getRecipient()} }
	// In any other step, a load may be a retransmission to one voter.
	grant, isAnswer := s.getHandled().(*lookup.Answer)
	if !isAnswer {
		return
	}
	var sources []clustermap.Replica
	for sent, load := range listSent[*replication.LoadRequest](s) {
		if load.Key == grant.Key && !load.OmitsValue {
			sources = append(sources, getVoter(sent))
		}
	}
	if len(sources) > 1 && s.after.getPartition(grant.Key).HasSets {
		r.failRule("R22", "asks %d sources for the value of %q", len(sources), grant.Key)
	}
	if len(sources) == 1 && len(s.after.getPartition(grant.Key).ClosedSets) == 0 && isDemoted(sources[0]) && slices.ContainsFunc(s.after.getPartition(grant.Key).Voters, isPrompt) {
		r.failRule("B10", "loads the value of %q from the demoted incarnation %d", grant.Key, sources[0].Incarnation)
	}
}

// slowMemberRules asserts that a slow member keeps its reports to new homes small (D1).
type slowMemberRules struct{ *process }

func (r slowMemberRules) checkStep(s *step) {
	for sent, report := range listSent[*lookup.Report](s) {
		member := s.after.installed.FindMember(sent.getSender())
		if !s.installsMap() && member.Demotion.Has(clustermap.Slow|clustermap.Saturated) && !report.IsCompressed {
			r.failRule("D1", "is demoted as %v, but sent an uncompressed report", member.Demotion)
		}
	}
}
