package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Of its renewals, only those through one of several relays may arrive (M16).
func TestMemberThatReceivesNothingIsExpelledAlthoughFewRenewalsArrive(t *testing.T) {
	const renewalInterval = testLease * 3 / 5
	detector, now := NewDetector(DefaultConfig()), time.Second
	detector.SetMembers([]clustermap.Member{{Incarnation: 1}}, now, 0)
	for ; len(detector.ListFailures(now, testLease, func(clustermap.Incarnation) bool { return false })) == 0; now += renewalInterval {
		require.Less(t, now, 4*time.Second)
		detector.RecordRenewal(1, Renewal{}, now, testLease)
		detector.RecordGrant(1, now, time.Millisecond)
	}
}

// The end whose back-off lasts longer would otherwise seem to be the only one with broken links (M8).
// In an overload neither end has resigned yet, so both still test with a back-off.
func TestBothEndsNoticeRepairTogether(t *testing.T) {
	checkBothEndsNoticeRepair(t, 400*time.Millisecond, Assessment{NeedsLinkTests: true})
	checkBothEndsNoticeRepair(t, 800*time.Millisecond, Assessment{NeedsLinkTests: true, IsOverloaded: true})
}

// The first end begins to test headStart before the second.
func checkBothEndsNoticeRepair(t *testing.T, headStart time.Duration, assessment Assessment) {
	for delay := time.Duration(0); delay < time.Second; delay += 100 * time.Millisecond {
		n := startTestNetwork(t, 2)
		n.breakLinks(0, 1)
		n.run(headStart, flow{0, 1, wire.DataLane})
		for _, node := range n.nodes {
			node.assessment = assessment
		}
		n.run(5*time.Second + delay)
		isFailing := func(index int) bool { return n.nodes[index].GetReport().FailingLinkCount > 0 }
		require.True(t, isFailing(0) && isFailing(1))

		clear(n.isBroken)
		for deadline := n.now + 2*time.Second; isFailing(0) && isFailing(1); n.run(tickInterval) {
			require.Less(t, n.now, deadline)
		}
		n.run(150 * time.Millisecond)
		require.False(t, isFailing(0) || isFailing(1), "after a delay of %v", delay)
	}
}
