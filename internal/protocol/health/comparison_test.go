package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Member 1 finds all others fast, and all others find it late.
func TestMemberIsNotComparedWithItsOwnReport(t *testing.T) {
	const prompt, late = time.Millisecond, 50 * time.Millisecond
	for othersRoundTrip, expected := range map[time.Duration]clustermap.Demotion{prompt: clustermap.Slow, late: 0} {
		detector, members := NewDetector(DefaultConfig()), []clustermap.Member{{Incarnation: 1}, {Incarnation: 2}, {Incarnation: 3}, {Incarnation: 4}}
		detector.SetMembers(members, 0, 0)
		for _, observer := range members {
			var report Report
			for _, peer := range members {
				roundTrip := RoundTrip{Peer: peer.Incarnation, Delay: othersRoundTrip, Baseline: prompt}
				switch {
				case peer == observer:
					continue
				case observer.Incarnation == 1:
					roundTrip.Delay = prompt
				case peer.Incarnation == 1:
					roundTrip.Delay = late
				}
				report.RoundTrips = append(report.RoundTrips, roundTrip)
			}
			detector.RecordRenewal(observer.Incarnation, Renewal{Report: report, HasNewGrant: true}, time.Second, testLease)
		}
		require.Equal(t, expected, detector.CompareReports(time.Second, testLease)[1], "the others answer each other after %v", othersRoundTrip)
	}
}
