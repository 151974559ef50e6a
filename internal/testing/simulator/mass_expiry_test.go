package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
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

// H28. The window of hints is narrow, so that a few records stand for a million.
func TestMassExpiryDoesNotDelayWill(t *testing.T) {
	skipLongSchedule(t)
	const keyCount, timeToLive = 1200, 8 * time.Second
	chosen := newStaticSettings(4)
	chosen.skipsRules, chosen.partitionCount, chosen.config.Ownership.MaxHints = true, 16, 1
	chosen.config.Ownership.GracePeriod = 4 * chosen.leaseDuration
	runOnHealthyCluster(t, chosen, func(s *script) {
		expiresAt := s.now + timeToLive
		for index := range keyCount {
			s.execute(s.nodes[0].process, &operation{key: fmt.Sprint(index), action: actionSetExpiring, timeToLive: expiresAt - s.now})
		}
		// The restart leaves the records without owners.
		s.cutPower(s.nodes...)
		s.startNodes()
		s.awaitHealth()
		require.Less(t, s.now, expiresAt)
		s.runFor(expiresAt - s.now)
		key := s.findKeyWhere(func(partition *clustermap.Partition) bool {
			return partition == s.invariants.newest.Partitions[chosen.partitionCount-1]
		})
		lost, lostAt := s.loseHolder(s.listOthers()[0], key, true), s.now

		s.await("the will", func() bool { return s.history.reportedAt[lost] != 0 })
		require.Less(t, s.now-lostAt, 2*chosen.config.Ownership.GracePeriod)
	})
}
