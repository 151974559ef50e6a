package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

const testPingInterval, testSampleLifetime = 75 * time.Millisecond, 2 * time.Second

// sampleRoundTrips pings a peer that answers after delay, and returns each median that is known.
func sampleRoundTrips(r *roundTrips, from, until, delay time.Duration) (medians []time.Duration) {
	for now := from; now < until; now += testPingInterval {
		if median, _, isKnown := r.summarizeSamples(now-testSampleLifetime, now); isKnown {
			medians = append(medians, median)
		}
		r.recordPing(now-testSampleLifetime, now)
		if now-delay >= from {
			r.recordReply(now-delay, now)
		}
	}
	return medians
}

// In an overload only a delay of seconds is a fault signal, and it must show for most of the time (D3, D4).
func TestRoundTripLongerThanWindowIsMeasured(t *testing.T) {
	medians := sampleRoundTrips(new(roundTrips), time.Second, time.Minute, 6*time.Second)
	slowCount := 0
	for _, median := range medians {
		require.LessOrEqual(t, median, 6*time.Second)
		if median > 2*time.Second {
			slowCount++
		}
	}
	require.Greater(t, slowCount, len(medians)/2)

	// Before the first reply, only the age of the outstanding pings shows the delay.
	medians = sampleRoundTrips(new(roundTrips), time.Second, 4*time.Second, 6*time.Second)
	require.Greater(t, medians[len(medians)-1], 2*time.Second)
}

func TestRoundTripNearWindowIsMeasured(t *testing.T) {
	for _, intervalCount := range []time.Duration{7, 8, 9, 10, 14, 20} {
		roundTrip := intervalCount * testPingInterval
		medians := sampleRoundTrips(new(roundTrips), time.Second, time.Minute, roundTrip)
		require.NotEmpty(t, medians)
		require.Equal(t, roundTrip, slices.Min(medians[len(medians)/2:]))
	}
}

func TestPingsLostBeforeIdlePeriodAreForgotten(t *testing.T) {
	var samples roundTrips
	sampleRoundTrips(&samples, time.Second, 2*time.Second, time.Hour)
	medians := sampleRoundTrips(&samples, time.Minute, time.Minute+time.Second, testPingInterval)
	require.NotEmpty(t, medians)
	for _, median := range medians {
		require.Equal(t, testPingInterval, median)
	}
}

func TestPingsAreRareUntilOneIsLate(t *testing.T) {
	n, pingCount, delay := startTestNetwork(t, 2), 0, time.Duration(0)
	n.getDelay = func(sent packet) time.Duration {
		if sent.from != 0 || wire.Kind(sent.frame[0]) != KindPing {
			return 0
		}
		pingCount++
		return delay
	}
	traffic := flow{0, 1, wire.DataLane}
	n.run(10*time.Second, traffic)
	require.Less(t, pingCount, 100, "the pings of node 0, and its replies to those of node 1")
	require.Len(t, n.nodes[0].GetReport().RoundTrips, 1)

	delay = 100 * time.Millisecond
	n.run(time.Second, traffic)
	require.GreaterOrEqual(t, n.nodes[0].GetReport().RoundTrips[0].Delay, delay)
}

// D2: the result of the tests of bandwidth would outlast the queue by seconds.
func TestQueueIsNoNarrowLink(t *testing.T) {
	for beginsAfter := 3 * time.Second; beginsAfter < 4*time.Second; beginsAfter += 50 * time.Millisecond {
		n, traffic, delay := startTestNetwork(t, 2), flow{0, 1, wire.DataLane}, time.Duration(0)
		n.getDelay = func(packet) time.Duration { return delay }
		n.run(beginsAfter, traffic)
		delay = 45 * time.Millisecond
		n.run(800*time.Millisecond, traffic)
		delay = 0
		n.run(800*time.Millisecond, traffic)
		require.Less(t, n.nodes[0].GetReport().RoundTrips[0].Delay, 40*time.Millisecond, "the queue began after %v", beginsAfter)
	}
}
