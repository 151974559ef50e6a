package simulator

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file checks that requests avoid demoted members (D1, B10).

// loadProgress says which requests a load has sent.
type loadProgress struct{ hasAskedForHeader, hasAskedForValue bool }

// checkLoads checks the step in which each load first asks for a value, which need not be that of
// its grant (B18, R22). Any later request may be a hedge or a retransmission.
func (r *flowRules) checkLoads(s *step) {
	grant, _ := s.getHandled().(*lookup.Answer)
	for _, load := range listSent[*replication.LoadRequest](s) {
		id := keySequence{load.Key, load.Sequence}
		progress := r.loads[id]
		if isGranted := grant != nil && grant.Key == load.Key; !load.OmitsValue && !s.installsMap() && (isGranted || !progress.hasAskedForValue) {
			r.checkValueSources(s, load.Key, !isGranted && progress.hasAskedForHeader)
		}
		r.loads[id] = loadProgress{progress.hasAskedForHeader || load.OmitsValue, progress.hasAskedForValue || !load.OmitsValue}
	}
}

// checkValueSources asserts that s asks only one source for the value of key (R22), and no demoted voter while another node
// is a prompt one (B10). A closed set may need that voter, and after a load of headers it may alone have the highest version.
func (r *flowRules) checkValueSources(s *step, key string, followsHeaders bool) {
	isDemoted := func(voter clustermap.Replica) bool {
		member := s.after.installed.FindMember(voter.Incarnation)
		return member == nil || member.Demotion.Has(logExclusionReasons|clustermap.Flapping)
	}
	isPrompt := func(voter clustermap.Replica) bool {
		state := r.getLink(voter.Incarnation)
		return voter.Incarnation != s.after.self && !isDemoted(voter) && state.lastAnsweredPingAt == state.lastPingAt
	}
	var sources []clustermap.Replica
	for sent, load := range listSent[*replication.LoadRequest](s) {
		if load.Key == key && !load.OmitsValue {
			sources = append(sources, clustermap.Replica{Incarnation: sent.getRecipient()})
		}
	}
	partition := s.after.getPartition(key)
	if len(sources) > 1 && partition.HasSets {
		r.failRule("R22", "asks %d sources for the value of %q", len(sources), key)
	}
	if len(sources) == 1 && !followsHeaders && len(partition.ClosedSets) == 0 && isDemoted(sources[0]) && slices.ContainsFunc(partition.Voters, isPrompt) {
		r.failRule("B10", "loads the value of %q from the demoted incarnation %d", key, sources[0].Incarnation)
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
