package events

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// subscriber is a member whose clients take events.
type subscriber struct {
	member clustermap.Incarnation
	// hasCredit allows one batch. creditedAt is when it was last set.
	hasCredit  bool
	creditedAt time.Duration
	// failedAt is when an event last went unacknowledged there. Any acknowledgement resets it to 0.
	failedAt time.Duration
}

// subscriberList chooses the recipient of each batch by what became of earlier ones (N12).
// It has the node itself first, and the others in the order of their credits.
type subscriberList []subscriber

func (s *subscriberList) addCredit(member clustermap.Incarnation, isLocal bool, now time.Duration) {
	credited := subscriber{member: member, hasCredit: true, creditedAt: now}
	if index := s.findIndex(member); index >= 0 {
		credited.failedAt = (*s)[index].failedAt
		*s = slices.Delete(*s, index, index+1)
	}
	if isLocal {
		*s = slices.Insert(*s, 0, credited)
	} else {
		*s = append(*s, credited)
	}
}

func (s *subscriberList) findIndex(member clustermap.Incarnation) int {
	return slices.IndexFunc(*s, func(listed subscriber) bool { return listed.member == member })
}

func (s *subscriberList) removeCredit(member clustermap.Incarnation) {
	if index := s.findIndex(member); index >= 0 {
		(*s)[index].hasCredit = false
	}
}

func (s *subscriberList) setFailureTime(member clustermap.Incarnation, failedAt time.Duration) {
	if index := s.findIndex(member); index >= 0 {
		(*s)[index].failedAt = failedAt
	}
}

// removeInactive forgets the former members, and those whose last credit was given before cutoff and is used.
func (s *subscriberList) removeInactive(clusterMap *clustermap.Map, cutoff time.Duration) {
	*s = slices.DeleteFunc(*s, func(listed subscriber) bool {
		return !listed.hasCredit && listed.creditedAt < cutoff || !clusterMap.IsMember(listed.member)
	})
}

// findCredited returns the first member with a credit and no failure after maxFailedAt, or 0.
func (s *subscriberList) findCredited(maxFailedAt time.Duration) clustermap.Incarnation {
	for _, listed := range *s {
		if listed.hasCredit && listed.failedAt <= maxFailedAt {
			return listed.member
		}
	}
	return 0
}

// getEarliestFailure returns 0 unless every subscriber has failed.
func (s *subscriberList) getEarliestFailure() (earliest time.Duration) {
	for index, listed := range *s {
		if index == 0 || listed.failedAt < earliest {
			earliest = listed.failedAt
		}
	}
	return earliest
}
