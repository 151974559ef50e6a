package membership

import (
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/leader"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// This file has what concerns both the member and the coordinator: the registry decides whether a node is one.

func (l *Layer) createCoordinator(stored coordinator.Identity, log coordinator.RaftLog) {
	l.coordinator = coordinator.New(l.Member, l, stored, log)
	l.SetCoordinator(l.coordinator)
}

// NewLeader implements coordinator.Host.
func (l *Layer) NewLeader(c *coordinator.Coordinator, former coordinator.Leader) coordinator.Leader {
	formerLeader, _ := former.(*leader.Leader)
	return leader.New(l.Member, c, formerLeader)
}

// getLeader returns nil unless this node's coordinator leads.
func (l *Layer) getLeader() *leader.Leader {
	if l.coordinator == nil {
		return nil
	}
	current, _ := l.coordinator.GetLeader().(*leader.Leader)
	return current
}

func (l *Layer) isLeader() bool { return l.IsCoordinating() && l.getLeader() != nil }

func (l *Layer) handleDiscovery(fromAddress string, message *messages.DiscoveryMessage) {
	l.adoptRegistry(message.Registry)
	if l.isLeader() {
		l.getLeader().StopIfContradicted(&message.Registry)
		l.getLeader().NoteShownPosition(message.Position)
	}
	l.RecordDiscovery(fromAddress, message)
	if l.coordinator != nil {
		l.coordinator.CheckCreation(&message.Registry)
		l.coordinator.RecordWitness(message.Name, message.Position)
	}
	if own := l.GetRegistry().Coordinators.FindByName(l.Config.Name); own != nil && own.ID == message.ResumeID && l.coordinator == nil {
		l.createCoordinator(coordinator.Identity{ID: own.ID}, coordinator.RaftLog{})
		l.coordinator.BeginRecovery()
	}
	if message.ExpectsReply {
		reply := l.NewDiscoveryMessage(false)
		if l.coordinator != nil {
			reply.ResumeID = l.coordinator.FindMissingID(message.Name, fromAddress)
		}
		l.Host.Send(fromAddress, reply)
	}
}

// adoptRegistry stores a newer registry, and starts or ends this node's
// service as a coordinator accordingly.
func (l *Layer) adoptRegistry(newer messages.Registry) {
	if newer.Index <= l.GetRegistry().Index {
		return
	}
	isRetired := l.coordinator != nil && !newer.PermitsID(l.coordinator.Identity.ID, l.Config.Name)
	if isRetired {
		l.Logger.Info("node is no longer a coordinator", "raft_id", l.coordinator.Identity.ID)
		l.coordinator = nil
		l.SetCoordinator(nil)
	}
	if l.StoreRegistry(newer, isRetired); l.coordinator != nil {
		l.coordinator.ForgetRetiredPeers()
	}
	own := newer.Coordinators.FindByName(l.Config.Name)
	if l.coordinator == nil && own != nil && own.Incarnation != 0 && own.Incarnation == l.GetAcceptedIncarnation() {
		l.Logger.Info("node becomes a coordinator", "raft_id", own.ID)
		l.createCoordinator(coordinator.Identity{ID: own.ID}, coordinator.RaftLog{})
		l.coordinator.StoreIdentity()
		l.coordinator.StartRaft()
	}
}

// AdoptCommittedRegistry adopts the registry that this coordinator has applied.
// The leader then announces it.
func (l *Layer) AdoptCommittedRegistry() {
	committed := l.coordinator.State.Coordinators.Marked
	if committed.Index <= l.GetRegistry().Index {
		return
	}
	previous := l.GetRegistry().Coordinators
	l.adoptRegistry(committed)
	if !l.isLeader() {
		return
	}
	l.getLeader().Announce()
	// A removed coordinator may have left the map already.
	for _, entry := range previous {
		if committed.IsRetired(entry.ID) {
			l.SendToCoordinator(&entry, l.NewDiscoveryMessage(false))
		}
	}
}

// HandleCoordinatorMessage implements coordinator.Host.
func (l *Layer) HandleCoordinatorMessage(fromAddress string, message *messages.CoordinatorMessage) {
	switch message.PayloadKind {
	case messages.DeclarationQueryPayload:
		l.AnswerDeclarationQuery(fromAddress, message)
		return
	case messages.DeclarationPayload:
		if l.coordinator != nil {
			l.coordinator.HandleDeclaration(message)
		}
		return
	}
	// While its Log fails, a coordinator that has recovered only reports its log.
	if l.GetLogError() != nil && (l.coordinator == nil || l.coordinator.IsRecovering() || message.PayloadKind != messages.LogRequestPayload) {
		return
	}
	// A removed coordinator that returns, or a second bootstrap node, learns so without
	// disturbing the others.
	if !l.GetRegistry().PermitsID(message.From, message.Name) {
		l.Host.Send(fromAddress, l.NewDiscoveryMessage(false))
		return
	}
	if c := l.coordinator; c != nil && message.To == c.Identity.ID && message.From != c.Identity.ID && c.AdmitSender(message.From, fromAddress) {
		c.Receive(fromAddress, message)
		l.AdoptCommittedRegistry()
	}
}

// LacksCoordinatorLog reports whether the registry counts on this node as a Raft voter
// although it has not recovered its log. Another coordinator's disk must not
// fail until it has, or has been replaced.
func (l *Layer) LacksCoordinatorLog() bool {
	listed := l.GetRegistry().Coordinators.FindByName(l.Config.Name)
	return listed != nil && listed.IsRaftVoter && (l.coordinator == nil || l.coordinator.IsRecovering())
}
