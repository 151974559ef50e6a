package coordinator

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// Coordinators that recover from too few logs could revert the map, and the true
// logs would then conflict with theirs for ever. So only an operator can accept that.
// As there is no leader yet, the operator's declaration goes to the node
// that runs on the empty disk, which repeats it to the others and later to the leader.

// logCounts classifies the Raft voters of one configuration for a recovery, this coordinator included.
type logCounts struct {
	// logCount have a log, of which one may be old. runningCount have reported while they ran Raft, so theirs are not.
	logCount, runningCount int
	// otherReportCount omits this coordinator. absentCount have not reported.
	otherReportCount, absentCount int
	// undeclared run on empty disks that no operator has declared lost.
	undeclared messages.CoordinatorList
}

func (c *Coordinator) countLogs(raftVoters messages.CoordinatorList) (counts logCounts) {
	for _, raftVoter := range raftVoters {
		log, isDiskLost := c.recovery.reports[raftVoter.ID], c.peers[raftVoter.ID].isDiskLost
		if raftVoter.ID == c.Identity.ID {
			log, isDiskLost = &c.Log, c.member.IsDiskLost()
		} else if log != nil {
			counts.otherReportCount++
		}
		if c.recovery.isFromRunning[raftVoter.ID] {
			counts.runningCount++
		}
		switch {
		case log == nil:
			counts.absentCount++
		// A first coordinator has no zone until it has stored the log (M7).
		case log.GetLastIndex() > 0 || raftVoter.Zone == "":
			counts.logCount++
		case !isDiskLost:
			counts.undeclared = append(counts.undeclared, raftVoter)
		}
	}
	return counts
}

// hasRunningQuorum reports whether the Raft voters that reported while they ran Raft intersect every majority.
func (c *Coordinator) hasRunningQuorum(raftVoters messages.CoordinatorList) bool {
	return c.countLogs(raftVoters).runningCount >= clustermap.ReadQuorumSize(len(raftVoters))
}

// hasEnoughLogs reports whether the logs intersect every majority of raftVoters even if one is old,
// or else no further log can appear (M6, step 6). An empty disk counts as absent. If the logs
// intersect no majority, it notes the Raft voters whose empty disks await a declaration.
func (c *Coordinator) hasEnoughLogs(raftVoters messages.CoordinatorList) bool {
	counts, quorumSize := c.countLogs(raftVoters), clustermap.ReadQuorumSize(len(raftVoters))
	switch {
	case counts.logCount > quorumSize || c.hasRunningQuorum(raftVoters):
		return true
	case counts.logCount == quorumSize || len(counts.undeclared) == 0:
		return counts.absentCount == 0
	case counts.otherReportCount >= quorumSize:
		for _, raftVoter := range counts.undeclared {
			if c.recovery.emptyRaftVoters.FindByID(raftVoter.ID) == nil {
				c.recovery.emptyRaftVoters = append(c.recovery.emptyRaftVoters, raftVoter)
			}
		}
	}
	return false
}

// AwaitsDeclaration reports whether this coordinator's own empty disk blocks its recovery.
func (c *Coordinator) AwaitsDeclaration() bool {
	return c.recovery != nil && c.recovery.emptyRaftVoters.FindByID(c.Identity.ID) != nil
}

// HasDeclaredVoter reports whether HasUnrecordedDeclaration is true of a running coordinator. Every
// majority after such a recovery includes one, so its first leader hears of it.
func (c *Coordinator) HasDeclaredVoter() bool {
	return c.member.HasUnrecordedDeclaration() || slices.ContainsFunc(c.State.Coordinators.Current, func(entry clustermap.Coordinator) bool {
		known := c.peers[entry.ID]
		return known.isDiskLost && known.wasHeardWithin(c.member.Now.Monotonic, c.member.Config.ElectionTimeout)
	})
}
