package membership

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// maxPendingRemovals limits the removals in progress, at the caller and at the leader.
const maxPendingRemovals = 256

// pendingRemoval is a call of RemoveNode that awaits the leader's reply.
type pendingRemoval struct {
	request                            removalRequest
	done                               func(error)
	startedAt, nextAttemptAt, deadline time.Duration
}

// RemoveNode waits until a stopped node is neither a member nor a coordinator.
// Any kind but RemoveOnly also declares that the node's disk will never return, so that
// partitions recover without it (R8). It refuses a node that is still running,
// unless a recovery waits because its disk is empty or old.
//
// done is called exactly once, possibly before RemoveNode returns. It must not
// call into the Layer.
func (l *Layer) RemoveNode(name string, kind clientapi.RemovalKind, done func(error)) {
	diskLost := kind != clientapi.RemoveOnly
	switch err := validateName("name", name); {
	case err != nil:
		done(err)
	case l.maps.current == nil && !diskLost:
		done(fmt.Errorf("cannot remove node %q: this node has no cluster map yet", name))
	case len(l.removals) >= maxPendingRemovals:
		done(fmt.Errorf("cannot remove node %q: %d removals are in progress", name, len(l.removals)))
	default:
		now := l.host.Now().Monotonic
		request := removalRequest{ID: l.config.Random.Uint64(), Name: name, DiskLost: diskLost}
		if kind == clientapi.AcceptDataLoss {
			request.ID, request.AcceptsDataLoss = markAcceptingID(request.ID), true
		}
		if l.maps.current != nil {
			request.LastIncarnation = l.maps.current.LastIncarnation
		}
		// The leader needs more than nameConflictLeases to tell a running node from a stopped one.
		deadline := now + max(l.config.RemovalTimeout, (nameConflictLeases+1)*l.estimateMaxLeaseDuration())
		if diskLost {
			deadline += l.config.ContactTimeout
		}
		l.removals = append(l.removals, pendingRemoval{request, done, now, now, deadline})
	}
}

// estimateMaxLeaseDuration needs the settings, because the member's own figure is capped.
func (l *Layer) estimateMaxLeaseDuration() time.Duration {
	if current := l.maps.current; current != nil {
		return max(l.member.leaseDuration, current.Settings.GetParameters().LeaseDuration, current.Settings.FormerLeaseDuration)
	}
	return l.member.leaseDuration
}

func (l *Layer) tickRemovals() {
	l.repeatDeclaration()
	for index := len(l.removals) - 1; index >= 0; index-- {
		removal := &l.removals[index]
		if l.now.Monotonic >= removal.deadline {
			l.finishRemoval(index, fmt.Errorf("%w: node %q after %v; a majority of the coordinators must be running",
				clientapi.ErrRemovalTimeout, removal.request.Name, removal.deadline-removal.startedAt))
		} else if l.now.Monotonic >= removal.nextAttemptAt {
			removal.nextAttemptAt = l.now.Monotonic + l.config.retryInterval()
			if err := l.checkDataLoss(&removal.request); err != nil {
				l.finishRemoval(index, err)
				continue
			}
			l.sendDeclaration(&removal.request)
			// A call without a map refers to the first one, or every replica would seem to have returned since.
			if removal.request.LastIncarnation == 0 && l.maps.current != nil {
				removal.request.LastIncarnation = l.maps.current.LastIncarnation
			}
			if l.discovery.leader.Term != 0 && l.maps.current != nil {
				l.host.Send(l.discovery.leader.Address, &removal.request)
			}
		}
	}
}

func (l *Layer) handleRemovalReply(reply *removalReply) {
	index := slices.IndexFunc(l.removals, func(removal pendingRemoval) bool { return removal.request.ID == reply.ID })
	if index < 0 {
		return
	}
	var err error
	if reply.MissingMemberCount > 0 {
		err = fmt.Errorf("%w: most members are absent, and may be serving behind a broken network, %q among them; "+
			"power them off, then start %d more nodes, if need be empty ones under their names, and repeat the command",
			clientapi.ErrNodeMayRun, l.removals[index].request.Name, reply.MissingMemberCount)
	} else if reply.IsRunning {
		err = fmt.Errorf("%w: drain and stop %q before removing it", clientapi.ErrNodeRunning, l.removals[index].request.Name)
	}
	l.finishRemoval(index, err)
}

func (l *Layer) finishRemoval(index int, err error) {
	done := l.removals[index].done
	l.removals = slices.Delete(l.removals, index, index+1)
	done(err)
}

// operatorRemoval is the leader's record of a removalRequest. Its times are in
// lease table time.
type operatorRemoval struct {
	request                   removalRequest
	firstHeardAt, lastHeardAt time.Duration
	// wasBlocking is set if the node ran on a disk that blocked a recovery (R8).
	wasBlocking bool
	contactWait contactWait
}

func (d *leader) handleRemovalRequest(fromAddress string, request *removalRequest) {
	now := d.getTableTime()
	d.expireRemovals()
	removal := findFunc(d.removals, func(removal operatorRemoval) bool { return removal.request == *request })
	if removal == nil {
		if len(d.removals) >= maxPendingRemovals {
			return
		}
		d.removals = append(d.removals, operatorRemoval{request: *request, firstHeardAt: now})
		removal = &d.removals[len(d.removals)-1]
	}
	removal.lastHeardAt = now

	member := d.getMap().FindMemberByName(request.Name)
	hasReplica, hasReturned := inspectReplicas(d.getMap(), request)
	isCoordinator := d.coordinator.state.Coordinators.Marked.Coordinators.findByName(request.Name) != nil
	isBlocking := request.DiskLost && !hasReturned && placement.BlocksRecovery(d.getMap(), request.Name)
	removal.wasBlocking = removal.wasBlocking || isBlocking
	missingCount := getRequiredWitnessCount(d.getMap()) - len(d.getMap().Members)
	switch {
	// The members of a cluster that has just restarted may still be joining.
	case request.DiskLost && hasReplica && !hasReturned && (member == nil || isBlocking) && missingCount > 0 &&
		now-removal.firstHeardAt >= d.layer.config.ContactTimeout:
		d.layer.host.Send(fromAddress, &removalReply{ID: request.ID, MissingMemberCount: missingCount})
	case removal.wasBlocking && !hasReplica:
		d.layer.host.Send(fromAddress, &removalReply{ID: request.ID})
	case isBlocking:
	case hasReturned || member != nil && d.hasKeptRenewing(member.Incarnation, removal.firstHeardAt):
		d.layer.host.Send(fromAddress, &removalReply{ID: request.ID, IsRunning: true})
	case member == nil && !isCoordinator && (!request.DiskLost || !hasReplica):
		d.layer.host.Send(fromAddress, &removalReply{ID: request.ID})
	}
}

func (d *leader) expireRemovals() {
	d.removals = slices.DeleteFunc(d.removals, func(removal operatorRemoval) bool {
		return d.getTableTime()-removal.lastHeardAt > d.getLeaseDuration()
	})
}

// inspectReplicas reports whether the node of request is an expelled voter or holder whose disk is
// not marked as lost, and whether it became one after the request was made.
func inspectReplicas(current *clustermap.Map, request *removalRequest) (hasReplica, hasReturned bool) {
	for replica := range iterateReplicas(current) {
		if replica.Name == request.Name && !replica.DiskLost {
			hasReplica = hasReplica || !current.IsMember(replica.Incarnation)
			hasReturned = hasReturned || replica.Incarnation > request.LastIncarnation
		}
	}
	return hasReplica, hasReturned
}

// iterateReplicas yields the members of all sets of all partitions, and the holders of all logs.
func iterateReplicas(current *clustermap.Map) iter.Seq[clustermap.Replica] {
	return func(yield func(clustermap.Replica) bool) {
		for _, partition := range current.Partitions {
			for _, set := range partition.ListSets() {
				for _, replica := range set.Members {
					if !yield(replica) {
						return
					}
				}
			}
		}
		for _, log := range current.Logs {
			for _, holder := range log.Holders {
				if !yield(holder) {
					return
				}
			}
		}
	}
}
