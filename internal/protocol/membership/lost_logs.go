package membership

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// Coordinators that recover from too few logs could revert the map, and the true
// logs would then conflict with theirs for ever. So the rule of R8 applies to M6
// too. As there is no leader yet, the operator's declaration goes to the node
// that runs on the empty disk, which repeats it to the others and later to the leader.

// hasEnoughLogs reports whether a read quorum of Raft voters has a log, or else every
// other Raft voter's disk was declared lost (M6, step 6). If not, it notes the Raft voters
// whose empty disks await a declaration.
func (c *coordinator) hasEnoughLogs(raftVoters coordinatorList) bool {
	var logCount, lostCount int
	var undeclared coordinatorList
	for _, raftVoter := range raftVoters {
		log, isDiskLost := c.recovery.reports[raftVoter.ID], c.peers[raftVoter.ID].isDiskLost
		if raftVoter.ID == c.identity.ID {
			log, isDiskLost = &c.log, c.layer.member.isDiskLost
		}
		switch {
		case log == nil:
		// A first coordinator has no zone until it has stored the log (M7).
		case log.getLastIndex() > 0 || raftVoter.Zone == "":
			logCount++
		case isDiskLost:
			lostCount++
		default:
			undeclared = append(undeclared, raftVoter)
		}
	}
	if logCount >= clustermap.ReadQuorumSize(len(raftVoters)) || logCount+lostCount == len(raftVoters) {
		return true
	}
	for _, raftVoter := range undeclared {
		if c.recovery.emptyRaftVoters.findByID(raftVoter.ID) == nil {
			c.recovery.emptyRaftVoters = append(c.recovery.emptyRaftVoters, raftVoter)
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
	if l.awaitsDeclaration() {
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
		l.RemoveNode(l.config.Name, true, func(error) {})
	}
}

// LacksCoordinatorLog reports whether the registry counts on this node as a Raft voter
// although it has not recovered its log. Another coordinator's disk must not
// fail until it has, or has been replaced.
func (l *Layer) LacksCoordinatorLog() bool {
	listed := l.discovery.registry.Coordinators.findByName(l.config.Name)
	return listed != nil && listed.IsRaftVoter && (l.coordinator == nil || l.coordinator.recovery != nil)
}
