package membership

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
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
	undeclared coordinatorList
}

func (c *coordinator) countLogs(raftVoters coordinatorList) (counts logCounts) {
	for _, raftVoter := range raftVoters {
		log, isDiskLost := c.recovery.reports[raftVoter.ID], c.peers[raftVoter.ID].isDiskLost
		if raftVoter.ID == c.identity.ID {
			log, isDiskLost = &c.log, c.layer.member.isDiskLost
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
		case log.getLastIndex() > 0 || raftVoter.Zone == "":
			counts.logCount++
		case !isDiskLost:
			counts.undeclared = append(counts.undeclared, raftVoter)
		}
	}
	return counts
}

// hasRunningQuorum reports whether the Raft voters that reported while they ran Raft intersect every majority.
func (c *coordinator) hasRunningQuorum(raftVoters coordinatorList) bool {
	return c.countLogs(raftVoters).runningCount >= clustermap.ReadQuorumSize(len(raftVoters))
}

// hasEnoughLogs reports whether the logs intersect every majority of raftVoters even if one is old,
// or else no further log can appear (M6, step 6). An empty disk counts as absent. If the logs
// intersect no majority, it notes the Raft voters whose empty disks await a declaration.
func (c *coordinator) hasEnoughLogs(raftVoters coordinatorList) bool {
	counts, quorumSize := c.countLogs(raftVoters), clustermap.ReadQuorumSize(len(raftVoters))
	switch {
	case counts.logCount > quorumSize || c.hasRunningQuorum(raftVoters):
		return true
	case counts.logCount == quorumSize || len(counts.undeclared) == 0:
		return counts.absentCount == 0
	case counts.otherReportCount >= quorumSize:
		for _, raftVoter := range counts.undeclared {
			if c.recovery.emptyRaftVoters.findByID(raftVoter.ID) == nil {
				c.recovery.emptyRaftVoters = append(c.recovery.emptyRaftVoters, raftVoter)
			}
		}
	}
	return false
}

// awaitsDeclaration reports whether this node's own empty disk blocks its recovery.
func (l *Layer) awaitsDeclaration() bool {
	c := l.coordinator
	return c != nil && c.recovery != nil && c.recovery.emptyRaftVoters.findByID(c.identity.ID) != nil
}

func (l *Layer) recordEmptyDisk(message *discoveryMessage) {
	if message.AwaitsDeclaration {
		l.discovery.emptyUntil[message.Name] = l.now.Monotonic + l.config.RemovalTimeout
	} else {
		delete(l.discovery.emptyUntil, message.Name)
	}
}

func (l *Layer) listEmptyCoordinators() (names []string) {
	for _, name := range l.discovery.registry.Coordinators.listNames() {
		if until, found := l.discovery.emptyUntil[name]; found && l.now.Monotonic < until || name == l.config.Name && l.awaitsDeclaration() {
			names = append(names, name)
		}
	}
	return names
}

// sendDeclaration passes a declaration about a coordinator to all of them, if there
// is no leader to commit it.
func (l *Layer) sendDeclaration(request *removalRequest) {
	coordinators := l.discovery.registry.Coordinators
	if coordinators.findByName(request.Name) != nil && request.DiskLost && !l.hasLeader() {
		for index := range coordinators {
			l.sendToCoordinator(&coordinators[index], request)
		}
	}
}

// acceptDeclaration reports whether request declares the loss of this node's own
// disk, for which the coordinators wait.
func (l *Layer) acceptDeclaration(fromAddress string, request *removalRequest) bool {
	if !request.DiskLost || request.Name != l.config.Name {
		return false
	}
	if l.awaitsDeclaration() && request.AcceptsDataLoss {
		l.member.isDiskLost = true
	}
	if l.member.isDiskLost && l.member.incarnation == 0 {
		l.host.Send(fromAddress, &removalReply{ID: request.ID})
		return true
	}
	return false
}

// repeatDeclaration passes an accepted declaration to the leader, for as long as
// partitions wait for it (R8).
func (l *Layer) repeatDeclaration() {
	if l.member.isDiskLost && len(l.removals) == 0 && l.maps.current != nil && placement.BlocksRecovery(l.maps.current, l.config.Name) {
		l.RemoveNode(l.config.Name, clientapi.AcceptDataLoss, func(error) {})
	}
}

// LacksCoordinatorLog reports whether the registry counts on this node as a Raft voter
// although it has not recovered its log. Another coordinator's disk must not
// fail until it has, or has been replaced.
func (l *Layer) LacksCoordinatorLog() bool {
	listed := l.discovery.registry.Coordinators.findByName(l.config.Name)
	return listed != nil && listed.IsRaftVoter && (l.coordinator == nil || l.coordinator.recovery != nil)
}
