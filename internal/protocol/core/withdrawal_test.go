package core

import "testing"

// H23: an earlier expulsion or detachment may have ended the handle already.
func TestWithdrawalOutsideMembershipReachesRecord(t *testing.T) {
	n := newTestNode(t)

	n.WithdrawHandle("key", 7)

	n.runUntil(t, func() bool {
		return len(n.ListOwned()) > 0
	})
}
