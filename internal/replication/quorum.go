package replication

import (
	"math/bits"

	"github.com/roamkv/roamkv/internal/clustermap"
)

// seatSet is a set of indexes into a slice of seats.
type seatSet uint64

// findSeat returns the set that holds only the seat of incarnation, if any.
func findSeat(seats []clustermap.Seat, incarnation clustermap.Incarnation) seatSet {
	for index := range seats {
		if seats[index].Incarnation == incarnation {
			return 1 << index
		}
	}
	return 0
}

func (s seatSet) contains(index int) bool { return s&(1<<index) != 0 }

func (s seatSet) count() int { return bits.OnesCount64(uint64(s)) }

// spansZones reports whether the seats in s lie in more than one zone.
func (s seatSet) spansZones(seats []clustermap.Seat) bool {
	first := bits.TrailingZeros64(uint64(s))
	for index := first + 1; index < len(seats); index++ {
		if s.contains(index) && seats[index].Zone != seats[first].Zone {
			return true
		}
	}
	return false
}

// isMajority reports whether s is a majority of seats. With needsTwoZones it
// must also span two zones, unless all of seats lie in one.
func (s seatSet) isMajority(seats []clustermap.Seat, needsTwoZones bool) bool {
	const allSeats = ^seatSet(0)
	return s.count() >= clustermap.WriteQuorumSize(len(seats)) &&
		(!needsTwoZones || s.spansZones(seats) || !allSeats.spansZones(seats))
}

// tally records the seats that replied under one configuration number (R2).
type tally struct {
	voters, next seatSet
}

func (t *tally) add(configuration *clustermap.Partition, from clustermap.Incarnation) {
	t.voters |= findSeat(configuration.Voters, from)
	t.next |= findSeat(configuration.Next, from)
}

func (t *tally) hasReadQuorum(configuration *clustermap.Partition) bool {
	return t.voters.count() >= clustermap.ReadQuorumSize(len(configuration.Voters))
}

func (t *tally) hasWriteQuorum(configuration *clustermap.Partition, needsTwoZones bool) bool {
	return t.voters.isMajority(configuration.Voters, needsTwoZones) &&
		(len(configuration.Next) == 0 || t.next.isMajority(configuration.Next, needsTwoZones))
}

// isServing reports whether quorums exist. They do not before the first
// reconfiguration commits, nor during a recovery (R8).
func isServing(configuration *clustermap.Partition) bool {
	return len(configuration.Voters) > 0 && !isRecovering(configuration)
}

func isRecovering(configuration *clustermap.Partition) bool {
	return len(configuration.RecoverySources) > 0
}
