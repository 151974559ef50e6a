package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// findExpulsionTime returns when the detector gives up member 3, which is demoted as slow at demotedAt, or 0.
// Its renewals are complete for a second. Afterwards sendEvidence runs at each tick.
func findExpulsionTime(demotedAt time.Duration, sendEvidence func(detector *Detector, now time.Duration)) time.Duration {
	detector, members := NewDetector(DefaultConfig()), []clustermap.Member{{Incarnation: 1}, {Incarnation: 2}, {Incarnation: 3}}
	detector.SetMembers(members, 0, 0)
	for now := tickInterval; now < 20*time.Second; now += tickInterval {
		if now == demotedAt {
			members[2].Demotion = clustermap.Slow
			detector.SetMembers(members, now, 0)
		}
		for _, member := range members {
			if member.Incarnation != 3 || now <= time.Second {
				detector.RecordRenewal(member.Incarnation, Renewal{HasNewGrant: true, HasWatcher: true, IsReceiving: true}, now, testLease)
				detector.RecordGrant(member.Incarnation, now, 0)
			} else {
				sendEvidence(detector, now)
			}
		}
		if len(detector.ListFailures(now, testLease, func(clustermap.Incarnation) bool { return false })) > 0 {
			return now
		}
	}
	return 0
}

// Each connection of a link that drops packets stalls by itself, in either direction.
func TestSlowMemberStaysWhileRetransmissionsStallItsLink(t *testing.T) {
	const early, late, never = 500 * time.Millisecond, 1500 * time.Millisecond, time.Hour
	config := DefaultConfig()
	sendRenewals := func(isReceiving bool) func(*Detector, time.Duration) {
		return func(detector *Detector, now time.Duration) {
			detector.RecordRenewal(3, Renewal{IsReceiving: isReceiving}, now, testLease)
		}
	}
	sendHeartbeats := func(detector *Detector, now time.Duration) { detector.RecordHeartbeat(3, now <= 2*time.Second, now) }
	sendNothing := func(*Detector, time.Duration) {}
	for name, test := range map[string]struct {
		demotedAt       time.Duration
		sendEvidence    func(*Detector, time.Duration)
		expectedExcused time.Duration
	}{
		"grants and heartbeats stall":             {early, sendRenewals(true), config.MaxSilence},
		"they stall before the demotion":          {late, sendRenewals(true), config.MaxSilence},
		"they stall without a demotion":           {never, sendRenewals(true), config.PeerTimeout},
		"all inbound frames stall a second later": {late, sendHeartbeats, time.Second + config.PeerTimeout},
		"they do so after the demotion":           {early, sendHeartbeats, config.MaxSilence},
		"a slow member is lost":                   {early, sendNothing, 0},
		"a slow member receives nothing":          {early, sendRenewals(false), 0},
		"a prompt member receives nothing":        {never, sendRenewals(false), 0},
		"a prompt member is lost":                 {never, sendNothing, 0},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, time.Second+test.expectedExcused+testLease, findExpulsionTime(test.demotedAt, test.sendEvidence))
		})
	}
}

// The connections to a slow member stall, and deliver everything after stallDuration.
func TestSlowMemberDoesNotResignWhileRetransmissionsStallItsLinks(t *testing.T) {
	hasResigned := func(stallDuration time.Duration) bool {
		n := startTestNetwork(t, 6)
		n.changeMap(func(next *clustermap.Map) { next.Members[5].Demotion = clustermap.Slow })
		var flows []flow
		for peer := range 5 {
			flows = append(flows, flow{5, peer, wire.DataLane})
		}
		n.run(time.Second, flows...)
		stalledUntil := n.now + stallDuration
		n.getDelay = func(sent packet) time.Duration {
			if sent.to != 5 {
				return 0
			}
			return max(stalledUntil-n.now, 0)
		}
		for n.now < stalledUntil+time.Second {
			if n.run(tickInterval, flows...); n.nodes[5].GetReport().IsInMinority {
				return true
			}
		}
		return false
	}
	require.False(t, hasResigned(time.Second))
	require.False(t, hasResigned(4*time.Second))
	require.True(t, hasResigned(13*time.Second))
}

// D2: after a rejoin, the baseline and so the timeout may include the link's queue.
func TestPaddedPingsAreSpacedByTheirLastDelay(t *testing.T) {
	const start, delay, timeout = time.Minute, time.Second, 4 * time.Second
	config, test := DefaultConfig(), bandwidthTest{}
	require.NotEmpty(t, test.begin(&config, true, timeout, start))

	test.recordReply(start, start+delay)

	require.Empty(t, test.begin(&config, true, timeout, start+5*delay))
	require.NotEmpty(t, test.begin(&config, true, timeout, start+delay+config.ConnectionTimeout))
}
