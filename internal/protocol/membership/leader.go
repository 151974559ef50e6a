package membership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// maxDirectPushBytes is the most that the leader sends by itself to spread one
// expulsion. Above it, forwarding is faster despite its extra hop.
const maxDirectPushBytes = 4 << 20

// leader is the state of one term of leadership.
type leader struct {
	layer       *Layer
	coordinator *coordinator
	planner     *placement.Planner
	leases      *leaseTable
	rounds      roundQueue
	joiners     map[string]*joiner
	demotions   *demotionTable
	removals    []operatorRemoval
	time        *clustertime.Source
	settings    settingsPlan
	witnesses   witnessState
	endingTerms []clustermap.HomeTermID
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

func newLeader(c *coordinator) *leader {
	l := c.layer
	d := &leader{
		layer:              l,
		coordinator:        c,
		planner:            placement.NewPlanner(l.config.Placement),
		leases:             newLeaseTable(l.config.Health, c.log.Term, c.formerLeases, l.now.Monotonic, c.state.getMaxLeaseDuration()),
		joiners:            map[string]*joiner{},
		coordinatorHeardAt: map[uint64]time.Duration{},
	}
	d.demotions = &d.leases.demotions
	d.synchronizeLeases(0)
	if l.member.assessment.IsOverloaded {
		d.leases.detector.RecordOverload(d.getTableTime(), d.getLeaseDuration()) // It has no reports yet (D4).
	}
	d.time = d.newTimeSource()
	l.logger.Info("node is the leader", "term", c.log.Term)
	l.learnLeader(d.getInfo())
	l.noteLeaderContact()
	return d
}

func (d *leader) getInfo() leaderInfo {
	return leaderInfo{Term: d.leases.term, Name: d.layer.config.Name, Address: d.layer.config.Address}
}

func (d *leader) getMap() *clustermap.Map { return d.coordinator.state.Map }

// announce tells every member the leader and the registry.
func (d *leader) announce() {
	message := d.layer.newDiscoveryMessage(false)
	for _, member := range d.getMap().Members {
		if member.Address != d.layer.config.Address {
			d.layer.host.Send(member.Address, message)
		}
	}
}

// announceToSeed tells one seed per lease duration where the leader is. A node
// outside the map cannot find it otherwise, if every address that the node
// knows has changed (M7).
func (d *leader) announceToSeed() {
	l := d.layer
	if seeds := l.discovery.seeds; len(seeds) > 0 && l.now.Monotonic >= d.nextSeedAt {
		d.nextSeedAt, d.seedIndex = l.now.Monotonic+l.config.LeaseDuration, (d.seedIndex+1)%len(seeds)
		l.host.Send(seeds[d.seedIndex], l.newDiscoveryMessage(false))
	}
}

func (d *leader) receive(fromAddress string, message wire.Message) {
	switch message := message.(type) {
	case *joinRequest:
		d.handleJoinRequest(fromAddress, message)
	case *leaseRequest:
		d.handleLeaseRequest(fromAddress, message)
	case *removalRequest:
		d.handleRemovalRequest(fromAddress, message)
	case *timeStepRequest:
		d.time.HandleStepRequest(message.Offset)
	case *SettingsRequest:
		d.handleSettingsRequest(message)
	case *termRequest:
		d.handleTermRequest(message)
	}
}

// tick decides and proposes. It proposes only once its whole log is applied, so
// every change is decided on the state to which it will apply.
func (d *leader) tick() {
	d.selectExitedMembers()
	d.selectFailedMembers()
	d.reviewDemotions()
	d.announceToSeed()
	d.announceToFormerMember()
	// A demoted leader first commits its demotion, of which its successor would not know.
	if c := d.coordinator; c.applied < c.log.getLastIndex() || len(d.listDemotionChanges()) == 0 && d.transferLeadership() {
		return
	}
	d.proposeMapChange()
	d.proposeCoordinatorChange()
	d.proposeTime()
}

func (d *leader) proposeMapChange() {
	l, current := d.layer, d.getMap()
	input := placement.Input{Now: l.now.Monotonic, ElapsedReplacementDelay: d.coordinator.replacementTimer.GetElapsed()}
	input.Removed, input.Draining, input.Decommissioning = d.listDepartures()
	if len(input.Removed) == 0 && l.now.Monotonic < d.nextEpochAt {
		return
	}
	if len(input.Removed) > 0 {
		input.AbsentNodes = d.coordinator.listAbsentNodes()
	}
	input.Joiners, input.IsOverloaded = d.listJoiners(), d.isOverloaded()
	input.LostDisks, input.Demotions = d.listLostDisks(), d.listDemotionChanges()
	input.Unconfirmed = d.leases.detector.ListUnconfirmed()
	input.RaftQuorumSize = clustermap.WriteQuorumSize(len(d.coordinator.state.Coordinators.Current.listRaftVoters()))
	for _, entry := range d.coordinator.state.Coordinators.Current {
		input.Coordinators = append(input.Coordinators, entry.Name)
	}
	planned := d.planner.Plan(current, input)
	if planned == nil {
		planned = placement.PlanTermRenewals(current, d.takeEndingTerms())
	}
	delta := d.addSettingsChange(planned, input.AbsentNodes)
	if delta == nil || d.coordinator.exceedsTermLimit(delta) {
		return
	}
	change := mapChange{Delta: *delta, Tokens: make([]uint64, len(delta.Members))}
	for _, incarnation := range delta.Removed {
		change.Reasons = append(change.Reasons, d.leases.members[incarnation].removalReason)
	}
	for index, member := range delta.Members {
		if member.Incarnation > current.LastIncarnation {
			change.Tokens[index] = d.joiners[member.Name].request.Token
		}
	}
	d.propose(&command{Kind: mapCommand, MapChange: change})
	d.nextEpochAt = l.now.Monotonic + time.Duration(len(current.Members))*l.config.EpochIntervalPerMember
}

// handleMapChange acts on a committed change, which followed previous.
func (d *leader) handleMapChange(previous *clustermap.Map, change *mapChange, encoded []byte) {
	l, current := d.layer, d.getMap()
	d.followDemotions(previous, change)
	d.synchronizeLeases(joinGraceLeases * d.getLeaseDuration())
	update := &mapUpdate{Epoch: current.Epoch, Changes: [][]byte{encoded}}
	d.pushUpdate(update, len(change.Delta.Removed) > 0)
	for index, incarnation := range change.Delta.Removed {
		if removed := previous.FindMember(incarnation); removed != nil {
			l.logger.Info("member removed", "name", removed.Name, "incarnation", incarnation, "reason", change.Reasons[index].String())
			l.host.Send(removed.Address, update)
		}
	}
	for _, member := range change.Delta.Members {
		if member.Incarnation > previous.LastIncarnation {
			delete(d.joiners, member.Name)
			d.acceptJoin(member.Address, member.Incarnation)
		}
	}
}

// pushUpdate sends update to the members that have the previous map. In a large
// cluster, one member of each group forwards it to the others. A member that
// misses it fetches it after its next renewal.
func (d *leader) pushUpdate(update *mapUpdate, isUrgent bool) {
	l, current := d.layer, d.getMap()
	var direct, grouped []string
	for _, member := range current.Members {
		switch {
		case member.JoinEpoch == current.Epoch || member.Address == l.config.Address:
		case d.isResponsive(&member):
			grouped = append(grouped, member.Address)
		default:
			direct = append(direct, member.Address)
		}
	}
	if len(grouped) <= 2*l.config.FanOut || isUrgent && len(grouped)*len(update.Changes[0]) <= maxDirectPushBytes {
		direct, grouped = append(grouped, direct...), nil
	}
	for group := range slices.Chunk(grouped, l.config.FanOut) {
		l.host.Send(group[0], &mapUpdate{Epoch: update.Epoch, Changes: update.Changes, ForwardTo: group[1:]})
	}
	for _, address := range direct {
		l.host.Send(address, update)
	}
}
