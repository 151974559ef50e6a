package events

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// subscriberID names those clients of a member that take the events of one scope. The zero value is nobody.
type subscriberID struct {
	member clustermap.Incarnation
	scope  clientapi.KeyScope
}

type subscriber struct {
	subscriberID
	// hasCredit allows one batch. creditedAt is when it was last set.
	hasCredit  bool
	creditedAt time.Duration
	// failedAt is when an event last went unacknowledged there. Any acknowledgement resets it to 0.
	failedAt time.Duration
}

// subscriberList chooses the recipient of each batch by what became of earlier ones (N12).
// It has the node itself first, and the others in the order of their credits.
type subscriberList []subscriber

func (s *subscriberList) addCredit(id subscriberID, isLocal bool, now time.Duration) {
	credited := subscriber{subscriberID: id, hasCredit: true, creditedAt: now}
	if index := s.findIndex(id); index >= 0 {
		credited.failedAt = (*s)[index].failedAt
		*s = slices.Delete(*s, index, index+1)
	}
	if isLocal {
		*s = slices.Insert(*s, 0, credited)
	} else {
		*s = append(*s, credited)
	}
}

func (s *subscriberList) findIndex(id subscriberID) int {
	return slices.IndexFunc(*s, func(listed subscriber) bool { return listed.subscriberID == id })
}

func (s *subscriberList) removeCredit(id subscriberID) {
	if index := s.findIndex(id); index >= 0 {
		(*s)[index].hasCredit = false
	}
}

func (s *subscriberList) setFailureTime(id subscriberID, failedAt time.Duration) {
	if index := s.findIndex(id); index >= 0 {
		(*s)[index].failedAt = failedAt
	}
}

// removeInactive forgets the former members, and those whose last credit was given before cutoff and is used.
func (s *subscriberList) removeInactive(clusterMap *clustermap.Map, cutoff time.Duration) {
	*s = slices.DeleteFunc(*s, func(listed subscriber) bool {
		return !listed.hasCredit && listed.creditedAt < cutoff || !clusterMap.IsMember(listed.member)
	})
}

// findCredited returns the first subscriber of g with a credit and no failure after maxFailedAt, or zero.
func (s *subscriberList) findCredited(g *group, maxFailedAt time.Duration) subscriberID {
	for _, listed := range *s {
		if listed.hasCredit && listed.failedAt <= maxFailedAt && listed.mayTakeGroup(g) {
			return listed.subscriberID
		}
	}
	return subscriberID{}
}

// getEarliestFailure returns 0 unless every subscriber of g has failed.
func (s *subscriberList) getEarliestFailure(g *group) (earliest time.Duration) {
	isFirst := true
	for _, listed := range *s {
		if listed.mayTakeGroup(g) && (isFirst || listed.failedAt < earliest) {
			earliest, isFirst = listed.failedAt, false
		}
	}
	return earliest
}

func (id subscriberID) mayTakeGroup(g *group) bool { return id.scope.ContainsKey(g.prefix) }
