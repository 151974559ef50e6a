package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestCrashBesideSlowVoterStallsNoRecordForLong(t *testing.T) {
	if testing.Short() {
		t.Skip("is slow under the race detector")
	}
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
		s.runFor(500 * time.Millisecond)
		s.stopNode(crashed, false)
		crashedAt := s.now

		acquireKeys(s.listOthers(slow, crashed)[0])
		knownissue.AllowFailure(t, "K24", func(t knownissue.T) { require.Less(t, s.now-crashedAt, maxRecoveryTime) })
	})
}
