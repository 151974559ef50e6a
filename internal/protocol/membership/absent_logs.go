package membership

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// An operator can declare the disk of an absent coordinator lost, so that the others
// recover without its report (M19). They still need a majority of Raft voters with
// logs of their own, so a coordinator that is only cut off cannot lead beside them.
//
// A delayed request must not affect a later recovery. So a recovering coordinator
// answers it with a query that has its start number, and the caller echoes that only
// while the operator's removal is pending.

// queryDeclaration asks the sender of request to confirm it for this recovery.
func (l *Layer) queryDeclaration(fromAddress string, request *removalRequest) {
	c, named := l.coordinator, l.discovery.registry.Coordinators.findByName(request.Name)
	if request.DiskLost && named != nil && l.isCoordinating() && c.recovery != nil && c.barrierCount == 0 && named.ID != c.identity.ID {
		c.sendToAddress(0, fromAddress, declarationQueryPayload, []byte(request.Name))
	}
}

// handleDeclarationMessage handles a query or its echo, and reports whether message is either.
func (l *Layer) handleDeclarationMessage(fromAddress string, message *coordinatorMessage) bool {
	switch c := l.coordinator; message.PayloadKind {
	case declarationQueryPayload:
		isPending := slices.ContainsFunc(l.removals, func(removal pendingRemoval) bool {
			return removal.request.DiskLost && removal.request.Name == string(message.Payload)
		})
		if isPending {
			l.host.Send(fromAddress, &coordinatorMessage{To: message.From, Starts: message.Starts, PayloadKind: declarationPayload, Payload: message.Payload})
		}
	case declarationPayload:
		named := l.discovery.registry.Coordinators.findByName(string(message.Payload))
		if named != nil && c != nil && c.recovery != nil && message.To == c.identity.ID && message.Starts.getStart(message.To) == c.identity.Starts.getStart(message.To) {
			c.recovery.declaredAt[named.ID] = l.now.Monotonic
		}
	default:
		return false
	}
	return true
}

// isDeclaredLost reports whether a coordinator was declared lost, and has been silent
// since a lease before that. The report of one that runs is worth its wait.
func (c *coordinator) isDeclaredLost(id uint64) bool {
	declaredAt, isDeclared := c.recovery.declaredAt[id]
	silentSince := c.recovery.startedAt
	if known := c.peers[id]; known.address != "" {
		silentSince = max(silentSince, known.heardAt)
	}
	return isDeclared && declaredAt-silentSince >= c.layer.config.LeaseDuration
}

// canSkipDeclared reports whether a majority of raftVoters has a log, and all that have
// not reported were declared lost.
func (c *coordinator) canSkipDeclared(raftVoters coordinatorList) bool {
	logCount := 0
	for _, raftVoter := range raftVoters {
		log := c.recovery.reports[raftVoter.ID]
		if raftVoter.ID == c.identity.ID {
			log = &c.log
		}
		if log == nil && !c.isDeclaredLost(raftVoter.ID) {
			return false
		}
		if log != nil && log.getLastIndex() > 0 {
			logCount++
		}
	}
	return logCount >= clustermap.WriteQuorumSize(len(raftVoters))
}
