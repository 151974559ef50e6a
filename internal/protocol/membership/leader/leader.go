// Package leader makes the decisions of one Raft term: it grants leases, admits, demotes and expels
// members, changes the map and the settings, and chooses the coordinators.
package leader

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// maxDirectPushBytes is the most that the leader sends by itself to spread one
// expulsion. Above it, forwarding is faster despite its extra hop.
const maxDirectPushBytes = 4 << 20

// Leader is the state of one term of leadership.
type Leader struct {
	member      *member.Member
	coordinator *coordinator.Coordinator
	planner     *placement.Planner
	leases      *leaseTable
	rounds      roundQueue
	joiners     map[string]*joiner
	demotions   *demotionTable
	removals    []operatorRemoval
	time        *clustertime.Source
	settings    settingsPlan
	witnesses   witnessState
	stableNames stableNames
	endingTerms []clustermap.HomeTermID
	// hasPostponedTerms is set if another change has preceded the renewal of endingTerms.
	hasPostponedTerms bool
	// leaderlessEpoch is the highest that a node has reported (R25).
	leaderlessEpoch uint64
	// coordinatorHeardAt holds, in lease table time, when each coordinator last
	// took part in Raft.
	coordinatorHeardAt map[uint64]time.Duration

	nextEpochAt, nextReviewAt, nextTransferAt, nextSeedAt time.Duration
	// seedIndex selects the seed of the next announcement.
	seedIndex int
	// formerIndex selects the former address of the next announcement, at nextFormerAt.
	formerIndex  int
	nextFormerAt time.Duration
}

// New begins a term. former is the leader of this node's last term, or nil.
func New(m *member.Member, c *coordinator.Coordinator, former *Leader) *Leader {
	var formerLeases *leaseTable
	if former != nil {
		formerLeases = former.leases
	}
	l := &Leader{
		member:             m,
		coordinator:        c,
		planner:            placement.NewPlanner(m.Config.Placement),
		leases:             newLeaseTable(m.Config.Health, c.Log.Term, formerLeases, m.Now.Monotonic, c.State.GetMaxLeaseDuration()),
		joiners:            map[string]*joiner{},
		coordinatorHeardAt: map[uint64]time.Duration{},
	}
	l.demotions = &l.leases.demotions
	l.synchronizeLeases(0)
	if m.IsClusterOverloaded() {
		l.leases.detector.RecordOverload(l.getTableTime(), l.getLeaseDuration()) // It has no reports yet (D4).
	}
	l.time = l.newTimeSource()
	m.Logger.Info("node is the leader", "term", c.Log.Term)
	m.LearnLeader(l.getInfo())
	m.NoteLeaderContact()
	return l
}

func (l *Leader) getInfo() messages.LeaderInfo {
	return messages.LeaderInfo{Term: l.leases.term, Name: l.member.Config.Name, Address: l.member.Config.Address}
}

// GetTerm returns the Raft term of this leader.
func (l *Leader) GetTerm() uint64 { return l.leases.term }

func (l *Leader) getMap() *clustermap.Map { return l.coordinator.State.Map }

// Announce tells every member the leader and the registry.
func (l *Leader) Announce() {
	message := l.member.NewDiscoveryMessage(false)
	for _, member := range l.getMap().Members {
		if member.Address != l.member.Config.Address {
			l.member.Host.Send(member.Address, message)
		}
	}
}

// announceToSeed tells one seed per lease duration where the leader is. A node
// outside the map cannot find it otherwise, if every address that the node
// knows has changed (M7).
func (l *Leader) announceToSeed() {
	m := l.member
	if seeds := m.GetSeeds(); len(seeds) > 0 && m.Now.Monotonic >= l.nextSeedAt {
		l.nextSeedAt, l.seedIndex = m.Now.Monotonic+m.Config.LeaseDuration, (l.seedIndex+1)%len(seeds)
		m.Host.Send(seeds[l.seedIndex], m.NewDiscoveryMessage(false))
	}
}

// Receive takes a request for the leader.
func (l *Leader) Receive(fromAddress string, message wire.Message) {
	switch message := message.(type) {
	case *messages.JoinRequest:
		l.handleJoinRequest(fromAddress, message)
	case *messages.LeaseRequest:
		l.handleLeaseRequest(fromAddress, message)
	case *messages.RemovalRequest:
		l.handleRemovalRequest(fromAddress, message)
	case *messages.TimeStepRequest:
		l.time.HandleStepRequest(message.Offset)
	case *messages.SettingsRequest:
		l.handleSettingsRequest(message)
	case *messages.TermRequest:
		l.handleTermRequest(message)
	}
}

// Tick decides and proposes. It proposes only once its whole log is applied, so
// every change is decided on the state to which it will apply.
func (l *Leader) Tick() {
	l.selectExitedMembers()
	l.selectFailedMembers()
	l.reviewDemotions()
	l.leases.detector.UpdateLateness(l.getTableTime(), l.getLeaseDuration())
	l.announceToSeed()
	l.announceToFormerMember()
	// A demoted leader first commits its demotion, of which its successor would not know.
	if c := l.coordinator; c.Applied < c.Log.GetLastIndex() || len(l.listDemotionChanges()) == 0 && l.transferLeadership() {
		return
	}
	l.proposeMapChange()
	l.proposeCoordinatorChange()
	l.proposeTime()
}

func (l *Leader) proposeMapChange() {
	m, current := l.member, l.getMap()
	input := placement.Input{Now: m.Now.Monotonic, ElapsedReplacementDelay: l.coordinator.GetElapsedReplacementDelay()}
	input.Removed, input.Draining, input.Decommissioning = l.listDepartures()
	if len(input.Removed) == 0 && m.Now.Monotonic < l.nextEpochAt {
		return
	}
	if len(input.Removed) > 0 {
		input.AbsentNodes = l.member.ListAbsentNodes(l.getMap())
	} else {
		// The assessment of a declaration must not count on a member that the same change removes (M22).
		input.LostDisks = l.listLostDisks()
	}
	input.AcceptedLoss, input.LeaderlessEpoch = l.settings.unrecordedLoss.Partitions, l.leaderlessEpoch
	input.Joiners, input.IsOverloaded, input.Demotions = l.listJoiners(), l.IsOverloaded(), l.listDemotionChanges()
	input.DiskSpaces, input.SlowHolders = l.listDiskSpaceChanges(), l.leases.detector.ListSlowHolders(l.getTableTime())
	input.Unconfirmed, input.RemovesLeader = l.leases.detector.ListUnconfirmed(l.getTableTime(), l.getLeaseDuration()), slices.Contains(input.Removed, m.GetSelf()) && !m.IsDraining()
	// More members have no use for a set of two, and the count would cost a large cluster time in every tick.
	if current.CountStableMembers() <= messages.DefaultRaftVoterCount+1 {
		input.FollowsManyDepartures = l.countRecentDepartures() >= messages.DefaultRaftVoterCount
	}
	input.RaftQuorumSize = clustermap.WriteQuorumSize(len(l.coordinator.State.Coordinators.Current.ListRaftVoters()))
	for _, entry := range l.coordinator.State.Coordinators.Current {
		input.Coordinators = append(input.Coordinators, entry.Name)
	}
	delta := l.addSettingsChange(l.planMapChange(input), input.AbsentNodes)
	if delta == nil || l.coordinator.ExceedsTermLimit(delta) {
		return
	}
	change := messages.MapChange{Delta: *delta, Tokens: make([]uint64, len(delta.Members))}
	for _, incarnation := range delta.Removed {
		change.Reasons = append(change.Reasons, l.leases.members[incarnation].removalReason)
	}
	for index, member := range delta.Members {
		if member.Incarnation > current.LastIncarnation {
			change.Tokens[index] = l.joiners[member.Name].request.Token
		}
	}
	l.Propose(&messages.Command{Kind: messages.MapCommand, MapChange: change})
	l.nextEpochAt = m.Now.Monotonic + time.Duration(len(current.Members))*m.Config.EpochIntervalPerMember
}

// planMapChange returns the next change of the members, the roles or the home terms, or nil.
// A renewal of terms yields to one other change, and to every removal (M24).
func (l *Leader) planMapChange(input placement.Input) (planned *clustermap.Delta) {
	if l.hasPostponedTerms && len(input.Removed) == 0 {
		planned = placement.PlanTermRenewals(l.getMap(), l.takeEndingTerms())
	}
	if planned == nil {
		planned = l.planner.Plan(l.getMap(), input)
	}
	if planned == nil {
		planned = l.planStandbyPromotion()
	}
	if planned == nil {
		planned = l.planRestoreEnd()
	}
	if planned == nil {
		planned = placement.PlanTermRenewals(l.getMap(), l.takeEndingTerms())
	}
	l.hasPostponedTerms = len(l.endingTerms) > 0
	return planned
}

// HandleMapChange acts on a committed change, which followed previous.
func (l *Leader) HandleMapChange(previous *clustermap.Map, change *messages.MapChange, encoded []byte) {
	m, current := l.member, l.getMap()
	l.followDemotions(previous, change)
	l.synchronizeLeases(joinGraceLeases * l.getLeaseDuration())
	update := &messages.MapUpdate{Epoch: current.Epoch, Changes: [][]byte{encoded}, Position: l.coordinator.GetPosition()}
	l.pushUpdate(update, len(change.Delta.Removed) > 0)
	for index, incarnation := range change.Delta.Removed {
		if removed := previous.FindMember(incarnation); removed != nil {
			m.Logger.Info("member removed", "name", removed.Name, "incarnation", incarnation, "reason", change.Reasons[index].String())
			m.Host.Send(removed.Address, update)
		}
	}
	for _, member := range change.Delta.Members {
		if member.Incarnation > previous.LastIncarnation {
			delete(l.joiners, member.Name)
			l.acceptJoin(member.Address, member.Incarnation)
		}
	}
}

// pushUpdate sends update to the members that have the previous map. In a large
// cluster, one member of each group forwards it to the others. A member that
// misses it fetches it after its next renewal. The group follows from the incarnation,
// so that a change of other members does not make every forwarder open new connections.
func (l *Leader) pushUpdate(update *messages.MapUpdate, isUrgent bool) {
	m, current := l.member, l.getMap()
	var direct, grouped []string
	groups := make([][]string, (max(l.coordinator.State.PeakMemberCount, len(current.Members))-1)/m.Config.FanOut+1)
	for _, member := range current.Members {
		switch {
		case member.JoinEpoch == current.Epoch || member.Address == m.Config.Address:
		case l.isResponsive(&member):
			group := &groups[uint64(member.Incarnation)%uint64(len(groups))]
			grouped, *group = append(grouped, member.Address), append(*group, member.Address)
		default:
			direct = append(direct, member.Address)
		}
	}
	if len(grouped) <= 2*m.Config.FanOut || isUrgent && len(grouped)*len(update.Changes[0]) <= maxDirectPushBytes {
		direct, groups = append(grouped, direct...), nil
	}
	for _, group := range groups {
		if len(group) > 0 {
			m.Host.Send(group[0], &messages.MapUpdate{Epoch: update.Epoch, Changes: update.Changes, ForwardTo: group[1:], Position: update.Position})
		}
	}
	for _, address := range direct {
		m.Host.Send(address, update)
	}
}

// SetMinLogMemberCount changes that setting of the planner.
func (l *Leader) SetMinLogMemberCount(count int) { l.planner.SetMinLogMemberCount(count) }

// Propose encodes proposed in the cluster's format. Raft drops proposals during a
// leadership transfer, so the caller decides again on a later tick.
func (l *Leader) Propose(proposed *messages.Command) {
	_ = l.coordinator.Node.Propose(wire.EncodeVersioned(l.getMap().GetFormatVersion(), proposed))
}

// announceToFormerMember tells one former address per lease duration where the leader is, newest first.
func (l *Leader) announceToFormerMember() {
	m, addresses := l.member, l.coordinator.State.FormerAddresses
	if len(addresses) > 0 && m.Now.Monotonic >= l.nextFormerAt {
		l.formerIndex %= len(addresses)
		m.Host.Send(addresses[len(addresses)-1-l.formerIndex].Address, m.NewDiscoveryMessage(false))
		l.nextFormerAt, l.formerIndex = m.Now.Monotonic+m.Config.LeaseDuration, l.formerIndex+1
	}
}
