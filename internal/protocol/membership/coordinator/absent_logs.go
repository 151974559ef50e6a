package coordinator

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// An operator can declare the disk of an absent coordinator lost, so that the others
// recover without its report (M19). They still need a majority of Raft voters with
// logs of their own, so a coordinator that is only cut off cannot lead beside them.
//
// A delayed request must not affect a later recovery. So a recovering coordinator
// answers it with a query that has its start number, and the caller echoes that only
// while the operator's removal is pending.

// isDeclaredLost reports whether a coordinator was declared lost, and has been silent
// since a lease before that. The report of one that runs is worth its wait.
func (c *Coordinator) isDeclaredLost(id uint64) bool {
	declaredAt, isDeclared := c.recovery.declaredAt[id]
	silentSince := c.recovery.startedAt
	if known := c.peers[id]; known.address != "" {
		silentSince = max(silentSince, known.heardAt)
	}
	return isDeclared && declaredAt-silentSince >= c.member.Config.LeaseDuration
}

// canSkipDeclared reports whether a majority of raftVoters has a log, and all that have
// not reported were declared lost.
func (c *Coordinator) canSkipDeclared(raftVoters messages.CoordinatorList) bool {
	logCount := 0
	for _, raftVoter := range raftVoters {
		log := c.recovery.reports[raftVoter.ID]
		if raftVoter.ID == c.Identity.ID {
			log = &c.Log
		}
		if log == nil && !c.isDeclaredLost(raftVoter.ID) {
			return false
		}
		if log != nil && log.GetLastIndex() > 0 {
			logCount++
		}
	}
	return logCount >= clustermap.WriteQuorumSize(len(raftVoters))
}

// QueryDeclaration asks the sender of request to confirm it for this recovery.
func (c *Coordinator) QueryDeclaration(fromAddress string, request *messages.RemovalRequest) {
	named := c.member.GetRegistry().Coordinators.FindByName(request.Name)
	if request.DiskLost && named != nil && c.recovery != nil && c.barrierCount == 0 && named.ID != c.Identity.ID {
		c.sendToAddress(0, fromAddress, messages.DeclarationQueryPayload, []byte(request.Name))
	}
}

// HandleDeclaration takes the echo of a query.
func (c *Coordinator) HandleDeclaration(message *messages.CoordinatorMessage) {
	named := c.member.GetRegistry().Coordinators.FindByName(string(message.Payload))
	if named != nil && c.recovery != nil && message.To == c.Identity.ID && message.Starts.GetStart(message.To) == c.Identity.Starts.GetStart(message.To) {
		c.recovery.declaredAt[named.ID] = c.member.Now.Monotonic
	}
}
