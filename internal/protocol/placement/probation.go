package placement

import (
	"maps"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// probationFactor times Config.RebalanceDelay is how long a member gains no homes after it was slow or expelled.
const probationFactor = 5

// probations has the time from which each member may gain homes again, or never while it is demoted (D8). It may
// only seem prompt because it has no roles, and as the member with the fewest homes it would get all of the next crash.
// A process that rejoins after its expulsion has a backlog, and its handles to resume.
type probations map[clustermap.Incarnation]time.Duration

// update follows the members of draft.
func (p probations) update(config *Config, draft *clustermap.Map, now time.Duration) {
	for member := range draft.ListStableMembers() {
		hasJustRejoined := member.JoinEpoch == draft.Epoch && member.GetProcess() != member.Incarnation
		if member.Demotion.Has(clustermap.Slow | clustermap.Saturated | clustermap.Late) {
			p[member.Incarnation] = never
		} else if p[member.Incarnation] == never || hasJustRejoined {
			p[member.Incarnation] = now + probationFactor*config.RebalanceDelay
		}
	}
	maps.DeleteFunc(p, func(incarnation clustermap.Incarnation, endsAt time.Duration) bool {
		return now >= endsAt || !draft.IsMember(incarnation)
	})
}

// findNextEnd returns never if no probation has an end.
func (p probations) findNextEnd() time.Duration {
	earliest := never
	for _, endsAt := range p {
		earliest = min(earliest, endsAt)
	}
	return earliest
}

// listReceivers returns the indexes of the members that may gain homes. Those on probation may if they are most.
func (p probations) listReceivers(members []clustermap.Incarnation) []int {
	var all, trusted []int
	for index, incarnation := range members {
		if all = append(all, index); p[incarnation] == 0 {
			trusted = append(trusted, index)
		}
	}
	if 2*len(trusted) < len(all) {
		return all
	}
	return trusted
}
