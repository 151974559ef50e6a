package member

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// MaxPendingRemovals limits the removals in progress, at the caller and at the leader.
const MaxPendingRemovals = 256

// pendingRemoval is a call of RemoveNode that awaits the leader's reply.
type pendingRemoval struct {
	request                            messages.RemovalRequest
	done                               func(error)
	startedAt, nextAttemptAt, deadline time.Duration
}

// RemoveNode waits until a stopped node is neither a member nor a coordinator.
// Any kind but RemoveOnly also declares that the node's disk will never return, so that
// partitions recover without it (R8). It refuses a node that is still running,
// unless a recovery waits because its disk is empty or old.
//
// done is called exactly once, possibly before RemoveNode returns. It must not
// call into the Member.
func (m *Member) RemoveNode(name string, kind clientapi.RemovalKind, done func(error)) {
	diskLost := kind != clientapi.RemoveOnly
	switch err := ValidateName("name", name); {
	case err != nil:
		done(err)
	case m.maps.current == nil && !diskLost:
		done(fmt.Errorf("cannot remove node %q: this node has no cluster map yet", name))
	case len(m.removals) >= MaxPendingRemovals:
		done(fmt.Errorf("cannot remove node %q: %d removals are in progress", name, len(m.removals)))
	default:
		now := m.Host.Now().Monotonic
		request := messages.RemovalRequest{ID: m.Config.Random.Uint64(), Name: name, DiskLost: diskLost}
		if kind == clientapi.AcceptDataLoss {
			request.ID, request.AcceptsDataLoss = messages.MarkAcceptingID(request.ID), true
		}
		if m.maps.current != nil {
			request.LastIncarnation = m.maps.current.LastIncarnation
		}
		// The leader needs more than NameConflictLeases to tell a running node from a stopped one.
		deadline := now + max(m.Config.RemovalTimeout, (NameConflictLeases+1)*m.estimateMaxLeaseDuration())
		if diskLost {
			deadline += m.Config.ContactTimeout
		}
		m.removals = append(m.removals, pendingRemoval{request, done, now, now, deadline})
	}
}

// estimateMaxLeaseDuration needs the settings, because the member's own figure is capped.
func (m *Member) estimateMaxLeaseDuration() time.Duration {
	if current := m.maps.current; current != nil {
		return max(m.state.leaseDuration, current.Settings.GetParameters().LeaseDuration, current.Settings.FormerLeaseDuration)
	}
	return m.state.leaseDuration
}

func (m *Member) tickRemovals() {
	m.repeatDeclaration()
	for index := len(m.removals) - 1; index >= 0; index-- {
		removal := &m.removals[index]
		if m.Now.Monotonic >= removal.deadline {
			m.finishRemoval(index, fmt.Errorf("%w: node %q after %v; a majority of the coordinators must be running",
				clientapi.ErrRemovalTimeout, removal.request.Name, removal.deadline-removal.startedAt))
		} else if m.Now.Monotonic >= removal.nextAttemptAt {
			removal.nextAttemptAt = m.Now.Monotonic + m.Config.RetryInterval()
			if err := m.checkDataLoss(&removal.request); err != nil {
				m.finishRemoval(index, err)
				continue
			}
			m.sendDeclaration(&removal.request)
			// A call without a map refers to the first one, or every replica would seem to have returned since.
			if removal.request.LastIncarnation == 0 && m.maps.current != nil {
				removal.request.LastIncarnation = m.maps.current.LastIncarnation
			}
			if m.discovery.leader.Term != 0 && m.maps.current != nil {
				m.Host.Send(m.discovery.leader.Address, &removal.request)
			}
		}
	}
}

// HandleRemovalReply completes a call of RemoveNode.
func (m *Member) HandleRemovalReply(reply *messages.RemovalReply) {
	index := slices.IndexFunc(m.removals, func(removal pendingRemoval) bool { return removal.request.ID == reply.ID })
	if index < 0 {
		return
	}
	var err error
	if reply.MissingMemberCount > 0 {
		err = fmt.Errorf("%w: most members are absent, and may be serving behind a broken network, %q among them; "+
			"power them off, then start %d more nodes, if need be empty ones under their names, and repeat the command",
			clientapi.ErrNodeMayRun, m.removals[index].request.Name, reply.MissingMemberCount)
	} else if reply.IsRunning {
		err = fmt.Errorf("%w: drain and stop %q before removing it", clientapi.ErrNodeRunning, m.removals[index].request.Name)
	}
	m.finishRemoval(index, err)
}

func (m *Member) finishRemoval(index int, err error) {
	done := m.removals[index].done
	m.removals = slices.Delete(m.removals, index, index+1)
	done(err)
}

// InspectReplicas reports whether the node of request is an expelled voter or holder whose disk is
// not marked as lost, and whether it became one after the request was made.
func InspectReplicas(current *clustermap.Map, request *messages.RemovalRequest) (hasReplica, hasReturned bool) {
	for replica := range IterateReplicas(current) {
		if replica.Name == request.Name && !replica.DiskLost {
			hasReplica = hasReplica || !current.IsMember(replica.Incarnation)
			hasReturned = hasReturned || replica.Incarnation > request.LastIncarnation
		}
	}
	return hasReplica, hasReturned
}

// IterateReplicas yields the members of all sets of all partitions, and the holders of all logs.
func IterateReplicas(current *clustermap.Map) iter.Seq[clustermap.Replica] {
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

// A declaration of a lost disk that can lose acknowledged writes takes effect only if the operator
// accepts that, and the map then records the loss until an operator acknowledges it (M22). The leader,
// or the node on the empty disk, ignores any other. The caller explains that from its own map.

// DeclarationRisk is what a declaration of one lost disk risks, as far as this node knows.
type DeclarationRisk struct {
	// Possible needs clientapi.AcceptDataLoss. IfDiskIsOld also has what keeps only one restarted disk.
	Possible, IfDiskIsOld clustermap.DataLoss
	// HasMap is false if only the risk for the coordinators' log is known.
	HasMap bool
}

// AssessDeclaration returns the risk of declaring the disk of the named node lost.
func (m *Member) AssessDeclaration(name string) (risk DeclarationRisk) {
	m.Now = m.Host.Now()
	current := m.maps.current
	if risk.HasMap = current != nil; risk.HasMap && IsDeclarable(current, &messages.RemovalRequest{Name: name, LastIncarnation: current.LastIncarnation}) {
		risk.Possible = current.AssessDeclaration([]string{name}, clustermap.LossPossible)
		risk.IfDiskIsOld = current.AssessDeclaration([]string{name}, clustermap.LossIfDiskIsOld)
	}
	risk.Possible.HasCoordinatorLog = !m.HasLeader() && slices.Contains(m.ListEmptyCoordinators(), name)
	return risk
}

// checkDataLoss returns the refusal of a declaration that can lose writes, unless request accepts that.
func (m *Member) checkDataLoss(request *messages.RemovalRequest) error {
	if !request.DiskLost || request.AcceptsDataLoss {
		return nil
	}
	if loss := m.AssessDeclaration(request.Name).Possible; !loss.IsZero() {
		return fmt.Errorf("%w: declaring the disk of %q lost can lose %s; start the node with its latest data directory, "+
			"or if that is permanently gone, repeat the command with --accept-data-loss", clientapi.ErrDataLoss, request.Name, loss)
	}
	return nil
}

// IsDeclarable reports whether current has replicas of the node of request that a declaration would mark.
func IsDeclarable(current *clustermap.Map, request *messages.RemovalRequest) bool {
	hasReplica, hasReturned := InspectReplicas(current, request)
	return hasReplica && !hasReturned && (current.FindMemberByName(request.Name) == nil || placement.BlocksRecovery(current, request.Name))
}

// HasUnrecordedDeclaration is true from the declaration of this coordinator's own disk until a map has recorded that.
func (m *Member) HasUnrecordedDeclaration() bool {
	return m.state.isDiskLost && !m.state.isLossRecorded
}
