package simulator

import (
	"cmp"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// coordinatorRules checks the start vector and the recovery of a coordinator (M6).
type coordinatorRules struct {
	*process
	// lastSent is the last message to a coordinator, or nil.
	lastSent *membership.CoordinatorMessage
	// leaderStarts is the vector under which the process won leaderTerm.
	leaderTerm   uint64
	leaderStarts *membership.StartVector
	reports      []*membership.CoordinatorMessage
	// declaredNames has the coordinators whose disks an operator has declared lost during the
	// recovery under the present start number (M19).
	declaredNames []string
}

func (r *coordinatorRules) checkStep(s *step) {
	received, isFromCoordinator := s.getReceived().(*membership.CoordinatorMessage)
	if isFromCoordinator && received.GetDeclaredName() != "" {
		isFromCoordinator = false
		// A query has no recipient ID, and only its echo confirms a declaration.
		if received.To != 0 {
			r.declaredNames = append(r.declaredNames, received.GetDeclaredName())
		}
	}
	for _, message := range listSent[*membership.CoordinatorMessage](s) {
		if message.GetDeclaredName() != "" {
			continue
		}
		if message.IsLogReport() {
			if report := r.requireSummary(membership.SummarizeReport(message)); report.Commit > report.SnapshotIndex {
				r.failRule("M6", "reports the committed entries of %+v", report)
			}
		}
		if isFromCoordinator && len(message.Payload) > 0 && !message.HasStarts(&received.Starts) {
			r.failRule("M6", "acted on the start vector %+v under %+v", received.Starts, message.Starts)
		}
		if r.lastSent == nil || message.GetSenderStart() != r.lastSent.GetSenderStart() {
			r.checkStart(message.GetSenderStart())
			r.declaredNames = nil
		}
		r.lastSent = message
	}
	if isFromCoordinator && received.IsLogReport() {
		r.reports = append(r.reports, received)
		r.checkRecovery(s, received)
	}
	if term := r.getLeaderTerm(s.tickStatus); term != 0 && r.lastSent != nil {
		if term != r.leaderTerm {
			r.leaderTerm, r.leaderStarts = term, &r.lastSent.Starts
		} else if !r.lastSent.HasStarts(r.leaderStarts) {
			r.failRule("M6", "leads term %d under two start vectors", term)
		}
	}
}

// getLeaderTerm returns the term that p leads according to status, which may be nil, or else 0.
// A deposed leader may know of a later one, which can be a replacement with its name.
func (p *process) getLeaderTerm(status *membership.Status) uint64 {
	if status == nil || !status.IsLeader || status.Leader != p.node.name || status.LeaderAddress != p.address {
		return 0
	}
	return status.Term
}

// checkStart asserts that a start number is durable, and belongs to one process.
func (r *coordinatorRules) checkStart(start membership.Start) {
	if stored := r.requireSummary(membership.SummarizeLog(r.disk.controlLog)); stored.Start != start {
		r.failRule("M6", "uses the start number %+v, but has stored %+v", start, stored.Start)
	}
	// The counter is 0 for a new coordinator, and for one whose ID a vector has pruned.
	if start.Counter > 0 && storeIfAbsent(r.cluster.invariants.starts, start, r.process) != r.process {
		r.failRule("M6", "uses the start number %+v of an earlier process", start)
	}
}

// checkRecovery checks the log that the process begins to store, if last has completed its reports.
func (r *coordinatorRules) checkRecovery(s *step, last *membership.CoordinatorMessage) {
	// A report under another vector causes a write too, of that vector.
	if s.logWrite == nil || r.lastSent == nil || !last.HasStarts(&r.lastSent.Starts) {
		return
	}
	written := disk{controlLog: slices.Clone(r.disk.controlLog)}
	_ = s.logWrite.Run(&written) // A disk in memory does not fail.
	recovered := r.requireSummary(membership.SummarizeLog(written.controlLog))
	for _, known := range []membership.LogSummary{r.requireSummary(membership.SummarizeReport(last)), r.requireSummary(membership.SummarizeLog(r.disk.controlLog))} {
		isLower := cmp.Or(cmp.Compare(recovered.LastTerm, known.LastTerm), cmp.Compare(recovered.LastIndex, known.LastIndex)) < 0
		if isLower || recovered.Term < known.Term || recovered.Commit < known.Commit || recovered.Vote != last.To {
			r.failRule("M6", "recovered %+v as Raft ID %d, although it knows of %+v", recovered, last.To, known)
		}
	}
	for _, raftVoters := range recovered.RaftVoters {
		r.checkReports(raftVoters, last)
	}
}

// checkReports asserts that every majority of raftVoters has a member whose log the recovery has read,
// even if one restarted disk is old, unless no other log can appear.
func (r *coordinatorRules) checkReports(raftVoters []clustermap.Coordinator, last *membership.CoordinatorMessage) {
	var missing []clustermap.Coordinator
	unreadCount, runningCount, hasAbsentVoter := 0, 0, false
	for _, raftVoter := range raftVoters {
		hasReport := func(matches func(*membership.CoordinatorMessage) bool) bool {
			return slices.ContainsFunc(r.reports, func(report *membership.CoordinatorMessage) bool {
				return report.From == raftVoter.ID && report.HasStarts(&last.Starts) && matches(report)
			})
		}
		switch {
		case raftVoter.ID == last.To:
			missing = append(missing, raftVoter)
			if r.requireSummary(membership.SummarizeLog(r.disk.controlLog)).LastIndex == 0 && raftVoter.Zone != "" {
				unreadCount++
			}
		case hasReport(func(report *membership.CoordinatorMessage) bool { return report.IsRunning }):
			runningCount++
		case hasReport(func(report *membership.CoordinatorMessage) bool {
			return r.requireSummary(membership.SummarizeReport(report)).LastIndex > 0 || raftVoter.Zone == ""
		}):
		case hasReport(func(*membership.CoordinatorMessage) bool { return true }):
			unreadCount++
		case !slices.Contains(r.declaredNames, raftVoter.Name) && !last.Starts.IsSuspended(raftVoter):
			missing, hasAbsentVoter = append(missing, raftVoter), true
			unreadCount++
		}
	}
	if 2*len(missing) > len(raftVoters) {
		r.failRule("M6", "recovered without a current report from the majority %+v", missing)
	}
	// The logs of running voters suffice unless the others can form a majority, which has no suspended voter (M18).
	otherCount := len(raftVoters) - runningCount
	if len(raftVoters) == 3 && slices.ContainsFunc(raftVoters, last.Starts.IsSuspended) {
		otherCount--
	}
	if hasAbsentVoter && 2*(unreadCount+1) > len(raftVoters) && 2*otherCount > len(raftVoters) {
		r.failRule("M6", "recovered although %d of %+v are absent or empty, and only %d run Raft", unreadCount, raftVoters, runningCount)
	}
}

func (r *coordinatorRules) requireSummary(summary membership.LogSummary, err error) membership.LogSummary {
	if err != nil {
		r.failRule("M6", "has an invalid log: %v", err)
	}
	return summary
}
