package simulator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// L2: the record reaches its limit both before the map shows the failure, and afterwards.
func TestHandleOutlastsFailureOfTwoVoters(t *testing.T) {
	const writeCount = 100
	chosen := newQuietSettings(9)
	chosen.config.Membership.Placement.MinLogMemberCount, chosen.nodesPerVoter = fullCopyCount, 4
	chosen.config.Commit.MaxRecordBytes, chosen.config.OwnerLog.FlushInterval = 2<<10, 100*chosen.leaseDuration
	chosen.immediateNoticeRate = 0
	runOnHealthyCluster(t, chosen, func(s *script) {
		const key = "key"
		s.runFor(5 * chosen.leaseDuration)
		voters := s.listVoters(key)
		slices.SortStableFunc(voters, func(a, b *node) int { return countIf(s.isCoordinator(a)) - countIf(s.isCoordinator(b)) })
		failed := voters[:2]
		owner := s.shuffleNodes(func(n *node) bool {
			holdsLog := func(voter *node) bool { return s.listLogs(n)[0].FindHolder(voter.name) != nil }
			return slices.ContainsFunc(failed, holdsLog)
		})[0]
		token := s.acquireAndIncrement(owner, key)
		for _, n := range failed {
			s.stopNode(n, true)
		}
		for range writeCount {
			s.execute(owner.process, &operation{key: key, action: actionIncrement, token: token})
		}
		require.EqualValues(t, 1+writeCount, s.execute(owner.process, &operation{key: key, token: token, confirmRead: true}).observed.value)

		s.stopNode(owner, true)
		s.startNodes()
		s.awaitHealth()
		require.EqualValues(t, 1+writeCount, s.readValue(failed[0], key))
	})
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
