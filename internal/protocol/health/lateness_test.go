package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// latenessTest drives a Detector as the leader does. It has the incarnations 1 to 6.
type latenessTest struct {
	*Detector
	now time.Duration
	// roundTrips and syncDelays are 1 ms for the members that they omit.
	roundTrips, syncDelays map[clustermap.Incarnation]time.Duration
	// silent renews no lease. Its watcher sends starvation notices if isStarved is set.
	silent    clustermap.Incarnation
	isStarved bool
}

func newLatenessTest() *latenessTest {
	test := &latenessTest{
		Detector: NewDetector(DefaultConfig()), now: time.Hour,
		roundTrips: map[clustermap.Incarnation]time.Duration{}, syncDelays: map[clustermap.Incarnation]time.Duration{},
	}
	members := make([]clustermap.Member, 6)
	for index := range members {
		members[index].Incarnation = clustermap.Incarnation(index + 1)
	}
	test.SetMembers(members, test.now, 0)
	return test
}

// run returns the members that were late at any time.
func (l *latenessTest) run(duration time.Duration) map[clustermap.Incarnation]bool {
	wasLate := map[clustermap.Incarnation]bool{}
	for end := l.now + duration; l.now < end; {
		l.now += testLease / 5
		var roundTrips []RoundTrip
		for _, state := range l.members {
			roundTrips = append(roundTrips, RoundTrip{Peer: state.incarnation, Delay: max(l.roundTrips[state.incarnation], time.Millisecond)})
		}
		for _, state := range l.members {
			if state.incarnation != l.silent {
				report := Report{RoundTrips: roundTrips, SyncDelay: max(l.syncDelays[state.incarnation], time.Millisecond)}
				l.RecordRenewal(state.incarnation, Renewal{Report: report, HasNewGrant: true}, l.now, testLease)
			} else if l.isStarved {
				l.RecordStarvation(l.silent, l.now)
			}
		}
		l.CompareReports(l.now, testLease)
		l.UpdateLateness(l.now, testLease)
		for _, state := range l.members {
			if l.IsLate(state.incarnation, l.now) {
				wasLate[state.incarnation] = true
			}
		}
	}
	return wasLate
}

func TestOnlyLastingFaultSignalMakesMemberLate(t *testing.T) {
	for _, hasSlowDisk := range []bool{false, true} {
		test := newLatenessTest()
		if hasSlowDisk {
			test.syncDelays[2] = 250 * time.Millisecond
		} else {
			test.roundTrips[2] = 50 * time.Millisecond
		}
		require.Empty(t, test.run(test.config.LatenessDelay))
		require.Equal(t, map[clustermap.Incarnation]bool{2: true}, test.run(testLease/5))
	}
}

// Its expulsion can be 10 s away, and all writes of its sets would wait.
func TestExcusedSilenceMakesMemberLate(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		test := newLatenessTest()
		test.run(testLease)
		test.silent, test.isStarved = 2, isStarved
		require.Empty(t, test.run(testLease*3/4))
		require.Equal(t, isStarved, test.run(testLease / 2)[2])
	}
}

func TestLatenessLastsLongerAfterEachRelapse(t *testing.T) {
	test := newLatenessTest()
	for _, step := range []struct{ expectedHold, gap time.Duration }{{4, 1}, {16, 1}, {64, 1}, {64, 70}, {4, 1}} {
		test.roundTrips[2] = 50 * time.Millisecond
		test.run(time.Second)
		clear(test.roundTrips)
		test.run(step.expectedHold*time.Second - testLease)
		require.True(t, test.IsLate(2, test.now), "%+v", step)
		test.run(step.gap * time.Second)
		require.False(t, test.IsLate(2, test.now), "%+v", step)
	}
}

// The first member to show an overload must not leave its work to the others for all of it.
func TestLateMemberReturnsInEvenOverload(t *testing.T) {
	test := newLatenessTest()
	test.roundTrips[2] = 50 * time.Millisecond
	require.Len(t, test.run(testLease), 1)
	for _, state := range test.members {
		test.roundTrips[state.incarnation] = 50 * time.Millisecond
	}
	test.run(test.config.LatenessHold)
	require.Empty(t, test.run(time.Minute))
}

func TestAtMostOneThirdOfMembersIsLate(t *testing.T) {
	test := newLatenessTest()
	test.roundTrips[1], test.roundTrips[2], test.syncDelays[3] = 50*time.Millisecond, 50*time.Millisecond, time.Second
	require.Len(t, test.run(10*time.Second), 2)
}

// D3: each letter is the zone of a member, and the first member is slow.
func TestOverloadProlongsNoDemotionThatCostsCopyOrZone(t *testing.T) {
	for zones, expected := range map[string]clustermap.Demotion{"aaa": 0, "abbcc": 0, "aaaa": clustermap.Slow, "aabc": clustermap.Slow} {
		var members []clustermap.Member
		for index, zone := range zones {
			members = append(members, clustermap.Member{Incarnation: clustermap.Incarnation(index + 1), Zone: string(zone)})
		}
		members[0].Demotion = clustermap.Slow
		detector := NewDetector(DefaultConfig())
		detector.SetMembers(members, time.Second, 0)
		detector.RecordOverload(time.Second, testLease)
		require.Equal(t, expected, detector.CompareReports(time.Second, testLease)[1], zones)
	}
}

// R20: a member whose expulsion is postponed may be dead.
func TestMemberIsUnconfirmedUntilItRenewsAndWhileItIsSilent(t *testing.T) {
	test := newLatenessTest()
	require.Len(t, test.ListUnconfirmed(test.now, testLease), len(test.members))
	test.run(testLease)
	require.Empty(t, test.ListUnconfirmed(test.now, testLease))
	test.silent = 2
	test.run(testLease)
	require.Equal(t, []clustermap.Incarnation{2}, test.ListUnconfirmed(test.now, testLease))
}

func TestOverdueSyncMakesMemberLateUnlessOthersStallToo(t *testing.T) {
	for overdueCount, expected := range map[clustermap.Incarnation]bool{1: true, 2: false} {
		test := newLatenessTest()
		test.run(testLease)
		for incarnation := range overdueCount {
			test.RecordRenewal(incarnation+1, Renewal{Report: Report{IsSyncOverdue: true}, HasNewGrant: true}, test.now, testLease)
			test.UpdateLateness(test.now, testLease)
		}
		test.now += test.config.OverdueSync / overdueDelayDivisor
		test.UpdateLateness(test.now, testLease)
		require.Equal(t, expected, test.IsLate(1, test.now), "%d overdue syncs", overdueCount)
	}
}

func TestPauseIsNoOverdueSync(t *testing.T) {
	n := startTestNetwork(t, 2)
	monitor := n.nodes[0]
	monitor.SetPendingSync(0)
	n.now += 250 * time.Millisecond
	startedAt := n.now
	for ; n.now < startedAt+monitor.config.OverdueSync; n.now += tickInterval {
		monitor.SetPendingSync(n.now - startedAt + 250*time.Millisecond)
		require.False(t, monitor.GetReport().IsSyncOverdue)
	}
	monitor.SetPendingSync(time.Second)
	require.True(t, monitor.GetReport().IsSyncOverdue)
}

// D6: the ticks between two comparisons are no evidence that the signal has lasted.
func TestSignalOfOneComparisonMakesNoMemberLate(t *testing.T) {
	test := newLatenessTest()
	test.roundTrips[2] = 50 * time.Millisecond
	require.Empty(t, test.run(testLease/5))
	test.now += test.config.LatenessDelay
	test.UpdateLateness(test.now, testLease)
	require.False(t, test.IsLate(2, test.now))
}
