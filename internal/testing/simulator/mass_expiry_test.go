package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// L12: every holder of the log is a voter whose window is full of hints at expired records.
func TestMassExpiryDoesNotKeepSealedLog(t *testing.T) {
	const keyCount, timeToLive = 1200, 8 * time.Second
	chosen := newStaticSettings(6)
	chosen.skipsRules, chosen.partitionCount, chosen.nodesPerVoter = true, 64, 1
	chosen.config.Membership.Placement.MinLogMemberCount, chosen.config.Ownership.MaxHints = fullCopyCount, 1
	chosen.config.OwnerLog.FlushInterval = 2 * chosen.leaseDuration
	runOnHealthyCluster(t, chosen, func(s *script) {
		owner := s.listOthers(s.findLeader())[0]
		s.await("the log", func() bool { return len(s.listLogs(owner)) == 1 })
		expiresAt := s.now + timeToLive
		for index := range keyCount {
			s.execute(owner.process, &operation{key: fmt.Sprint(index), action: actionSetExpiring, timeToLive: expiresAt - s.now})
		}
		// The restart leaves the records without owners.
		s.awaitTruncation()
		s.cutPower(s.nodes...)
		s.startNodes()
		s.awaitHealth()
		s.awaitTruncation()
		require.Less(t, s.now, expiresAt)
		s.runFor(expiresAt - s.now + chosen.config.Replication.ExpiryInterval)
		for index := range 5 {
			s.acquireAndIncrement(owner, fmt.Sprint("logged", index))
		}
		s.cutPower(owner)
		s.awaitExpulsion(owner)

		s.await("the removal of the log", func() bool { return len(s.invariants.newest.ListSealedLogs()) == 0 })

		expiredCount := 0
		for index := range keyCount {
			key := fmt.Sprint(index)
			header, _ := s.listVoters(key)[0].disk.replicas.GetHeader(uint32(s.invariants.newest.HashKey(key)), key)
			if header.Tombstone {
				expiredCount++
			}
		}
		require.Less(t, expiredCount, keyCount/2)
	})
}
