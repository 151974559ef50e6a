package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// epochPollInterval is how often a survey checks for the newest map that a member has reported.
const epochPollInterval = 10 * time.Millisecond

// memberSurvey is the evidence for a stop or a drain. The map alone lists a frozen member
// until its lease ends, and marks a leaving one only after its drain delay.
type memberSurvey struct {
	// corrected is the map without the members that did not answer or have failed. It marks
	// those that have begun to leave as draining, and the failed disks.
	corrected *clustermap.Map
	reports   map[string]*monitor.Report
	// silentNames and leavingNames explain how corrected differs from a healthy map.
	silentNames, leavingNames []string
}

// surveyMembers asks every stable member, and fails unless this node's map is current. The
// members in subjectNames, which the caller is about to stop, stay as the map has them.
func (s *Server) surveyMembers(subjectNames []string) (memberSurvey, error) {
	errNoLease := errors.New("this node has no lease, so its view of the cluster may be outdated")
	first := s.node.Map()
	if first == nil || !s.node.HasLease() {
		return memberSurvey{}, errNoLease
	}
	survey := memberSurvey{reports: s.collectReports(Status{Nodes: listStableMembers(first)})}
	deadline := time.Now().Add(queryTimeout)
	for _, report := range survey.reports {
		for ; s.node.Map().Epoch < report.Epoch; time.Sleep(epochPollInterval) {
			if time.Now().After(deadline) {
				return memberSurvey{}, errors.New("this node's map is older than that of " + report.Name)
			}
		}
	}
	if !s.hasLeaseAfterRenewal() {
		return memberSurvey{}, errNoLease
	}
	draft := *s.node.Map()
	draft.Members = slices.Clone(draft.Members)
	for index := range draft.Members {
		member := &draft.Members[index]
		switch report := survey.reports[member.Name]; {
		case slices.Contains(subjectNames, member.Name), !member.IsStable():
		case report == nil || report.Incarnation != member.Incarnation || report.HasFailed:
			survey.silentNames = append(survey.silentNames, member.Name)
		case member.Draining || report.MayBeLeaving():
			member.Draining, survey.leavingNames = true, append(survey.leavingNames, member.Name)
		case report.HasFailedDisk:
			member.Demotion |= clustermap.FailedDisk
		}
	}
	survey.corrected = draft.ExcludeMembers(survey.silentNames)
	return survey, nil
}

// surveyDrains is for a node whose map may be outdated. It marks only the other members that
// report a drain, because silence may be this node's fault. corrected is nil if there is no map.
func (s *Server) surveyDrains() (survey memberSurvey) {
	current := s.node.Map()
	if current == nil {
		return survey
	}
	draft := *current
	draft.Members = slices.Clone(draft.Members)
	survey.corrected, survey.reports = &draft, s.collectReports(Status{Nodes: listStableMembers(current)})
	for index := range draft.Members {
		member := &draft.Members[index]
		if report := survey.reports[member.Name]; member.Name != s.node.Name() && report != nil && (report.IsDraining || report.HasDrainRequest) {
			member.Draining, survey.leavingNames = true, append(survey.leavingNames, member.Name)
		}
	}
	return survey
}

func listStableMembers(current *clustermap.Map) []Member {
	return slices.DeleteFunc(listMembers(current, nil), func(member Member) bool { return member.IsEphemeral })
}

func (s *Server) hasLeaseAfterRenewal() bool {
	s.monitor.WaitForLateRenewal(context.Background())
	return s.node.HasLease()
}

// checkRelays returns an error if two members that stay have a broken link, and none of
// the others that stay has a direct link to both. A relay forwards only directly (M15).
// It also returns one if a member that stays would reach too few of the others to remain a member (M8).
func (m memberSurvey) checkRelays(stoppingNames []string) error {
	var remainingNames []string
	isRemaining, isBroken, brokenCounts := map[string]bool{}, map[[2]string]bool{}, map[string]int{}
	for member := range m.corrected.ListStableMembers() {
		if !slices.Contains(stoppingNames, member.Name) && !slices.Contains(m.leavingNames, member.Name) {
			remainingNames, isRemaining[member.Name] = append(remainingNames, member.Name), true
		}
	}
	for _, name := range remainingNames {
		for _, peer := range m.reports[name].BrokenLinks {
			if isRemaining[peer] && !isBroken[[2]string{name, peer}] {
				isBroken[[2]string{name, peer}], isBroken[[2]string{peer, name}] = true, true
				brokenCounts[name]++
				brokenCounts[peer]++
			}
		}
	}
	for _, name := range remainingNames {
		for _, peer := range m.reports[name].BrokenLinks {
			canRelay := func(relay string) bool {
				return relay != name && relay != peer && !isBroken[[2]string{name, relay}] && !isBroken[[2]string{relay, peer}]
			}
			if isRemaining[peer] && !slices.ContainsFunc(remainingNames, canRelay) {
				return fmt.Errorf("the link between %q and %q is broken, and without %q no node could relay between them; repair the network first", name, peer, stoppingNames)
			}
		}
	}
	for _, name := range remainingNames {
		// Each broken link has a relay, so no peer is unreachable.
		if clustermap.RequiresResignation(brokenCounts[name], len(remainingNames), false) {
			return fmt.Errorf("without %q, %q would resign, because its links to %d of the %d other members are broken; repair the network first",
				stoppingNames, name, brokenCounts[name], len(remainingNames)-1)
		}
	}
	return nil
}

// explainRefusal names the members that the check behind err did not count on. err may be nil.
func (m memberSurvey) explainRefusal(err error) error {
	if err != nil && len(m.silentNames) > 0 {
		err = fmt.Errorf("%w; not answering: %s", err, monitor.FormatNames(m.silentNames))
	}
	if err != nil && len(m.leavingNames) > 0 {
		err = fmt.Errorf("%w; already leaving: %s", err, monitor.FormatNames(m.leavingNames))
	}
	return err
}
