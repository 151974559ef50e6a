package leader

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/protocol/placement"
	"github.com/roamkv/roamkv/internal/support/find"
)

// operatorRemoval is the leader's record of a RemovalRequest. Its times are in
// lease table time.
type operatorRemoval struct {
	request                   messages.RemovalRequest
	firstHeardAt, lastHeardAt time.Duration
	// wasBlocking is set if the node ran on a disk that blocked a recovery (R8).
	wasBlocking bool
	contactWait contactWait
}

func (l *Leader) handleRemovalRequest(fromAddress string, request *messages.RemovalRequest) {
	now := l.getTableTime()
	l.expireRemovals()
	removal := find.First(l.removals, func(removal operatorRemoval) bool { return removal.request == *request })
	if removal == nil {
		if len(l.removals) >= member.MaxPendingRemovals {
			return
		}
		l.removals = append(l.removals, operatorRemoval{request: *request, firstHeardAt: now})
		removal = &l.removals[len(l.removals)-1]
	}
	removal.lastHeardAt = now

	holder := l.getMap().FindMemberByName(request.Name)
	hasReplica, hasReturned := member.InspectReplicas(l.getMap(), request)
	isCoordinator := l.coordinator.State.Coordinators.Marked.Coordinators.FindByName(request.Name) != nil
	isBlocking := request.DiskLost && !hasReturned && placement.BlocksRecovery(l.getMap(), request.Name)
	removal.wasBlocking = removal.wasBlocking || isBlocking
	missingCount := getRequiredWitnessCount(l.getMap()) - l.getMap().CountStableMembers()
	switch {
	// The members of a cluster that has just restarted may still be joining.
	case request.DiskLost && hasReplica && !hasReturned && (holder == nil || isBlocking) && missingCount > 0 &&
		now-removal.firstHeardAt >= l.member.Config.ContactTimeout:
		l.member.Host.Send(fromAddress, &messages.RemovalReply{ID: request.ID, MissingMemberCount: missingCount})
	case removal.wasBlocking && !hasReplica:
		l.member.Host.Send(fromAddress, &messages.RemovalReply{ID: request.ID})
	case isBlocking:
	case hasReturned || holder != nil && l.hasKeptRenewing(holder.Incarnation, removal.firstHeardAt):
		l.member.Host.Send(fromAddress, &messages.RemovalReply{ID: request.ID, IsRunning: true})
	case holder == nil && !isCoordinator && (!request.DiskLost || !hasReplica):
		l.member.Host.Send(fromAddress, &messages.RemovalReply{ID: request.ID})
	}
}

func (l *Leader) expireRemovals() {
	l.removals = slices.DeleteFunc(l.removals, func(removal operatorRemoval) bool {
		return l.getTableTime()-removal.lastHeardAt > l.getLeaseDuration()
	})
}
