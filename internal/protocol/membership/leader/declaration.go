package leader

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
)

// This file is the leader's side of M20: a declaration of a lost disk takes effect
// only once the node, if it still runs, has lost contact.

// contactWait is the progress of one declaration.
type contactWait struct {
	// holder is the member that has the declared name, or 0. The map of epoch shows
	// that all other incarnations of that name have ended.
	holder clustermap.Incarnation
	epoch  uint64
	// endsAt, in lease table time, is 0 until enough members have that map.
	endsAt time.Duration
}

// getRequiredWitnessCount returns how many stable members must know of an expulsion, so that
// the others are no majority of any map that an expelled voter or holder can have.
func getRequiredWitnessCount(current *clustermap.Map) int {
	return (max(int(current.Settings.PeakMemberCount), current.CountStableMembers()) + 1) / 2
}

// hasLostContact advances wait, and reports whether no expelled incarnation of name takes data messages any more.
func (l *Leader) hasLostContact(name string, wait *contactWait) bool {
	current := l.getMap()
	var holder clustermap.Incarnation
	if member := current.FindMemberByName(name); member != nil {
		holder = member.Incarnation
	}
	if wait.epoch == 0 || wait.holder != holder {
		*wait = contactWait{holder: holder, epoch: current.Epoch}
	}
	if wait.endsAt == 0 && l.countMembersWithEpoch(wait.epoch) >= getRequiredWitnessCount(current) {
		config := &l.member.Config
		wait.endsAt = l.getTableTime() + time.Duration(float64(config.ContactTimeout)*(1+config.MaxClockDrift))
	}
	return wait.endsAt != 0 && l.getTableTime() >= wait.endsAt
}

func (l *Leader) countMembersWithEpoch(epoch uint64) (count int) {
	for member := range l.getMap().ListStableMembers() {
		if l.leases.members[member.Incarnation].epoch >= epoch {
			count++
		}
	}
	return count
}

// updatePeakMemberCount follows planned, which may be nil. It never causes a change of the map by itself.
func (l *Leader) updatePeakMemberCount(next *clustermap.Settings, planned *clustermap.Delta) {
	current := l.getMap()
	memberCount := current.CountStableMembers()
	switch {
	case planned != nil && slices.ContainsFunc(planned.Removed, current.IsStableMember):
		next.PeakMemberCount = max(next.PeakMemberCount, uint32(memberCount))
	case int(next.PeakMemberCount) > memberCount && l.countMembersWithEpoch(current.Epoch) == memberCount && !hasExpelledReplica(current):
		next.PeakMemberCount = 0
	}
}

// hasExpelledReplica reports whether a voter or a holder is neither a member nor declared lost.
func hasExpelledReplica(current *clustermap.Map) bool {
	for replica := range member.IterateReplicas(current) {
		if !replica.DiskLost && !current.IsMember(replica.Incarnation) {
			return true
		}
	}
	return false
}
