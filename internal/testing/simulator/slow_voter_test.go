package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// K24: the crash comes before, while and after the slow voter leaves its sets.
func TestCrashBesideSlowVoterStallsNoRecordForLong(t *testing.T) {
	if testing.Short() {
		t.Skip("is slow under the race detector")
	}
	for _, crashDelay := range []time.Duration{0, 500 * time.Millisecond, time.Second, 1500 * time.Millisecond, 3 * time.Second} {
		t.Run(crashDelay.String(), func(t *testing.T) { crashBesideNarrowLink(t, crashDelay) })
	}
}

func crashBesideNarrowLink(t *testing.T, crashDelay time.Duration) {
	const keyCount, maxRecoveryTime = 1500, 3 * time.Second
	chosen := newProductionSettings(6)
	chosen.zoneCount, chosen.partitionCount, chosen.skipsRules = fullCopyCount, 64, true
	runOnHealthyCluster(t, chosen, func(s *script) {
		// A lookup that another overtakes counts as lost (O10), which would delay it too.
		s.network.lastArrivalTimes = map[connection]time.Duration{}
		s.runFor(5 * time.Second)
		voters := slices.DeleteFunc(s.listVoterNodes("key0"), func(n *node) bool { return n == s.findLeader() })
		slow, crashed := voters[0], voters[1]
		acquireKeys := func(n *node) {
			for firstIndex := 0; firstIndex < keyCount; firstIndex += 500 {
				var attempts []*attempt
				for index := firstIndex; index < firstIndex+500; index++ {
					attempts = append(attempts, s.startOperation(n, &operation{key: fmt.Sprintf("%01000d", index), action: actionAcquire}))
				}
				s.await("the acquires", func() bool { return !slices.ContainsFunc(attempts, func(a *attempt) bool { return !a.isDone }) })
			}
		}
		acquireKeys(crashed)
		slow.process.beginNarrowLink(125_000)
		s.runFor(crashDelay)
		s.stopNode(crashed, false)
		crashedAt := s.now

		acquireKeys(s.listOthers(slow, crashed)[0])
		t.Logf("the acquires took %v", s.now-crashedAt)
		require.Less(t, s.now-crashedAt, maxRecoveryTime)
	})
}

// D6: the first slow sync must not have to end.
func TestSlowDiskLeavesItsSetsDuringItsFirstSync(t *testing.T) {
	runOnBalancedCluster(t, 6, func(s *script) {
		slow := s.listOthers(s.findLeader())[0]
		require.True(t, s.hasReplicas(slow))
		slow.process.beginSlowSyncs(400 * time.Millisecond)
		others := s.listOthers(slow)
		require.Less(t, s.runTakeovers(others, time.Second), 200*time.Millisecond, "simulated time")
		for range 30 {
			require.False(t, s.hasReplicas(slow))
			s.runTakeovers(others, 500*time.Millisecond)
		}
	})
}
