package placement

import (
	"cmp"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// minGroupsPerNode sets the group size, so that a node holds 8 to 16 groups.
// Each group adds at most two peers (R10), and loads differ by at most one group.
const minGroupsPerNode = 8

// node is a disk, known by name because it outlives incarnations.
type node struct {
	name, zone string
	nameHash   uint64
	// incarnation is 0 while the node is not a member.
	incarnation, process clustermap.Incarnation
	isDraining           bool
	demotion             clustermap.Demotion
	diskSpace            clustermap.DiskSpace
	// isReturning is set by markReturningNodes.
	isReturning bool
	// reservedUntil is when the slots of a node that is not healthy go to other nodes.
	reservedUntil time.Duration
	// load is the number of partitions assigned to the node, and substituteLoad of those in which it is a substitute.
	load, substituteLoad int
	// lastPartition is the highest of those partitions, or 0.
	lastPartition int
	// isFormer is set if some assignment names the node as its former holder.
	isFormer bool
	// isSelected is set if the node should hold replicas (R12).
	isSelected    bool
	isCoordinator bool
	// successor was idle when it became the first substitute of this node.
	successor *node
}

func (n *node) isAvailable() bool { return n.canHoldReplicas() && !n.demotion.ExcludesReplicas() }

// canHoldReplicas is also true of a persistently slow or flapping node, which has the
// slots that no other node can take (D1).
func (n *node) canHoldReplicas() bool { return n.isWritable() && !n.isDraining }

func (n *node) isWritable() bool {
	return n != nil && n.incarnation != 0 && !n.demotion.Has(clustermap.FailedDisk)
}

func (n *node) makeReplica() clustermap.Replica {
	return clustermap.Replica{Incarnation: n.incarnation, Name: n.name, Zone: n.zone}
}

// isTolerable reports whether writes should rather wait for n than have fewer copies or zones.
func (n *node) isTolerable() bool {
	return n.canHoldReplicas() && !isSlow(n.demotion)
}

func (n *node) isHealthy() bool  { return n.isAvailable() && !n.demotion.ExcludesSets() }
func (n *node) isIdle() bool     { return n.load+n.substituteLoad == 0 }
func (n *node) canReceive() bool { return n.isHealthy() && n.isSelected }
func (n *node) isSurplus() bool  { return n.isAvailable() && !n.isSelected && n.load > 0 }

// assignment names the nodes that should hold a partition.
type assignment struct {
	// slots holds nil for an empty slot.
	slots [replicaCount]*node
	// substitutes holds nil unless the node in that slot should take no writes.
	substitutes [replicaCount]*node
	// former was replaced in slots[formerSlot] while it was unavailable. Its
	// disk probably still has most of the data.
	former     *node
	formerSlot int
	// isFrozen is set while the partition waits for the nodes of one of its sets (R8), so
	// that a slow restart of the cluster moves no data.
	isFrozen bool
}

func (a *assignment) countAvailable() int { return a.countHolders((*node).isAvailable) }

func (a *assignment) countHolders(matches func(*node) bool) int {
	count := 0
	for _, holder := range a.slots {
		if matches(holder) {
			count++
		}
	}
	return count
}

// group is a run of partitions with one assignment. It moves as a whole.
type group struct {
	assignment
	first, size int
}

// layout assigns every partition to nodes.
type layout struct {
	config      Config
	assignments []assignment
	nodes       map[string]*node
	disks       *diskReports

	// retireAt is when the surplus nodes lose their slots.
	retireAt time.Duration

	// hasPostponedSet is set if the last pass opened no set because its members may have stopped.
	hasPostponedSet bool

	// hasNodeWithLowSpace is set if any member has less than clustermap.SpaceAmple.
	hasNodeWithLowSpace bool

	// zoneRule is that of the map of the last update.
	zoneRule clustermap.ZoneRule

	// update derives the remaining fields. receivers lists those of healthyNodes
	// that are selected.
	healthyNodes, receivers []*node
	groups                  []group
	groupSize               int
	// healthyNodePerZone has one of healthyNodes from each of their first replicaCount zones, which is more than two voters can occupy.
	healthyNodePerZone []*node
	// tripleCount is 0 unless the selection is to form disjoint triples (R15).
	tripleCount int
}

// newLayout adopts the placement of draft. While a copy is deferred, the nodes of the
// last copy have the slots, and the newcomers in the open set are their substitutes.
func newLayout(config Config, draft *clustermap.Map, input Input) *layout {
	l := &layout{config: config, assignments: make([]assignment, len(draft.Partitions)), nodes: map[string]*node{}, retireAt: never}
	adoptNode := func(replica clustermap.Replica) *node {
		adopted := l.registerNode(replica.Name, replica.Zone)
		adopted.reservedUntil = input.Now + config.ReplacementDelay - input.ElapsedReplacementDelay
		return adopted
	}
	for id, partition := range draft.Partitions {
		holders, assigned := partition.Voters, &l.assignments[id]
		if isCopyDeferred(partition) {
			holders = partition.GetCopiedSet()
		} else if len(partition.Next) >= len(holders) {
			holders = partition.Next
		}
		newcomers := slices.DeleteFunc(slices.Clone(partition.Voters), func(voter clustermap.Replica) bool { return hasNode(holders, voter.Name) })
		for slot, holder := range slices.SortedFunc(slices.Values(holders), func(a, b clustermap.Replica) int { return cmp.Compare(a.Name, b.Name) }) {
			assigned.slots[slot] = adoptNode(holder)
			if isCopyDeferred(partition) && len(newcomers) > 0 && !hasNode(partition.Voters, holder.Name) {
				index := max(0, slices.IndexFunc(newcomers, func(newcomer clustermap.Replica) bool { return newcomer.Zone == holder.Zone }))
				assigned.substitutes[slot] = adoptNode(newcomers[index])
				newcomers = slices.Delete(newcomers, index, index+1)
			}
		}
	}
	return l
}

func (l *layout) registerNode(name, zone string) *node {
	registered := l.nodes[name]
	if registered == nil {
		registered = &node{name: name, nameHash: xxh3.HashString(name)}
		l.nodes[name] = registered
	}
	registered.zone = zone
	return registered
}

// update follows the members of draft, and gives every slot a node that takes its writes. It reports
// whether the layout may have become unbalanced.
func (l *layout) update(draft *clustermap.Map, input Input) bool {
	l.zoneRule = draft.GetZoneRule()
	isChanged := l.updateNodes(draft, input)
	l.markReturningNodes(draft)
	isChanged = l.freezeAssignments(draft, input.Now) || isChanged
	isChanged = l.reviewSubstitutes(input.Now) || isChanged
	isChanged = l.restoreRestartedNodes(draft) || isChanged
	isChanged = l.regroup(draft, input.Now) || isChanged
	if l.hasCompleteTriples() && l.assignments[0] == (assignment{}) {
		l.placeOnTriples()
	}
	for index := range l.groups {
		isChanged = l.fillEmptySlots(&l.groups[index]) || isChanged
		l.addSubstitutes(&l.groups[index], input.Now)
	}
	// The substitute of a node without a reservation takes its slot at once.
	if l.reviewSubstitutes(input.Now) {
		l.regroup(draft, input.Now)
		return true
	}
	return isChanged
}

// regroup derives the loads, the selection and the groups from the assignments.
func (l *layout) regroup(draft *clustermap.Map, now time.Duration) (isChanged bool) {
	l.computeLoads()
	isChanged = l.selectNodes(draft, now)
	l.buildGroups()
	return isChanged
}

// freezeAssignments marks the partitions that wait for nodes. When such a wait ends, the
// nodes that are still absent get a whole reservation, since they are probably starting too.
func (l *layout) freezeAssignments(draft *clustermap.Map, now time.Duration) (isChanged bool) {
	for id, partition := range draft.Partitions {
		assigned := &l.assignments[id]
		if isFrozen := l.awaitsSources(draft, partition); isFrozen != assigned.isFrozen {
			assigned.isFrozen, isChanged = isFrozen, true
			for _, holder := range assigned.slots {
				if holder != nil && holder.incarnation == 0 {
					holder.reservedUntil = now + l.config.ReplacementDelay
				}
			}
		}
	}
	return isChanged
}

func (l *layout) awaitsSources(draft *clustermap.Map, partition *clustermap.Partition) bool {
	if !partition.HasSets {
		return needsRecovery(draft, partition) && l.listRecoverySources(partition) == nil
	}
	return partition.IsPlaced() && !draft.CanRead(partition)
}

func (l *layout) updateNodes(draft *clustermap.Map, input Input) (isChanged bool) {
	now := input.Now
	for _, known := range l.nodes {
		// A delta that did not commit may have given the incarnation to another name.
		if member := draft.FindMember(known.incarnation); known.incarnation != 0 && (member == nil || member.Name != known.name || !member.IsStable()) {
			known.incarnation, known.isDraining, known.reservedUntil = 0, false, now+l.config.ReplacementDelay
			known.diskSpace = clustermap.SpaceAmple
			isChanged = true
		}
	}
	l.hasNodeWithLowSpace = false
	sharesDiskSpace := draft.SharesDiskSpace()
	for member := range draft.ListStableMembers() {
		known := l.registerNode(member.Name, member.Zone)
		if known.diskSpace = clustermap.SpaceAmple; sharesDiskSpace && member.DiskSpace != clustermap.SpaceAmple {
			known.diskSpace, l.hasNodeWithLowSpace = member.DiskSpace, true
		}
		if known.incarnation != member.Incarnation || known.isDraining != member.Draining {
			known.incarnation, known.isDraining, known.reservedUntil = member.Incarnation, member.Draining, now+l.config.DrainDelay
			isChanged = true
		}
		known.process, known.isCoordinator = member.GetProcess(), slices.Contains(input.Coordinators, member.Name)
		if !known.demotion.ExcludesSets() && member.Demotion.ExcludesSets() && !member.Draining {
			known.reservedUntil = now + l.config.RetirementDelay
		}
		isChanged = isChanged || known.demotion != member.Demotion
		if known.demotion = member.Demotion; known.demotion.ExcludesReplicas() || member.Decommissioning {
			known.reservedUntil = min(known.reservedUntil, now)
		}
	}
	return isChanged
}

// computeLoads recomputes the loads, and forgets the absent nodes that no
// assignment mentions.
func (l *layout) computeLoads() {
	for _, known := range l.nodes {
		known.load, known.substituteLoad, known.lastPartition, known.isFormer, known.successor = 0, 0, 0, false, nil
	}
	for id, assigned := range l.assignments {
		if assigned.former != nil {
			assigned.former.isFormer = true
		}
		for _, holder := range assigned.slots {
			if holder != nil {
				holder.load, holder.lastPartition = holder.load+1, id
			}
		}
	}
	for id := range l.assignments {
		for slot, substitute := range l.assignments[id].substitutes {
			if substitute == nil {
				continue
			}
			if holder := l.assignments[id].slots[slot]; substitute.isIdle() && holder.successor == nil {
				holder.successor = substitute
			}
			substitute.substituteLoad++
		}
	}
	maps.DeleteFunc(l.nodes, func(_ string, known *node) bool {
		return known.incarnation == 0 && known.load == 0 && !known.isFormer
	})
}

// buildGroups recomputes the groups. Their sizes are powers of two, so that
// growth of the cluster splits groups and moves nothing by itself.
func (l *layout) buildGroups() {
	l.groupSize = 1 << (bits.Len(uint(max(1, l.computeFairLoad()/minGroupsPerNode))) - 1)
	l.groups = l.groups[:0]
	for id, assigned := range l.assignments {
		if id%l.groupSize == 0 || assigned != l.assignments[id-1] {
			l.groups = append(l.groups, group{assignment: assigned, first: id})
		}
		l.groups[len(l.groups)-1].size++
	}
}

func (l *layout) computeFairLoad() int {
	return replicaCount * len(l.assignments) / max(replicaCount, len(l.receivers))
}

// fillEmptySlots serves a new partition, and one that has had fewer than three voters.
func (l *layout) fillEmptySlots(g *group) (isChanged bool) {
	for slot, holder := range g.slots {
		if holder != nil || g.isFrozen {
			continue
		}
		if receiver := l.chooseNode(g, slot); receiver != nil && l.mayReplace(&g.assignment, slot, receiver) {
			l.assignSlot(g, slot, receiver)
			isChanged = true
		}
	}
	return isChanged
}

// mayReplace reports whether replacement can take the slot. A demoted node keeps it if that saves a zone.
func (l *layout) mayReplace(a *assignment, slot int, replacement *node) bool {
	holder := a.slots[slot]
	return !l.losesSecondZone(a, slot, replacement) &&
		(!holder.canHoldReplicas() || a.countZoneConflicts(slot, replacement) <= a.countZoneConflicts(slot, holder))
}

// chooseNode returns the best node for a slot of g, or nil. It prefers an
// unused zone, then a low load. The search starts at a pseudorandom index, so
// that the groups of one node have different peers and are copied in parallel
// after its loss.
func (l *layout) chooseNode(g *group, slot int) *node {
	var best *node
	var bestConflicts int
	start, _ := bits.Mul64(rand.NewPCG(uint64(g.first), uint64(slot)).Uint64(), uint64(len(l.receivers)))
	for _, candidates := range [][]*node{l.receivers[start:], l.receivers[:start]} {
		for _, candidate := range candidates {
			if best != nil && bestConflicts == 0 && candidate.load >= best.load || slices.Contains(g.slots[:], candidate) {
				continue
			}
			conflicts := g.countZoneConflicts(slot, candidate)
			if best == nil || cmp.Or(conflicts-bestConflicts, candidate.load-best.load) < 0 {
				best, bestConflicts = candidate, conflicts
			}
		}
	}
	return best
}

// countZoneConflicts scores the other slots in the zone of candidate. An
// available node counts double, because it certainly stays.
func (a *assignment) countZoneConflicts(slot int, candidate *node) int {
	conflicts := 0
	for index, holder := range a.slots {
		if index != slot && holder != nil && holder.zone == candidate.zone {
			conflicts++
			if holder.isAvailable() {
				conflicts++
			}
		}
	}
	return conflicts
}

func (l *layout) assignSlot(g *group, slot int, holder *node) {
	if previous := g.slots[slot]; previous != nil {
		previous.load -= g.size
	}
	holder.load += g.size
	g.setHolder(slot, holder)
	l.storeAssignment(g)
}

func (a *assignment) setHolder(slot int, holder *node) {
	a.slots[slot], a.substitutes[slot] = holder, nil
	if index := slices.Index(a.substitutes[:], holder); index >= 0 {
		a.substitutes[index] = nil
	}
	if a.former == holder {
		a.former, a.formerSlot = nil, 0
	}
}

func (l *layout) storeAssignment(g *group) {
	for id := g.first; id < g.first+g.size; id++ {
		l.assignments[id] = g.assignment
	}
}

// findNextExpiry returns the time at which the next reservation ends, or surplus
// nodes retire.
func (l *layout) findNextExpiry(now time.Duration) time.Duration {
	earliest := never
	if l == nil {
		return earliest
	}
	if l.retireAt > now {
		earliest = l.retireAt
	}
	for _, known := range l.nodes {
		if known.isReserved(now) {
			earliest = min(earliest, known.reservedUntil)
		}
	}
	return earliest
}
