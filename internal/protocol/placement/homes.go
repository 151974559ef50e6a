package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// minSlowHomeMemberCount is the size from which a slow home is replaced without a demotion (D14). In a
// smaller cluster, a rebuild takes over a sixteenth of each member's records, and stops as many grants.
const minSlowHomeMemberCount = 16

// homeTable lists the members that may be homes, and the partitions of each.
type homeTable struct {
	members    []clustermap.Incarnation // ascending
	partitions [][]int
	// receivers are the indexes of the members that may gain partitions.
	receivers []int
	// orphans are the partitions whose home is not in members.
	orphans []int
}

// rankHome is lowest for the members that should be homes. Demoted ones (D1), and
// then draining ones (M9), are homes only if there are no others.
func rankHome(member *clustermap.Member) int {
	switch {
	case member.Draining:
		return 2
	case member.Demotion.ExcludesHomes():
		return 1
	default:
		return 0
	}
}

// selectSlowHomes returns those of slow, the first with priority, that should be no homes (D14). At least half of the
// stable members remain. It returns none while a log has no tail, because a new home would grant nothing (L10).
func selectSlowHomes(draft *clustermap.Map, slow []clustermap.Incarnation) (selected []clustermap.Incarnation) {
	stableCount := draft.CountStableMembers()
	if len(slow) == 0 || stableCount < minSlowHomeMemberCount || draft.CountBlockedLogs() > 0 {
		return nil
	}
	remainingCount := 0
	for member := range draft.ListStableMembers() {
		remainingCount += countIf(rankHome(member) == 0)
	}
	for _, incarnation := range slow {
		if member := draft.FindMember(incarnation); member != nil && rankHome(member) == 0 && 2*(remainingCount-1) >= stableCount {
			selected, remainingCount = append(selected, incarnation), remainingCount-1
		}
	}
	return selected
}

func buildHomeTable(draft *clustermap.Map, onProbation probations, slow []clustermap.Incarnation) homeTable {
	var table homeTable
	bestRank := math.MaxInt
	for member := range draft.ListStableMembers() {
		if rank := rankHome(member); rank < bestRank {
			bestRank, table.members = rank, append(table.members[:0], member.Incarnation)
		} else if rank == bestRank {
			table.members = append(table.members, member.Incarnation)
		}
	}
	slowHomes := selectSlowHomes(draft, slow)
	table.members = slices.DeleteFunc(table.members, func(incarnation clustermap.Incarnation) bool { return slices.Contains(slowHomes, incarnation) })
	table.partitions, table.receivers = make([][]int, len(table.members)), onProbation.listReceivers(table.members)
	if draft.GetSizeFactor() > 1 {
		// Only some members get a partition, and each of those a report from all. Nodes that have joined together often share a host or a link.
		hashIncarnation := func(index int) uint64 { return rand.NewPCG(uint64(table.members[index]), 0).Uint64() }
		slices.SortFunc(table.receivers, func(a, b int) int { return cmp.Compare(hashIncarnation(a), hashIncarnation(b)) })
	}
	for id, partition := range draft.Partitions {
		if index, found := slices.BinarySearch(table.members, partition.Home); found {
			table.partitions[index] = append(table.partitions[index], id)
		} else {
			table.orphans = append(table.orphans, id)
		}
	}
	return table
}

// findExtremes returns the indexes of the receiver with the fewest partitions, and of the member with the most.
func (t *homeTable) findExtremes() (lightest, heaviest int) {
	for index, partitions := range t.partitions {
		if len(partitions) > len(t.partitions[heaviest]) {
			heaviest = index
		}
	}
	return slices.MinFunc(t.receivers, func(a, b int) int { return len(t.partitions[a]) - len(t.partitions[b]) }), heaviest
}

func (t *homeTable) assign(draft *clustermap.Map, id, memberIndex int) {
	t.partitions[memberIndex] = append(t.partitions[memberIndex], id)
	setHome(draft, id, t.members[memberIndex])
}

// assignOrphanedHomes gives a new home to each partition that needs one, and
// leaves the others alone (M4).
func assignOrphanedHomes(draft *clustermap.Map, onProbation probations, slow []clustermap.Incarnation) {
	table := buildHomeTable(draft, onProbation, slow)
	for _, id := range table.orphans {
		if len(table.members) > 0 {
			lightest, _ := table.findExtremes()
			table.assign(draft, id, lightest)
		} else if draft.Partitions[id].Home != 0 {
			setHome(draft, id, 0)
		}
	}
}

// rebalanceHomes moves up to maxMoves homes and returns the number moved.
func rebalanceHomes(draft *clustermap.Map, onProbation probations, slow []clustermap.Incarnation, maxMoves int) int {
	if countServingMembers(draft) == 0 {
		return 0
	}
	table := buildHomeTable(draft, onProbation, slow)
	for moveCount := range maxMoves {
		lightest, heaviest := table.findExtremes()
		partitions := table.partitions[heaviest]
		if len(partitions)-len(table.partitions[lightest]) <= 1 {
			return moveCount
		}
		table.assign(draft, partitions[0], lightest)
		table.partitions[heaviest] = partitions[1:]
	}
	return maxMoves
}

// PlanTermRenewals gives the homes of ending their next terms (M24). It returns nil if all have ended
// already, and while a log has no tail, because a home grants nothing in a new term until then (L10).
func PlanTermRenewals(current *clustermap.Map, ending []clustermap.HomeTermID) *clustermap.Delta {
	if len(ending) == 0 || current.CountBlockedLogs() > 0 {
		return nil
	}
	delta := &clustermap.Delta{BaseEpoch: current.Epoch}
	draft := mustApply(current, delta)
	for index, partition := range current.Partitions {
		if id := clustermap.PartitionID(index); slices.Contains(ending, clustermap.HomeTermID{Partition: id, Term: partition.HomeTerm}) {
			setHome(draft, index, partition.Home)
			delta.Partitions = append(delta.Partitions, clustermap.PartitionChange{ID: id, Partition: *draft.Partitions[index]})
		}
	}
	if len(delta.Partitions) == 0 {
		return nil
	}
	return delta
}

// setHome begins a new home term (M4).
func setHome(draft *clustermap.Map, id int, home clustermap.Incarnation) {
	partition := *draft.Partitions[id]
	if partition.HomeEpoch != draft.Epoch {
		partition.HomeTerm = max(partition.HomeTerm+1, draft.Settings.FirstHomeTerm)
	}
	partition.Home, partition.HomeEpoch = home, draft.Epoch
	draft.Partitions[id] = &partition
}
