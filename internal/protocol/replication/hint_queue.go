package replication

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// This file orders the keys that await a hint, so that no backlog delays unrelated ones (H28).

// hintClass is the cause of a hint. Deadlines have one class for each magnitude of their time to live.
type hintClass uint8

const (
	eventClass hintClass = iota
	detachClass
	orphanClass
	firstDeadlineClass
)

const (
	// The deadlines of one interval of cohortMilliseconds form a cohort. So do all that are overdueRounds old when they are found.
	cohortMilliseconds, overdueRounds = 16, 10
	// A cohort with maxCohortKeys takes the keys of no further partition, and searches those when it is empty.
	maxCohortKeys = 4096
)

// cohortID names the keys that have become due together.
type cohortID struct {
	class hintClass
	// isFallback is set if this node is not the first voter of their partitions.
	isFallback bool
	// cause is the absent process, or the interval of the deadlines.
	cause int64
}

// getCohortID returns the cohort of a copy that has needed a hint since checkAt. dueAt is the result of getDueTime.
func (s *expirySweep) getCohortID(header versioned.Header, checkAt, dueAt int64) cohortID {
	process, holderDeadline := versioned.DecodeHolder(header.Holder)
	id := cohortID{class: detachClass, isFallback: dueAt < s.now, cause: int64(process | versioned.DecodeEventOwner(header.Holder))}
	switch {
	case checkAt != 0 && (checkAt == header.Deadline || checkAt == holderDeadline):
		timeToLive := max(0, checkAt-clustermap.ToClusterTime(header.Time))
		id.class, id.cause = firstDeadlineClass+hintClass(bits.Len64(uint64(timeToLive))), 0
		if checkAt > dueAt-s.voter.convertRounds(overdueRounds) {
			id.cause = checkAt / cohortMilliseconds
		}
	case header.Holder&(versioned.HolderPreloadBit|versioned.HolderEventsBit) != 0:
		id.class = eventClass
	}
	return id
}

// roundRobin has a queue of type V for each id that has waiting keys.
type roundRobin[K comparable, V any] struct {
	byID map[K]*V
	// order begins with the id whose turn it is.
	order []K
}

// getQueue creates the queue of id if there is none.
func (r *roundRobin[K, V]) getQueue(id K) *V {
	queue := r.byID[id]
	if queue == nil {
		if r.byID == nil {
			r.byID = map[K]*V{}
		}
		queue = new(V)
		r.byID[id], r.order = queue, append(r.order, id)
	}
	return queue
}

func (r *roundRobin[K, V]) getFirstQueue() *V { return r.byID[r.order[0]] }

// endTurn moves the first queue to the end, or removes it if isEmpty.
func (r *roundRobin[K, V]) endTurn(isEmpty bool) {
	if id := collections.TakeFirst(&r.order); !isEmpty {
		r.order = append(r.order, id)
	} else if delete(r.byID, id); len(r.order) == 0 {
		*r = roundRobin[K, V]{}
	}
}

// cohort has the keys of one cohortID that await their hint.
type cohort struct {
	keys []string
	// overflowed has the partitions with further keys, in ascending order.
	overflowed []clustermap.PartitionID
}

// hintQueue gives each class an equal share of the hints, and each cohort an equal share of its class.
type hintQueue struct {
	classes roundRobin[hintClass, roundRobin[cohortID, cohort]]
	random  rand.PCG
}

func (q *hintQueue) isEmpty() bool { return len(q.classes.order) == 0 }

func (q *hintQueue) addKey(id cohortID, key string) {
	c := q.classes.getQueue(id.class).getQueue(id)
	c.keys = append(c.keys, key)
}

// findFullCohort returns nil unless the cohort id has maxCohortKeys.
func (q *hintQueue) findFullCohort(id cohortID) *cohort {
	if cohorts := q.classes.byID[id.class]; cohorts != nil && cohorts.byID[id] != nil && len(cohorts.byID[id].keys) >= maxCohortKeys {
		return cohorts.byID[id]
	}
	return nil
}

// getFirstCohort requires a queue that is not empty.
func (q *hintQueue) getFirstCohort() (*cohort, cohortID) {
	cohorts := q.classes.getFirstQueue()
	return cohorts.getFirstQueue(), cohorts.order[0]
}

// endTurn follows the use of getFirstCohort.
func (q *hintQueue) endTurn() {
	cohorts := q.classes.getFirstQueue()
	first := cohorts.getFirstQueue()
	cohorts.endTurn(len(first.keys)+len(first.overflowed) == 0)
	q.classes.endTurn(len(cohorts.order) == 0)
}

// overflowIfFull reports whether the cohort id leaves the keys of partition to a later search.
func (q *hintQueue) overflowIfFull(id cohortID, partition clustermap.PartitionID) bool {
	c := q.findFullCohort(id)
	if c == nil {
		return false
	}
	if index, found := slices.BinarySearch(c.overflowed, partition); !found {
		c.overflowed = slices.Insert(c.overflowed, index, partition)
	}
	return true
}

// takeOverflowed chooses at random, or all voters would hint at the same keys at the same time.
func (c *cohort) takeOverflowed(random *rand.PCG) clustermap.PartitionID {
	index := int(random.Uint64() % uint64(len(c.overflowed)))
	partition := c.overflowed[index]
	c.overflowed = slices.Delete(c.overflowed, index, index+1)
	return partition
}

// maxHintGrowth is the largest factor by which a backlog widens the window of hints.
const maxHintGrowth = 16

// hintPace widens the window of hints while keys become due faster than they are hinted. The hints then take
// throughput from the writes that cause them. A single mass expiry widens it for only a round or two.
type hintPace struct {
	// growthShift is the logarithm of the factor.
	growthShift int
	// These count the keys of the current round, except for fallbacks.
	addedCount, removedCount int
}

// endRound aims at 1.25 to 2.5 removed keys for each added one.
func (p *hintPace) endRound(hasBacklog bool) {
	switch {
	case !hasBacklog || 2*p.removedCount > 5*p.addedCount:
		p.growthShift = max(p.growthShift-1, 0)
	case 4*p.removedCount < 5*p.addedCount && 1<<p.growthShift < maxHintGrowth:
		p.growthShift++
	}
	p.addedCount, p.removedCount = 0, 0
}

// GetHintGrowth returns the factor by which the owner of the Voter's shard should widen its window of hints.
func (v *Voter) GetHintGrowth() int { return 1 << v.expiry.pace.growthShift }
