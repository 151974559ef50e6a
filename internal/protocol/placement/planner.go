// Package placement decides the homes, and the replica sets of partitions and owner logs. It is the
// coordinator's side of rules M4, M9, R5, R7 to R10, R12, R15, R20, L1 and L7 of docs/protocol.md.
//
// A Planner works in two stages. The layout (layout.go, selection.go,
// substitutes.go, balance.go, triples.go) names the nodes that should hold each partition. It is
// advice that lives in the leader's memory, and safety never depends on it. The
// rules for sets (sets.go, moves.go) then take each partition one legal step
// toward the layout.
package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	replicaCount = clustermap.ReplicaCount
	// minVoterCount is the floor of a partition that has had that many voters (R20).
	minVoterCount = 2
	// repairStepCount is the number of batches in one round of repairs.
	repairStepCount = 64
	never           = time.Duration(math.MaxInt64)
)

// Config holds the planner's delays and limits.
type Config struct {
	// ReplacementDelay is how long the replicas of a removed node stay reserved
	// for its return (R20).
	ReplacementDelay time.Duration
	// DrainDelay is how long the replicas of a draining node stay reserved while
	// it is still a member.
	DrainDelay time.Duration
	// MinVoterNodeCount is the fewest nodes that are selected to hold replicas, if
	// that many exist (R12).
	MinVoterNodeCount int
	// RetirementDelay is how long a node that is late or no longer selected keeps its
	// replicas, so that a burst or a temporary drop in the member count moves no data.
	RetirementDelay time.Duration
	// RebalanceDelay is the time from a membership change to the first
	// rebalancing step, and RebalanceInterval the time between steps.
	RebalanceDelay, RebalanceInterval time.Duration
	// MaxHomeMoves limits the homes that one rebalancing step moves. 0 means 1.
	MaxHomeMoves int
	// RepairInterval is the period of each partition's repair (R9). 0 means never.
	RepairInterval time.Duration
	// BatchInterval is the minimum time between deltas. Membership changes
	// never wait for it.
	BatchInterval time.Duration
	// MinLogMemberCount is the size from which a cluster commits in owner logs (L1). The
	// links of a smaller one are busy enough to batch direct writes.
	MinLogMemberCount int
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{
		ReplacementDelay:  6 * time.Second,
		DrainDelay:        30 * time.Second,
		MinVoterNodeCount: 6,
		RetirementDelay:   5 * time.Minute,
		RebalanceDelay:    2 * time.Second,
		RebalanceInterval: 250 * time.Millisecond,
		MaxHomeMoves:      128,
		RepairInterval:    10 * time.Minute,
		BatchInterval:     100 * time.Millisecond,
		MinLogMemberCount: 24,
	}
}

// Joiner is a node that asks to become a member.
type Joiner struct {
	Name, Zone, Address string
	// Process is 0 unless the process has been a member before.
	Process   clustermap.Incarnation
	DiskEpoch uint64
	Demotion  clustermap.Demotion
	// IsEphemeral requires Map.AdmitsEphemeralMembers.
	IsEphemeral bool
}

// Input lists the membership changes that are due. Entries that the map
// already reflects are ignored, as is a joiner whose name is in use (M7).
type Input struct {
	// Now is the reading of a monotonic clock.
	Now               time.Duration
	Joiners           []Joiner
	Removed, Draining []clustermap.Incarnation
	// Decommissioning lists those of Draining that will not return (M9).
	Decommissioning []clustermap.Incarnation
	// Demotions has the new demotion of each member whose demotion changes (D1).
	Demotions map[clustermap.Incarnation]clustermap.Demotion
	// SlowHolders should hold no log, and be no homes (D14). Where not all can be spared, the first have priority (D13).
	SlowHolders []clustermap.Incarnation
	// DiskSpaces has the new level of each member whose level changes (R27).
	DiskSpaces map[clustermap.Incarnation]clustermap.DiskSpace
	// LostDisks names the nodes whose disks an operator declared lost (R8).
	LostDisks []string
	// AcceptedLoss has the partitions whose loss an operator has accepted, and the map has yet to record (M22).
	AcceptedLoss clustermap.PartitionSet
	// LeaderlessEpoch is the highest that a node has reported (R25).
	LeaderlessEpoch uint64
	// AbsentNodes has the last incarnations of the nodes that have left and may return, latest first (R19).
	// It is needed only with Removed.
	AbsentNodes []clustermap.Member
	// Coordinators names the nodes that are the last choice for replicas (R12).
	Coordinators []string
	// RaftQuorumSize coordinators run, since the leader does.
	RaftQuorumSize int
	// Unconfirmed lists the members that have not renewed their leases with this leader, or not recently.
	Unconfirmed []clustermap.Incarnation
	// RemovesLeader says that Removed has the leader's own node, which runs and will join again.
	RemovesLeader bool
	// FollowsManyDepartures says that few members remain, and several others have just left, as in a shutdown of all nodes.
	FollowsManyDepartures bool
	// IsOverloaded postpones the optional copies that add no zone (D4).
	IsOverloaded bool
	// ElapsedReplacementDelay comes from a ReplacementTimer. It shortens the
	// reservation of the replicas that were lost under an earlier leader.
	ElapsedReplacementDelay time.Duration
}

// Planner computes the changes of the map during one leader term. It is not
// safe for concurrent use.
type Planner struct {
	config     Config
	layout     *layout // nil until the cluster can be placed
	reports    syncReports
	logs       logPlanner
	budget     mapBudget
	overload   overloadTimer
	probations probations
	disks      diskReports

	rebalanceAt, repairAt time.Duration
	repairStep            int
	// conditions and slowHolders are those of the last call.
	conditions  conditions
	slowHolders []clustermap.Incarnation

	// plannedEpoch is the epoch that the last full pass examined. That pass
	// holds until wakeAt. No other epoch is examined before batchEndsAt.
	plannedEpoch        uint64
	wakeAt, batchEndsAt time.Duration
}

// conditions summarizes the input that can postpone a change, so that a new plan follows when it ends.
type conditions struct {
	isOverloaded, postponesWork bool
	// The counts are 0 without hasPostponedSet, because silent members would cause a pass in each tick of an overload.
	raftQuorumSize, unconfirmedCount int
	hasPostponedSet                  bool
	followsManyDepartures            bool
}

// NewPlanner returns a planner for one leader term.
func NewPlanner(config Config) *Planner {
	return &Planner{
		budget: mapBudget{-never}, overload: overloadTimer{-never, -never}, config: config, reports: syncReports{}, logs: newLogPlanner(config),
		probations: probations{}, disks: diskReports{epochs: map[clustermap.Incarnation]uint64{}, emptyStarts: map[clustermap.Incarnation]bool{}}, rebalanceAt: never, repairAt: never,
	}
}

// RecordSync records that from has copied partition under number (R5) or, if
// blocked is set, that its empty or old disk blocks the recovery (R8). It discards
// reports that do not match current (R2).
func (p *Planner) RecordSync(current *clustermap.Map, from clustermap.Incarnation, partition clustermap.PartitionID, number uint64, blocked bool) {
	if int(partition) >= len(current.Partitions) {
		return
	}
	state := current.Partitions[partition]
	copying := listCopyingReplicas(state)
	if number != state.ConfigNumber || !clustermap.HasReplica(copying, from) && (!blocked || !state.HasSets) {
		return
	}
	if p.reports.add(partition, number, from, blocked) && (blocked || p.reports.find(partition, number).isComplete(copying)) {
		p.wakeAt = 0
	}
}

// RecordLogReport takes the report in a member's renewal.
func (p *Planner) RecordLogReport(from clustermap.Incarnation, report *clustermap.LogReport) {
	p.logs.recordReport(from, report)
}

// RecordEmptyStart takes the report of a member whose process has started on an empty disk.
func (p *Planner) RecordEmptyStart(from clustermap.Incarnation) { p.disks.emptyStarts[from] = true }

// RecordDiskEpoch takes the durable epoch in a member's renewal.
func (p *Planner) RecordDiskEpoch(from clustermap.Incarnation, epoch uint64) {
	if epoch != 0 && p.disks.epochs[from] == 0 {
		p.wakeAt = 0 // Its sets may have been postponed.
	}
	p.disks.epochs[from] = epoch
}

// SetMinLogMemberCount replaces that field of the planner's Config.
func (p *Planner) SetMinLogMemberCount(count int) {
	config := p.config
	config.MinLogMemberCount = count
	p.logs = newLogPlanner(config)
}

// Plan returns the next change to current, or nil if there is none. If the
// delta does not commit, a later call computes an equivalent one.
func (p *Planner) Plan(current *clustermap.Map, input Input) *clustermap.Delta {
	p.observeConditions(input)
	p.disks.firstEpoch = cmp.Or(p.disks.firstEpoch, current.Epoch)
	if !p.budget.hasToken(input.Now) && !p.conditions.hasPostponedSet && !isUrgent(current, input) {
		return nil
	}
	delta := p.logs.plan(current, p.planMembersAndPartitions(current, input), input)
	if delta != nil {
		p.budget.recordChange(current, delta, pacedBatchFactor*p.config.BatchInterval, input.Now)
	}
	return delta
}

func (p *Planner) observeConditions(input Input) {
	observed := conditions{isOverloaded: input.IsOverloaded, postponesWork: p.overload.postponesWork(&p.config, input.IsOverloaded, input.Now)}
	if p.layout != nil && p.layout.hasPostponedSet {
		observed.raftQuorumSize, observed.unconfirmedCount, observed.hasPostponedSet = input.RaftQuorumSize, len(input.Unconfirmed), true
		observed.followsManyDepartures = input.FollowsManyDepartures
	}
	if observed != p.conditions || !slices.Equal(input.SlowHolders, p.slowHolders) {
		p.conditions, p.slowHolders, p.wakeAt = observed, input.SlowHolders, 0
	}
}

func (p *Planner) planMembersAndPartitions(current *clustermap.Map, input Input) *clustermap.Delta {
	delta := planMembers(current, input)
	if delta == nil {
		if len(input.LostDisks) == 0 && input.LeaderlessEpoch <= current.Settings.LeaderlessEpoch && !p.isDue(current.Epoch, input.Now) {
			return nil
		}
		delta = &clustermap.Delta{BaseEpoch: current.Epoch}
	}
	draft := mustApply(current, delta)
	draft.Settings.AbsentZones = PlanAbsentZones(current, delta, input.LostDisks, input.AbsentNodes)
	p.planPartitions(draft, input)
	for index, partition := range draft.Partitions {
		if partition != current.Partitions[index] {
			delta.Partitions = append(delta.Partitions, clustermap.PartitionChange{ID: clustermap.PartitionID(index), Partition: *partition})
		}
	}

	p.plannedEpoch = current.Epoch
	if len(delta.Removed)+len(delta.Members)+len(delta.Partitions) == 0 {
		p.wakeAt = min(p.rebalanceAt, p.repairAt, p.layout.findNextExpiry(input.Now))
		return nil
	}
	if draft.Settings != current.Settings {
		delta.Settings = new(draft.Settings)
	}
	p.wakeAt, p.batchEndsAt = 0, input.Now+p.config.BatchInterval
	return delta
}

func mustApply(current *clustermap.Map, delta *clustermap.Delta) *clustermap.Map {
	draft, err := current.Apply(delta)
	if err != nil {
		panic("placement: invalid delta: " + err.Error())
	}
	return draft
}

func (p *Planner) isDue(epoch uint64, now time.Duration) bool {
	if epoch == p.plannedEpoch {
		return now >= p.wakeAt
	}
	return now >= p.batchEndsAt
}

// planMembers returns the membership part of the delta, or nil if it is empty.
func planMembers(current *clustermap.Map, input Input) *clustermap.Delta {
	var removed []clustermap.Incarnation
	var members []clustermap.Member
	for _, incarnation := range input.Removed {
		if current.IsMember(incarnation) && !slices.Contains(removed, incarnation) {
			removed = append(removed, incarnation)
		}
	}
	for _, incarnation := range listChangedMembers(input) {
		member := current.FindMember(incarnation)
		if member == nil || slices.Contains(removed, incarnation) {
			continue
		}
		changed := *member
		changed.Draining = changed.Draining || slices.Contains(input.Draining, incarnation)
		changed.Decommissioning = changed.Decommissioning || slices.Contains(input.Decommissioning, incarnation)
		if demotion, found := input.Demotions[incarnation]; found {
			changed.Demotion = demotion
		}
		if space, found := input.DiskSpaces[incarnation]; found {
			changed.DiskSpace = space
		}
		if changed != *member {
			members = append(members, changed)
		}
	}
	incarnation := current.LastIncarnation
	for _, joiner := range input.Joiners {
		holder := current.FindMemberByName(joiner.Name)
		if holder != nil && !slices.Contains(removed, holder.Incarnation) ||
			slices.ContainsFunc(members, func(member clustermap.Member) bool { return member.Name == joiner.Name }) {
			continue
		}
		incarnation++
		members = append(members, clustermap.Member{
			Incarnation: incarnation, Name: joiner.Name, Zone: joiner.Zone, Address: joiner.Address, JoinEpoch: current.Epoch + 1,
			Process: joiner.Process, DiskEpoch: joiner.DiskEpoch, Demotion: joiner.Demotion, Ephemeral: joiner.IsEphemeral,
		})
	}
	if len(removed)+len(members) == 0 {
		return nil
	}
	return &clustermap.Delta{BaseEpoch: current.Epoch, Removed: removed, Members: members}
}

func listChangedMembers(input Input) []clustermap.Incarnation {
	incarnations := slices.AppendSeq(slices.Clone(input.Draining), maps.Keys(input.Demotions))
	incarnations = slices.AppendSeq(incarnations, maps.Keys(input.DiskSpaces))
	slices.Sort(incarnations)
	return slices.Compact(incarnations)
}

// planPartitions edits draft, the map of the next epoch. It replaces the
// *Partition values that change, because the current map shares them.
func (p *Planner) planPartitions(draft *clustermap.Map, input Input) {
	now := input.Now
	if !isPlaced(draft) && countServingMembers(draft) < max(1, int(draft.Settings.InitialNodeCount)) {
		return
	}
	// A first placement that did not commit may have chosen nodes that have since become coordinators (R12).
	if p.layout == nil || !isPlaced(draft) {
		p.layout = newLayout(p.config, draft, input)
		p.layout.disks = &p.disks
		p.resumeRepairs(draft, now)
	}
	for id, partition := range draft.Partitions {
		draft.Partitions[id] = recordFacts(draft, partition, p.reports.find(clustermap.PartitionID(id), partition.ConfigNumber), input.LostDisks)
	}
	if input.LeaderlessEpoch > draft.Settings.LeaderlessEpoch {
		draft.Settings.LeaderlessEpoch = input.LeaderlessEpoch
		for id, partition := range draft.Partitions {
			draft.Partitions[id] = partition.MarkOverdue()
		}
	}
	recordLosses(draft, input.AcceptedLoss, p.disks.emptyStarts)
	p.probations.update(&p.config, draft, now)
	assignOrphanedHomes(draft, p.probations, input.SlowHolders)
	if p.layout.update(draft, input) {
		p.rebalanceAt = min(p.rebalanceAt, now+p.config.RebalanceDelay)
	}
	if now >= p.rebalanceAt && draft.CountBlockedLogs() > 0 {
		// A new home grants nothing while any log has no tail (L10).
		p.rebalanceAt = now + p.config.RebalanceDelay
	}
	if now >= p.rebalanceAt {
		p.rebalanceAt = p.probations.findNextEnd()
		// Each move of a home stops its grants until the slowest member has reported (O8).
		if moveCount := p.layout.rebalance(now); p.conditions.postponesWork {
			p.rebalanceAt = now + p.config.RebalanceDelay
		} else if moveCount+rebalanceHomes(draft, p.probations, input.SlowHolders, max(1, p.config.MaxHomeMoves)) > 0 {
			p.rebalanceAt = now + p.config.RebalanceInterval
		}
	}
	if len(selectSlowHomes(draft, input.SlowHolders)) > 0 {
		p.rebalanceAt = min(p.rebalanceAt, now+p.config.RebalanceDelay) // No map shows when they recover.
	}
	p.layout.hasPostponedSet = false
	for id := range draft.Partitions {
		draft.Partitions[id] = p.layout.reviseSets(draft, id, &input)
	}
	p.layout.startMoves(draft, p.conditions, now)
	if now >= p.repairAt {
		maps.DeleteFunc(p.disks.emptyStarts, func(from clustermap.Incarnation, _ bool) bool { return !draft.IsMember(from) })
		maps.DeleteFunc(p.disks.epochs, func(from clustermap.Incarnation, _ uint64) bool { return !draft.IsMember(from) })
		startRepairs(draft, p.repairStep, &p.disks)
		if p.repairStep < len(draft.Partitions) {
			draft.Settings.RepairStep = uint32((p.repairStep + 1) % min(repairStepCount, len(draft.Partitions)))
		}
		p.repairStep = (p.repairStep + 1) % repairStepCount
		p.scheduleRepair(now)
	}
}

// resumeRepairs continues the previous leader's round at once, because only a repair
// makes the sync mark of an old disk outdated (R8, R9).
func (p *Planner) resumeRepairs(draft *clustermap.Map, now time.Duration) {
	if !isPlaced(draft) {
		// A start that varies with the epoch repairs every partition even if leaders are short-lived.
		p.repairStep = int(draft.Epoch % repairStepCount)
		p.scheduleRepair(now)
		return
	}
	if p.repairStep = int(draft.Settings.RepairStep); p.config.RepairInterval > 0 {
		p.repairAt = now
	}
}

func (p *Planner) scheduleRepair(now time.Duration) {
	if p.config.RepairInterval > 0 {
		p.repairAt = now + p.config.RepairInterval/repairStepCount
	}
}

// isPlaced reports whether the first placement has begun. One delta begins it
// for all partitions.
func isPlaced(m *clustermap.Map) bool { return m.Partitions[0].ConfigNumber > 0 }

// countServingMembers returns the number of stable members that are not draining.
func countServingMembers(m *clustermap.Map) int {
	count := 0
	for member := range m.ListStableMembers() {
		if !member.Draining {
			count++
		}
	}
	return count
}
