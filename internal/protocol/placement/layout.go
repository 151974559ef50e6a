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
	// reservedUntil is when an unavailable node's slots go to other nodes.
	reservedUntil time.Duration
	// isNew is set if the node had no replicas when the layout first saw it.
	isNew bool
	// load is the number of partitions assigned to the node.
	load int
	// lastPartition is the highest of those partitions, or 0.
	lastPartition int
	// isFormer is set if some assignment names the node as its former holder.
	isFormer bool
	// isSelected is set if the node should hold replicas (R12).
	isSelected bool
	// successor had no slots when it took the first of this node in the current pass.
	successor *node
}

func (n *node) isAvailable() bool { return n.canHoldReplicas() && !n.demotion.ExcludesReplicas() }

// canHoldReplicas is also true of a persistently slow or flapping node, which has the
// slots that no other node can take: an unreliable third copy is better than none (D1).
func (n *node) canHoldReplicas() bool {
	return n != nil && n.incarnation != 0 && !n.isDraining && !n.demotion.Has(clustermap.FailedDisk)
}

func (n *node) isHealthy() bool  { return n.isAvailable() && !n.demotion.DelaysQuorums() }
func (n *node) canReceive() bool { return n.isHealthy() && n.isSelected }
func (n *node) isSurplus() bool  { return n.isAvailable() && !n.isSelected && n.load > 0 }

// assignment names the nodes that should hold a partition.
type assignment struct {
	// slots holds nil for an empty slot.
	slots [replicaCount]*node
	// former was replaced in slots[formerSlot] while it was unavailable. Its
	// disk probably still has most of the data.
	former     *node
	formerSlot int
	// isFrozen is set while the partition waits for its voters' nodes (R8), so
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
	// needsThirdCopy is set while a decommissioning member holds one of the partitions (M9).
	needsThirdCopy bool
}

// layout assigns every partition to nodes.
type layout struct {
	config      Config
	assignments []assignment
	nodes       map[string]*node
	// unknown stands for the nodes that gave up replicas under an earlier leader.
	unknown *node

	// hasSplitTriples is set while lost nodes' slots are on nodes of other triples.
	hasSplitTriples bool
	// retireAt is when the surplus nodes lose their slots, and split triples are dissolved.
	retireAt time.Duration

	// zoneRule is that of the map of the last update.
	zoneRule clustermap.ZoneRule

	// update derives the remaining fields. receivers lists the nodes that are
	// available and selected, and demotedNodes those that get a slot if no receiver can.
	receivers, demotedNodes []*node
	groups                  []group
	groupSize               int
	// tripleCount is 0 unless the selection is to form disjoint triples (R15).
	tripleCount int
}

// newLayout adopts the placement of draft.
func newLayout(config Config, draft *clustermap.Map, input Input) *layout {
	reservedUntil := input.Now + config.ReplacementDelay
	l := &layout{
		config:      config,
		assignments: make([]assignment, len(draft.Partitions)),
		nodes:       map[string]*node{},
		unknown:     &node{reservedUntil: reservedUntil - input.ElapsedReplacementDelay},
		retireAt:    never,
	}
	for id, partition := range draft.Partitions {
		if partition.ConfigNumber == 0 {
			continue
		}
		slots := &l.assignments[id].slots
		replicas := partition.Voters
		if len(partition.Next) >= len(replicas) {
			replicas = partition.Next
		}
		replicas = slices.SortedFunc(slices.Values(replicas), func(a, b clustermap.Replica) int { return cmp.Compare(a.Name, b.Name) })
		for slot := range slots {
			slots[slot] = l.unknown
			if slot < len(replicas) {
				slots[slot] = l.registerNode(replicas[slot].Name, replicas[slot].Zone)
				slots[slot].isNew, slots[slot].reservedUntil = false, reservedUntil
			}
		}
	}
	return l
}

func (l *layout) registerNode(name, zone string) *node {
	registered := l.nodes[name]
	if registered == nil {
		registered = &node{name: name, nameHash: xxh3.HashString(name), isNew: true}
		l.nodes[name] = registered
	}
	registered.zone = zone
	return registered
}

// update follows the members of draft and fills empty slots. It reports whether
// the layout may have become unbalanced.
func (l *layout) update(draft *clustermap.Map, input Input) bool {
	l.zoneRule = draft.GetZoneRule()
	isChanged := l.updateNodes(draft, input.Now)
	l.computeLoads()
	isChanged = l.selectNodes(draft, input) || isChanged
	for id, partition := range draft.Partitions {
		isFrozen := needsRecovery(draft, partition) && l.listRecoverySources(partition) == nil
		isChanged = isChanged || isFrozen != l.assignments[id].isFrozen
		l.assignments[id].isFrozen = isFrozen
	}
	l.buildGroups()
	if l.hasCompleteTriples() && l.assignments[0] == (assignment{}) {
		l.placeOnTriples()
	}
	hasDecommissioningMember := slices.ContainsFunc(draft.Members, func(member clustermap.Member) bool { return member.Decommissioning })
	for index := range l.groups {
		g := &l.groups[index]
		g.needsThirdCopy = hasDecommissioningMember && slices.ContainsFunc(draft.Partitions[g.first:g.first+g.size], func(partition *clustermap.Partition) bool {
			return hasReplicaWhere(draft, partition.Voters, isDecommissioning) || hasReplicaWhere(draft, partition.Next, isDecommissioning)
		})
		isChanged = l.fillEmptySlots(g, input.Now) || isChanged
	}
	return isChanged
}

func (l *layout) updateNodes(draft *clustermap.Map, now time.Duration) (isChanged bool) {
	for _, known := range l.nodes {
		// A delta that did not commit may have given the incarnation to another name.
		if member := draft.FindMember(known.incarnation); known.incarnation != 0 && (member == nil || member.Name != known.name) {
			known.incarnation, known.isDraining, known.reservedUntil = 0, false, now+l.config.ReplacementDelay
			isChanged = true
		}
	}
	for _, member := range draft.Members {
		known := l.registerNode(member.Name, member.Zone)
		if known.incarnation != member.Incarnation || known.isDraining != member.Draining {
			known.incarnation, known.isDraining, known.reservedUntil = member.Incarnation, member.Draining, now+l.config.DrainDelay
			isChanged = true
		}
		known.process = member.GetProcess()
		demotion := member.Demotion &^ clustermap.Saturated // That reason moves no replica.
		isChanged = isChanged || known.demotion != demotion
		if known.demotion = demotion; known.demotion.ExcludesReplicas() || member.Decommissioning {
			known.reservedUntil = min(known.reservedUntil, now)
		}
	}
	return isChanged
}

// computeLoads recomputes the loads, and forgets the absent nodes that no
// assignment mentions.
func (l *layout) computeLoads() {
	l.unknown.load = 0
	for _, known := range l.nodes {
		known.load, known.lastPartition, known.isFormer, known.successor = 0, 0, false, nil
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

// fillEmptySlots replaces the unavailable nodes of g. It honours a reservation
// only if two other nodes can serve the partitions meanwhile (R7, R19), and no
// decommissioning member waits for three (M9).
func (l *layout) fillEmptySlots(g *group, now time.Duration) (isChanged bool) {
	if g.isFrozen {
		return false
	}
	for slot, holder := range g.slots {
		var replacement *node
		switch {
		case holder.isAvailable():
		case holder == nil || now >= holder.reservedUntil || g.needsThirdCopy || !l.hasHealthyQuorum(&g.assignment):
			if replacement = l.chooseSuccessor(g, slot); replacement == nil && !holder.canHoldReplicas() {
				replacement = l.chooseDemotedNode(g)
			}
		case holder == l.unknown:
			replacement = l.chooseNewNode(g, slot)
		}
		if replacement == nil || l.losesSecondZone(&g.assignment, slot, replacement) ||
			holder.canHoldReplicas() && g.countZoneConflicts(slot, replacement) > g.countZoneConflicts(slot, holder) {
			continue
		}
		if holder != nil && holder != l.unknown {
			g.former, g.formerSlot = holder, slot
		}
		l.assignSlot(g, slot, replacement)
		isChanged = true
	}
	return isChanged
}

// chooseSuccessor is chooseNode, except that a node without slots takes all those
// of one holder. Triples thus stay disjoint when several nodes are lost at once.
func (l *layout) chooseSuccessor(g *group, slot int) *node {
	holder, best := g.slots[slot], l.chooseNode(g, slot)
	if l.tripleCount == 0 || holder == nil || best == nil {
		return best
	}
	if holder == l.unknown {
		holder = g.slots[0] // Any known node identifies the triple.
	}
	if successor := holder.successor; successor != nil && g.countZoneConflicts(slot, successor) <= g.countZoneConflicts(slot, best) &&
		!slices.Contains(g.slots[:], successor) {
		return successor
	}
	for _, candidate := range l.receivers {
		if candidate.load == 0 && candidate.zone == holder.zone && g.countZoneConflicts(slot, candidate) == 0 {
			best = candidate // Another triple may be unable to use this zone.
			break
		}
	}
	if best.load == 0 {
		holder.successor = best
	} else {
		l.hasSplitTriples = true
	}
	return best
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

// chooseDemotedNode returns a demoted node that g lacks and that can hold replicas, or nil.
func (l *layout) chooseDemotedNode(g *group) *node {
	for _, candidate := range l.demotedNodes {
		if !slices.Contains(g.slots[:], candidate) {
			return candidate
		}
	}
	return nil
}

// chooseNewNode returns a node that may be the unknown holder of the slot
// coming back, or nil.
func (l *layout) chooseNewNode(g *group, slot int) *node {
	fairLoad := l.computeFairLoad()
	for _, candidate := range l.receivers {
		if candidate.isNew && candidate.load < fairLoad &&
			!slices.Contains(g.slots[:], candidate) && g.countZoneConflicts(slot, candidate) == 0 {
			return candidate
		}
	}
	return nil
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
	g.slots[slot] = holder
	if g.former == holder {
		g.former, g.formerSlot = nil, 0
	}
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
	for _, deadline := range []time.Duration{l.unknown.reservedUntil, l.retireAt} {
		if deadline > now {
			earliest = min(earliest, deadline)
		}
	}
	for _, known := range l.nodes {
		if !known.isAvailable() && known.reservedUntil > now {
			earliest = min(earliest, known.reservedUntil)
		}
	}
	return earliest
}

// listRecoverySources returns the nodes of the partition's voters (R8). While one whose
// disk is not declared lost is absent, only continuous voters can do without it. A disk
// that returns although it was declared lost is a source like any other.
func (l *layout) listRecoverySources(partition *clustermap.Partition) []*node {
	var sources []*node
	for _, replica := range partition.Voters {
		if known := l.nodes[replica.Name]; known != nil && known.incarnation != 0 {
			sources = append(sources, known)
		} else if !replica.DiskLost {
			return l.listContinuousQuorum(partition)
		}
	}
	return sources
}

// listContinuousQuorum returns the members whose processes have run since they became
// voters, so that their disks cannot be old. It returns nil unless they are a read quorum.
func (l *layout) listContinuousQuorum(partition *clustermap.Partition) []*node {
	var continuous []*node
	for _, replica := range partition.Voters {
		if known := l.nodes[replica.Name]; known != nil && known.incarnation != 0 && known.process <= replica.Incarnation {
			continuous = append(continuous, known)
		}
	}
	if len(continuous) < clustermap.ReadQuorumSize(len(partition.Voters)) {
		return nil
	}
	return continuous
}
