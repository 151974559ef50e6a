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

// isWritable reports whether the holder of seat is a member whose disk has not failed.
func isWritable(m *clustermap.Map, seat clustermap.Seat) bool {
	member := m.FindMember(seat.Incarnation)
	return member != nil && !hasFailedDisk(member)
}

func listWritableSeats(m *clustermap.Map, seats []clustermap.Seat) []clustermap.Seat {
	return slices.DeleteFunc(slices.Clone(seats), func(seat clustermap.Seat) bool { return !isWritable(m, seat) })
}

func isDraining(member *clustermap.Member) bool    { return member.Draining }
func hasFailedDisk(member *clustermap.Member) bool { return member.Demotion.Has(clustermap.FailedDisk) }

func isGivingUpSeats(member *clustermap.Member) bool {
	return member.Draining || member.Demotion.ExcludesSeats()
}

func hasFailedSeat(m *clustermap.Map, seats []clustermap.Seat) bool {
	return hasSeatWhere(m, seats, hasFailedDisk)
}

// hasSeatWhere reports whether a member that matches holds one of seats.
func hasSeatWhere(m *clustermap.Map, seats []clustermap.Seat, matches func(*clustermap.Member) bool) bool {
	return slices.ContainsFunc(seats, func(seat clustermap.Seat) bool {
		member := m.FindMember(seat.Incarnation)
		return member != nil && matches(member)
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
