package core

import "testing"

// H21: an earlier expulsion or detachment may have ended the handle already.
func TestDiscardOutsideMembershipReachesRecord(t *testing.T) {
	n := newTestNode(t)
	n.partitionCount.Store(testPartitionCount) // as the incarnation that issued the handle did

	n.DiscardHandle("key", 7)

	n.runUntil(t, func() bool {
		return len(n.ListOwned()) > 0
	})
}
