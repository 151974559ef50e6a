package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// A full queue delays the renewals of member 3 from 1 s on. From 2 s on, retransmissions
// also stall the frames to it for a second. Its watcher's heartbeats keep arriving.
func TestSlowMemberStaysWhileRetransmissionsStallItsLink(t *testing.T) {
	listFailures := func(demotedAt time.Duration) (failures []Failure) {
		detector, members := NewDetector(DefaultConfig()), []clustermap.Member{{Incarnation: 1}, {Incarnation: 2}, {Incarnation: 3}}
		detector.SetMembers(members, 0, 0)
		for now := tickInterval; now < 3*time.Second && len(failures) == 0; now += tickInterval {
			if now == demotedAt {
				members[2].Demotion = clustermap.Slow
				detector.SetMembers(members, now, 0)
			}
			for _, member := range members {
				if member.Incarnation != 3 || now < time.Second {
					detector.RecordRenewal(member.Incarnation, Renewal{HasNewGrant: true, HasWatcher: true}, now, testLease)
				} else {
					detector.RecordHeartbeat(member.Incarnation, now < 2*time.Second, now)
				}
			}
			failures = detector.ListFailures(now, testLease, func(clustermap.Incarnation) bool { return false })
		}
		return failures
	}
	require.Empty(t, listFailures(500*time.Millisecond), "the demotion precedes the silence")
	knownissue.ExpectFailure(t, "K34", func(t knownissue.T) {
		require.Empty(t, listFailures(1500*time.Millisecond), "the demotion comes during the silence")
	})
}
