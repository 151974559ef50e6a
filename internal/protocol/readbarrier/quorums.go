package readbarrier

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Quorums has the witnesses of one owner under one map (O25). Its methods are safe for concurrent use.
// It confirms nothing more once a later map is installed, because the echoes may then be from that map.
type Quorums struct {
	owner      clustermap.Incarnation
	clusterMap *clustermap.Map
	// log is that of the holders of the open log, or nil. An element of byPartition is nil for a configuration of format 5.
	log         *quorum
	byPartition []*quorum
	all         []*quorum
}

// quorum is the witnesses of one replica set, all of which must answer.
type quorum struct {
	witnesses []*witness
	// confirmed is the highest Ticket that all have echoed.
	confirmed atomic.Uint64
	// rounds is in order of ticket.
	rounds []round
	// newest is the last of rounds, or nil.
	newest atomic.Pointer[round]
}

type round struct {
	ticket Ticket
	done   chan struct{}
}

// endedRound is the Round of a ticket that is confirmed already.
var endedRound = func() Round {
	done := make(chan struct{})
	close(done)
	return done
}()

func selectQuorums(clusterMap *clustermap.Map, owner clustermap.Incarnation, getWitness func(clustermap.Incarnation) *witness) *Quorums {
	selected := &Quorums{owner: owner, clusterMap: clusterMap}
	if owner == 0 || !clusterMap.HasReadBarrier() {
		return selected
	}
	byMembers := make(map[[clustermap.ReplicaCount]clustermap.Incarnation]*quorum, len(clusterMap.Members)/clustermap.ReplicaCount)
	getQuorum := func(set []clustermap.Replica) *quorum {
		var members [clustermap.ReplicaCount]clustermap.Incarnation
		for index := range set {
			members[index] = set[index].Incarnation
		}
		slices.Sort(members[:])
		found := byMembers[members]
		if found == nil {
			found = newQuorum(set, owner, getWitness)
			byMembers[members], selected.all = found, append(selected.all, found)
		}
		return found
	}
	for _, log := range clusterMap.ListLogs(owner) {
		if !log.IsClosed {
			selected.log = getQuorum(log.Holders)
		}
	}
	selected.byPartition = make([]*quorum, len(clusterMap.Partitions))
	for index, partition := range clusterMap.Partitions {
		if partition.HasSets && partition.IsPlaced() {
			selected.byPartition[index] = getQuorum(partition.Voters)
		}
	}
	return selected
}

// newQuorum leaves out the owner, whose barrier has the node's newest map. If the owner is
// alone in set, it asks itself, because each delivery also checks the node's contact (M20).
func newQuorum(set []clustermap.Replica, owner clustermap.Incarnation, getWitness func(clustermap.Incarnation) *witness) *quorum {
	created := &quorum{witnesses: make([]*witness, 0, len(set))}
	for index := range set {
		if incarnation := set[index].Incarnation; incarnation != owner || len(set) == 1 {
			w := getWitness(incarnation)
			created.witnesses, w.quorums = append(created.witnesses, w), append(w.quorums, created)
		}
	}
	return created
}

// GetOwner returns the incarnation whose reads q confirms, or 0.
func (q *Quorums) GetOwner() clustermap.Incarnation { return q.owner }

// PrefersOneQuorum reports whether the reads of all partitions normally ask the same witnesses.
func (q *Quorums) PrefersOneQuorum() bool { return q.log != nil || len(q.all) == 1 }

// FindPartition returns the partition of key, unless its reads need the confirmation of format 5.
func (q *Quorums) FindPartition(key string) (partition clustermap.PartitionID, isCovered bool) {
	if q.byPartition == nil {
		return 0, false
	}
	partition = q.clusterMap.HashKey(key)
	return partition, q.CoversPartition(partition)
}

// CoversPartition is the second result of FindPartition.
func (q *Quorums) CoversPartition(partition clustermap.PartitionID) bool {
	return q.byPartition != nil && q.byPartition[partition] != nil
}

// listCandidates returns the quorums of which each suffices for partition, in order of preference. Either may be nil.
func (q *Quorums) listCandidates(partition clustermap.PartitionID) [2]*quorum {
	if q.byPartition == nil {
		return [2]*quorum{}
	}
	return [2]*quorum{q.log, q.byPartition[partition]}
}

// IsConfirmed reports whether the owner had no successor in partition at some time after ticket was taken.
func (q *Quorums) IsConfirmed(partition clustermap.PartitionID, ticket Ticket) bool {
	candidates := q.listCandidates(partition)
	return candidates[0].hasConfirmed(ticket) || candidates[1].hasConfirmed(ticket)
}

// FindOpenRound returns what Barrier.JoinRound has returned for ticket and the witnesses of partition, while
// that is their newest round. Otherwise it returns nil. Most reads thus need no lock to join one.
func (q *Quorums) FindOpenRound(partition clustermap.PartitionID, ticket Ticket) Round {
	for _, candidate := range q.listCandidates(partition) {
		if candidate == nil {
			continue
		}
		if newest := candidate.newest.Load(); newest != nil && newest.ticket == ticket {
			return newest.done
		}
	}
	return nil
}

func (q *quorum) hasConfirmed(ticket Ticket) bool {
	return q != nil && Ticket(q.confirmed.Load()) >= ticket
}

func (q *quorum) isLate() bool {
	return slices.ContainsFunc(q.witnesses, func(w *witness) bool { return w.isLate })
}

func (q *quorum) getLongestWait(now time.Duration) (longest time.Duration) {
	for _, w := range q.witnesses {
		longest = max(longest, w.getWait(now))
	}
	return longest
}

// advance follows an answer of a witness, and reports whether that confirms further tickets.
func (q *quorum) advance() (hasAdvanced bool) {
	lowest := Ticket(math.MaxUint64)
	for _, w := range q.witnesses {
		lowest = min(lowest, w.answered)
	}
	if q.hasConfirmed(lowest) {
		return false
	}
	q.confirmed.Store(uint64(lowest))
	q.endFirstRounds(q.countRoundsBelow(lowest + 1))
	return true
}

func (q *quorum) countRoundsBelow(ticket Ticket) (count int) {
	for count < len(q.rounds) && q.rounds[count].ticket < ticket {
		count++
	}
	return count
}

func (q *quorum) joinRound(ticket Ticket, stats *Stats) Round {
	if q.hasConfirmed(ticket) {
		return endedRound
	}
	index := q.countRoundsBelow(ticket)
	if index == len(q.rounds) || q.rounds[index].ticket != ticket {
		q.rounds = slices.Insert(q.rounds, index, round{ticket, make(chan struct{})})
		q.newest.Store(new(q.rounds[len(q.rounds)-1]))
		stats.Rounds++
	}
	return q.rounds[index].done
}

func (q *quorum) endRounds() { q.endFirstRounds(len(q.rounds)) }

func (q *quorum) endFirstRounds(count int) {
	if count > 0 && count == len(q.rounds) {
		q.newest.Store(nil)
	}
	for _, ended := range q.rounds[:count] {
		close(ended.done)
	}
	q.rounds = slices.Delete(q.rounds, 0, count)
}
