package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// M6, M18: a learner recovers while Raft voter 2 is absent. Voter 3 was fenced with the counter 2.
func TestRecoveryRuleExcludesOnlySuspendedVoter(t *testing.T) {
	fence := membership.Start{ID: 3, Counter: 2}
	for name, test := range map[string]struct {
		voterCount uint64
		thirdStart membership.Start
		runningIDs []uint64
		isAccepted bool
	}{
		"suspended":          {3, fence, []uint64{1}, true},
		"no running voter":   {3, fence, nil, false},
		"uncommitted fence":  {3, membership.Start{ID: 3, Counter: 3}, []uint64{1}, false},
		"ended suspension":   {3, membership.Start{ID: 3, Counter: 3, Random: 1}, []uint64{1}, false},
		"five voters":        {5, fence, []uint64{1, 4}, false},
		"two running voters": {3, membership.Start{ID: 3, Counter: 3, Random: 1}, []uint64{1, 3}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(1, nil)
			rules := &coordinatorRules{process: &process{cluster: c, node: &node{name: "learner"}}}
			starts := membership.StartVector{Starts: []membership.Start{test.thirdStart}}
			var raftVoters []clustermap.Coordinator
			for id := range test.voterCount {
				raftVoters = append(raftVoters, clustermap.Coordinator{ID: id + 1, IsRaftVoter: true})
			}
			raftVoters[2].FencedCounter = fence.Counter
			for _, id := range test.runningIDs {
				rules.reports = append(rules.reports, &membership.CoordinatorMessage{From: id, IsRunning: true, Starts: starts})
			}

			err := c.catchFailure(func() { rules.checkReports(raftVoters, &membership.CoordinatorMessage{To: 9, Starts: starts}) })

			if test.isAccepted {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "M6: learner recovered")
			}
		})
	}
}
