package placement

import (
	"slices"

	"github.com/roamkv/roamkv/internal/clustermap"
)

// needsRecovery reports whether no read quorum of the voters is alive (R8).
func needsRecovery(m *clustermap.Map, partition *clustermap.Partition) bool {
	voterCount := len(partition.Voters)
	return voterCount > 0 && countLiveSeats(m, partition.Voters) < clustermap.ReadQuorumSize(voterCount)
}

// needsShrink reports whether exactly one of three voters was expelled (R7).
func needsShrink(m *clustermap.Map, partition *clustermap.Partition) bool {
	return len(partition.Voters) == replicaCount && countLiveSeats(m, partition.Voters) == replicaCount-1
}

// isHealthy reports whether all voters are alive and no reconfiguration is in progress.
func isHealthy(m *clustermap.Map, partition *clustermap.Partition) bool {
	return len(partition.Next) == 0 && len(partition.Voters) > 0 && areAllLive(m, partition.Voters)
}

func countLiveSeats(m *clustermap.Map, seats []clustermap.Seat) int {
	count := 0
	for _, seat := range seats {
		if m.IsMember(seat.Incarnation) {
			count++
		}
	}
	return count
}

func areAllLive(m *clustermap.Map, seats []clustermap.Seat) bool {
	return countLiveSeats(m, seats) == len(seats)
}

func listLiveSeats(m *clustermap.Map, seats []clustermap.Seat) []clustermap.Seat {
	return slices.DeleteFunc(slices.Clone(seats), func(seat clustermap.Seat) bool { return !m.IsMember(seat.Incarnation) })
}

func hasDrainingSeat(m *clustermap.Map, seats []clustermap.Seat) bool {
	return slices.ContainsFunc(seats, func(seat clustermap.Seat) bool {
		member := m.FindMember(seat.Incarnation)
		return member != nil && member.Draining
	})
}

// listReceivers returns the members of next that are not voters.
func listReceivers(voters, next []clustermap.Seat) []clustermap.Incarnation {
	var receivers []clustermap.Incarnation
	for _, seat := range next {
		if !clustermap.HasSeat(voters, seat.Incarnation) {
			receivers = append(receivers, seat.Incarnation)
		}
	}
	return receivers
}

func haveSameMembers(a, b []clustermap.Seat) bool {
	return len(a) == len(b) && len(listReceivers(a, b)) == 0
}

// appendSeat adds seat unless seats already has it or has maxCount entries.
func appendSeat(seats []clustermap.Seat, seat clustermap.Seat, maxCount int) []clustermap.Seat {
	if len(seats) >= maxCount || clustermap.HasSeat(seats, seat.Incarnation) {
		return seats
	}
	return append(seats, seat)
}
