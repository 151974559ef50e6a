package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testLimit = 64

func newDistantScheduler(roundTrip time.Duration) *testScheduler {
	s := newTestScheduler(testLimit)
	s.distance.maxGrowth = 16
	s.completeAfter(Writes, roundTrip, 0)
	return s
}

// completeAfter makes the median of class converge to latency.
func (s *testScheduler) completeAfter(class Class, latency, now time.Duration) {
	for range 200 {
		var slot Slot
		s.Hold(&slot, class, now)
		slot.Complete(now + latency)
	}
}

func TestWindowsGrowWithRoundTrip(t *testing.T) {
	for roundTrip, expectedGrowth := range map[time.Duration]int{time.Millisecond: 1, 8 * baseRoundTrip: 8, time.Second: 16} {
		s := newDistantScheduler(roundTrip)
		s.completeAfter(Acquires, 4*roundTrip, 0)

		require.Equal(t, expectedGrowth*testLimit, s.CountFreeSlots(Writes))
		require.Equal(t, expectedGrowth*testLimit, s.CountFreeSlots(Acquires))
	}
}

func TestQueueingUndoesGrowth(t *testing.T) {
	const roundTrip = 8 * baseRoundTrip
	s := newDistantScheduler(roundTrip)

	s.completeAfter(Writes, 10*roundTrip, 0)

	require.Less(t, s.CountFreeSlots(Writes), testLimit)
}

func TestRoundTripRisesOnlyWithoutBacklog(t *testing.T) {
	for hasBacklog, expectedGrowth := range map[bool]int{true: 1, false: 8} {
		s := newDistantScheduler(time.Millisecond)
		if hasBacklog {
			s.Block(new(testWork), Forwards, Peers{1})
		}

		for now := roundTripPeriod; now <= 3*roundTripPeriod; now += roundTripPeriod {
			s.ExpireSlots(now)
			s.completeAfter(Writes, 8*baseRoundTrip, now)
		}

		require.Equal(t, expectedGrowth*testLimit, s.CountFreeSlots(Acquires))
	}
}

func TestGrownWindowAdmitsNoMoreBytes(t *testing.T) {
	s := newDistantScheduler(8 * baseRoundTrip)

	s.submit(Writes, "large")[0].slot.SetBytes(testLimit * slotBytes)

	require.Zero(t, s.CountFreeSlots(Writes))
}
