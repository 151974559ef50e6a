package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

func runOnUnrestoredCluster(t *testing.T, steps func(s *script)) {
	chosen := newStaticSettings(6)
	chosen.awaitedBackup = clustermap.FormatBackupID(clustermap.BackupOrigin{TokenFloor: 1}, 1)
	runOnHealthyCluster(t, chosen, steps)
}

func (s *script) beginRestore(restoreID uint64) {
	request := membership.SettingsRequest{PreviousRestoreID: s.invariants.newest.Settings.RestoreID, NextRestoreID: restoreID}
	s.repeatSettingsRequest(request, func(settings *clustermap.Settings) bool { return settings.RestoreID == restoreID })
}

// Q5
func TestRestoreFencesOverwritesOfEarlierRun(t *testing.T) {
	runOnUnrestoredCluster(t, func(s *script) {
		key := s.findKey()
		others := s.listOthers(s.getHome(key))
		s.await("the first write", s.startMirrorWrite(others[0], key, 1))
		held := s.holdMessages("replication.WriteRequest")
		s.startMirrorWrite(others[0], key, 2)
		s.beginRestore(1)
		epoch := s.invariants.newest.Epoch
		s.runFor(s.settings.leaseDuration / 4)
		require.False(t, s.hasFencedMirror(epoch))
		s.releaseMessages(held)
		s.await("the fence", func() bool { return s.hasFencedMirror(epoch) })

		s.await("the late write", s.startMirrorWrite(others[1], key, 3))
		require.Equal(t, "2", s.retryUnchecked(key, true, record.Get()).Value)
	})
}

// M10, Q5
func TestLateRequestsOfEarlierRestoreChangeNothing(t *testing.T) {
	runOnUnrestoredCluster(t, func(s *script) {
		s.beginRestore(1)
		s.beginRestore(2)
		for _, late := range []membership.SettingsRequest{{NextRestoreID: 1}, {EndsRestore: true, Run: &clustermap.RestoreRun{RestoreID: 1}}} {
			s.findLeader().process.core.RequestSettings(late)
			s.runFor(s.settings.leaseDuration)
			require.EqualValues(t, 2, s.invariants.newest.Settings.RestoreID)
			require.NotEmpty(t, s.invariants.newest.Settings.AwaitedBackup)
		}
		end := membership.SettingsRequest{EndsRestore: true, Run: &clustermap.RestoreRun{RestoreID: 2}}
		s.repeatSettingsRequest(end, func(settings *clustermap.Settings) bool { return settings.AwaitedBackup == "" })
	})
}
