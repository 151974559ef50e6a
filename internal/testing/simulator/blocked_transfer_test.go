package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// L5: the record is dirty and its voters have no quorum, so it cannot leave.
func TestFailedAcquireDoesNotStallHolderOfBlockedPartition(t *testing.T) {
	runWithLoggingHolder(t, func(s *script, owner *node, token uint64, voters []*node) {
		const key = blockedHandleKey
		successor := s.listOthers(append([]*node{owner}, voters...)...)[0]
		s.cutPower(voters...)
		s.runFor(10 * s.settings.leaseDuration)
		increment := func() { s.execute(owner.process, &operation{key: key, action: actionIncrement, token: token}) }
		increment()

		acquire := s.startOperation(successor, &operation{key: key, action: actionAcquire})
		s.runFor(s.settings.leaseDuration / 2)
		increment()
		require.Error(t, s.awaitResult(acquire))
		increment()

		s.startNodes()
		s.awaitHealth()
		s.acquireAndIncrement(successor, key)
		require.EqualValues(t, 5, s.readValue(owner, key))
	})
}
