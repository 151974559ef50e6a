package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// runDetector lets each of eight members observe the others, and calls check after every comparison until it returns true.
// It returns that time, or 0 after duration. The last member answers after getRoundTrip, and the others after usualRoundTrip.
func runDetector(duration, usualRoundTrip time.Duration, getRoundTrip func(*Detector, time.Duration) time.Duration, check func(*Detector, time.Duration) bool) time.Duration {
	detector, members := NewDetector(DefaultConfig()), make([]clustermap.Member, 8)
	for index := range members {
		members[index].Incarnation = clustermap.Incarnation(index + 1)
	}
	detector.SetMembers(members, 0, 0)
	for now := testLease / 5; now < duration; now += testLease / 5 {
		var report Report
		for _, member := range members {
			report.RoundTrips = append(report.RoundTrips, RoundTrip{Peer: member.Incarnation, Delay: usualRoundTrip, Baseline: time.Millisecond})
		}
		report.RoundTrips[7].Delay = getRoundTrip(detector, now)
		for _, member := range members {
			detector.RecordRenewal(member.Incarnation, Renewal{Report: report, HasNewGrant: true}, now, testLease)
		}
		if detector.CompareReports(now, testLease); check(detector, now) {
			return now
		}
	}
	return 0
}

func TestOnlyOwnerThatIsFarSlowerThanOthersIsExpelled(t *testing.T) {
	const prompt, late = time.Millisecond, 2 * time.Second
	for name, test := range map[string]struct {
		usualRoundTrip, roundTrip time.Duration
		// It answers promptly for promptDuration in every 5 s.
		promptDuration, expected time.Duration
	}{
		"always late":                {prompt, late, 0, 10 * time.Second},
		"late in a slight overload":  {50 * time.Millisecond, late, 0, 10 * time.Second},
		"prompt now and then":        {prompt, late, time.Second, 16 * time.Second},
		"late in bursts":             {prompt, late, 3 * time.Second, 0},
		"slow, but within the limit": {prompt, 900 * time.Millisecond, 0, 0},
		"the slowest in an overload": {200 * time.Millisecond, 5 * time.Second, 0, 0},
		"as late as all":             {time.Minute, time.Minute, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			getRoundTrip := func(_ *Detector, now time.Duration) time.Duration {
				if now%(5*time.Second) >= 5*time.Second-test.promptDuration {
					return prompt
				}
				return test.roundTrip
			}
			expelledAt := runDetector(time.Minute, test.usualRoundTrip, getRoundTrip, func(detector *Detector, now time.Duration) bool {
				failures := detector.ListFailures(now, testLease, func(clustermap.Incarnation) bool { return false })
				if len(failures) > 0 {
					require.Equal(t, []Failure{{Incarnation: 8, Reason: clustermap.ReasonSlow}}, failures)
				}
				return len(failures) > 0
			})
			require.InDelta(t, test.expected, expelledAt, float64(testLease))
		})
	}
}

// The member is prompt only while it sheds work.
func TestSaturationBacksOffAfterRelapses(t *testing.T) {
	getRoundTrip := func(detector *Detector, now time.Duration) time.Duration {
		if detector.IsSaturated(8, now) {
			return time.Millisecond
		}
		return 200 * time.Millisecond
	}
	demotionCount, wasSaturated := 0, false
	runDetector(10*time.Minute, time.Millisecond, getRoundTrip, func(detector *Detector, now time.Duration) bool {
		isSaturated := detector.IsSaturated(8, now)
		if isSaturated && !wasSaturated {
			demotionCount++
		}
		wasSaturated = isSaturated
		return false
	})
	require.Equal(t, 6, demotionCount, "the holds are 10 s, 40 s and then 160 s")
}

// Two ephemeral members without a zone share a host, whose link to the three stable ones is slow.
func TestEphemeralOwnersOnOneSlowHostAreExpelled(t *testing.T) {
	network := newTestNetwork(t, 5)
	network.changeMap(func(next *clustermap.Map) {
		for index := 3; index < len(next.Members); index++ {
			next.Members[index].Ephemeral, next.Members[index].Zone = true, "host"
		}
	})
	detector, failures := NewDetector(DefaultConfig()), []Failure(nil)
	detector.SetMembers(network.current.Members, 0, 0)
	for now := testLease / 5; now < 13*time.Second && len(failures) == 0; now += testLease / 5 {
		for _, node := range network.nodes {
			var report Report
			for _, peer := range node.directory.Load().observed {
				roundTrip := RoundTrip{Peer: peer.getMember().Incarnation, Delay: time.Millisecond, Baseline: time.Millisecond}
				if peer.isStable() != node.self.isStable() {
					roundTrip.Delay = 2 * time.Second
				}
				report.RoundTrips = append(report.RoundTrips, roundTrip)
			}
			detector.RecordRenewal(node.self.getMember().Incarnation, Renewal{Report: report, HasNewGrant: true}, now, testLease)
		}
		detector.CompareReports(now, testLease)
		failures = detector.ListFailures(now, testLease, func(clustermap.Incarnation) bool { return false })
	}
	knownissue.ExpectFailure(t, "K1751", func(t knownissue.T) { require.NotEmpty(t, failures) })
}
