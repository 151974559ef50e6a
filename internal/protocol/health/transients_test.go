package health

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const promptRoundTrip, delayedRoundTrip = 4 * time.Millisecond, 150 * time.Millisecond

// fleetTest drives a Detector for three equal zones, and installs its demotions as late or saturated.
type fleetTest struct {
	*Detector
	now     time.Duration
	members []clustermap.Member
	// getRoundTrip returns what the observers of the member at index measure.
	getRoundTrip func(index int) time.Duration
	// demotionCounts has the demotions that each member has begun.
	demotionCounts []int
}

func newFleetTest(memberCount int) *fleetTest {
	test := &fleetTest{Detector: NewDetector(DefaultConfig()), now: time.Hour, demotionCounts: make([]int, memberCount)}
	for index := range memberCount {
		test.members = append(test.members, clustermap.Member{Incarnation: clustermap.Incarnation(index + 1), Zone: fmt.Sprint(3 * index / memberCount)})
	}
	test.SetMembers(test.members, test.now, 0)
	return test
}

func (f *fleetTest) run(duration time.Duration) {
	for end := f.now + duration; f.now < end; {
		f.now += testLease / 5
		var roundTrips []RoundTrip
		for index, member := range f.members {
			roundTrips = append(roundTrips, RoundTrip{Peer: member.Incarnation, Delay: f.getRoundTrip(index), Baseline: time.Millisecond})
		}
		for index, member := range f.members {
			count := len(f.members)
			report := Report{RoundTrips: []RoundTrip{roundTrips[(index+count/3)%count], roundTrips[(index+count/2)%count], roundTrips[(index+count*2/3)%count]}}
			f.RecordRenewal(member.Incarnation, Renewal{Report: report, HasNewGrant: true}, f.now, testLease)
		}
		f.CompareReports(f.now, testLease)
		f.UpdateLateness(f.now, testLease)
		f.installDemotions()
	}
}

func (f *fleetTest) installDemotions() {
	for index := range f.members {
		member, demotion := &f.members[index], clustermap.Demotion(0)
		if f.IsSaturated(member.Incarnation, f.now) {
			demotion = clustermap.Saturated
		} else if f.IsLate(member.Incarnation, f.now) {
			demotion = clustermap.Late
		}
		if member.Demotion == 0 && demotion != 0 {
			f.demotionCounts[index]++
		}
		member.Demotion = demotion
	}
	f.SetMembers(f.members, f.now, 0)
}

func (f *fleetTest) countDemotions() (total int) {
	for _, count := range f.demotionCounts {
		total += count
	}
	return total
}

// delayMembersInTurn gives each member a delay of 0.2 to 2 s about every 15 s, as its garbage collections or a hypervisor do.
func (f *fleetTest) delayMembersInTurn(seed uint64) {
	random, beginsAt, endsAt := rand.New(rand.NewPCG(seed, 0)), make([]time.Duration, len(f.members)), make([]time.Duration, len(f.members))
	f.getRoundTrip = func(index int) time.Duration {
		if f.now >= endsAt[index] {
			beginsAt[index] = f.now + time.Duration(random.Int64N(int64(20*time.Second))) + 5*time.Second
			endsAt[index] = beginsAt[index] + time.Duration(200+random.IntN(1800))*time.Millisecond
		}
		if f.now >= beginsAt[index] {
			return delayedRoundTrip
		}
		return promptRoundTrip
	}
}

func TestTransientDelaysDemoteOnlyTheFirstFewMembers(t *testing.T) {
	for _, memberCount := range []int{6, 24, 48, 240} {
		for seed := range uint64(5) {
			test := newFleetTest(memberCount)
			test.delayMembersInTurn(seed)
			test.run(30 * time.Second)
			firstCount := test.countDemotions()
			require.LessOrEqual(t, firstCount, min(memberCount/2, 6), "%d members, seed %d", memberCount, seed)
			test.run(5 * time.Minute)
			require.Equal(t, firstCount, test.countDemotions(), "%d members, seed %d", memberCount, seed)
		}
	}
}

func TestStutteringMemberIsDemotedAmongTransientDelays(t *testing.T) {
	const slowIndex = 7
	test := newFleetTest(48)
	test.delayMembersInTurn(1)
	test.run(time.Minute)
	getTransientRoundTrip := test.getRoundTrip
	test.getRoundTrip = func(index int) time.Duration {
		if index == slowIndex && test.now%time.Second < 800*time.Millisecond {
			return delayedRoundTrip
		}
		return getTransientRoundTrip(index)
	}
	test.run(8 * time.Second)
	for range 120 {
		require.NotZero(t, test.members[slowIndex].Demotion)
		test.run(time.Second)
	}
}

// startNoisyFleet returns 24 members after a minute of transient delays. The first answers after getRoundTrip from then on.
func startNoisyFleet(getRoundTrip func() time.Duration) *fleetTest {
	test, isStarted := newFleetTest(24), false
	test.delayMembersInTurn(1)
	getTransientRoundTrip := test.getRoundTrip
	test.getRoundTrip = func(index int) time.Duration {
		switch {
		case index > 0:
			return getTransientRoundTrip(index)
		case isStarted:
			return getRoundTrip()
		default:
			return promptRoundTrip
		}
	}
	test.run(time.Minute)
	isStarted = true
	return test
}

// Its queue drains for a second after it has left.
func TestMemberThatIsPromptOutsideItsSetsKeepsItsHomes(t *testing.T) {
	roundTrip := delayedRoundTrip
	test := startNoisyFleet(func() time.Duration { return roundTrip })
	test.run(test.config.MaxTransientDuration + time.Second)
	roundTrip = promptRoundTrip
	for range 11 {
		require.Equal(t, clustermap.Late, test.members[0].Demotion)
		test.run(time.Second)
	}
	test.run(2 * time.Second)
	require.Zero(t, test.members[0].Demotion)
}

func TestDelayFarAboveTransientOnesCountsAtOnce(t *testing.T) {
	test := startNoisyFleet(func() time.Duration { return 5 * delayedRoundTrip })
	test.run(testLease)
	require.Equal(t, clustermap.Saturated, test.members[0].Demotion)
}

func TestSlowZoneIsDemotedAsSoonAsOneSlowMember(t *testing.T) {
	test := newFleetTest(24)
	test.getRoundTrip = func(index int) time.Duration {
		if index < 8 {
			return delayedRoundTrip
		}
		return promptRoundTrip
	}
	test.run(testLease)
	require.Equal(t, 8, test.countDemotions())
}

// D11: the first three are slow under their roles, and then the next member of their zone has too much work.
func TestDemotionsDoNotSpreadThroughZone(t *testing.T) {
	for loadedRoundTrip, expectsSpread := range map[time.Duration]bool{delayedRoundTrip: false, time.Second: true} {
		test := newFleetTest(24)
		test.getRoundTrip = func(index int) time.Duration {
			switch {
			case index >= 8 || test.members[index].Demotion != 0:
				return promptRoundTrip
			case index < 3:
				return delayedRoundTrip
			case test.members[index-1].Demotion != 0:
				return loadedRoundTrip
			default:
				return promptRoundTrip
			}
		}
		test.run(9 * time.Second)
		require.Equal(t, expectsSpread, test.demotionCounts[3] > 0, "the next member answers after %v", loadedRoundTrip)
	}
}

// D11: it takes all writes and copies of its zone, and a move of its homes would stop the recovery.
func TestLossOfMemberDoesNotDemoteRestOfItsZone(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		test := newFleetTest(6)
		if test.members[5].Incarnation = 7; !isReplaced {
			test.members = test.members[:5]
		}
		test.SetMembers(test.members, test.now, 0)
		test.getRoundTrip = func(index int) time.Duration {
			if index == 4 {
				return 400 * time.Millisecond
			}
			return 15 * time.Millisecond
		}
		test.run(30 * time.Second)
		require.Equal(t, isReplaced, test.countDemotions() > 0)
		test.run(3 * time.Second)
		require.Equal(t, 1, test.countDemotions())
	}
}
