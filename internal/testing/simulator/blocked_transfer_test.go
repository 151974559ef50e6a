package simulator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// L5: the record is dirty and its voters have no quorum, so it cannot leave.
func TestFailedAcquireDoesNotStallHolderOfBlockedPartition(t *testing.T) {
	chosen := newQuietSettings(9)
	chosen.config.Membership.Placement.MinLogMemberCount, chosen.nodesPerVoter, chosen.immediateNoticeRate = fullCopyCount, 4, 0
	runOnHealthyCluster(t, chosen, func(s *script) {
		const key = "key"
		s.runFor(5 * chosen.leaseDuration)
		failed := s.listVoters(key)[:2]
		survivors := s.shuffleNodes(func(n *node) bool {
			return slices.ContainsFunc(failed, func(voter *node) bool { return s.listLogs(n)[0].FindHolder(voter.name) != nil })
		})
		owner, successor := survivors[0], survivors[1]
		token := s.acquireAndIncrement(owner, key)
		s.cutPower(failed...)
		s.runFor(10 * chosen.leaseDuration)
		increment := func() { s.execute(owner.process, &operation{key: key, action: actionIncrement, token: token}) }
		increment()

		acquire := s.startOperation(successor, &operation{key: key, action: actionAcquire})
		s.runFor(chosen.leaseDuration / 2)
		increment()
		require.Error(t, s.awaitResult(acquire))
		increment()

		s.startNodes()
		s.awaitHealth()
		s.acquireAndIncrement(successor, key)
		require.EqualValues(t, 5, s.readValue(owner, key))
	})
}
