package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestDeadlineOfAcquireIncludesItsLoad(t *testing.T) {
	const limit, latency, remaining = 4, 20 * time.Millisecond, 100 * time.Millisecond
	s := newTestScheduler(limit)
	s.classes[Acquires].medianLatency, s.classes[Loads].medianLatency = latency, latency
	require.True(t, s.CheckDeadline(Acquires, remaining, time.Minute))

	s.submitMany(Loads, 2*limit)

	require.False(t, s.CheckDeadline(Acquires, remaining, time.Minute))
}

func TestDeadlineHasLargerMarginInLongQueue(t *testing.T) {
	const limit, latency = 4, 20 * time.Millisecond
	s := newTestScheduler(limit)
	s.classes[Writes].medianLatency = latency
	require.True(t, s.CheckDeadline(Writes, 3*latency, time.Minute))

	s.submitMany(Writes, 2*limit)

	require.False(t, s.CheckDeadline(Writes, 3*latency, time.Minute))
}

func TestUnblockDoesNotVisitBacklogOfCongestedPeer(t *testing.T) {
	const congested, recovered clustermap.Incarnation = 1, 2
	s := newTestScheduler(1)
	for range 1000 {
		s.Block(new(testWork), Acquires, Peers{congested})
	}
	s.Block(&testWork{name: "recovered"}, Acquires, Peers{recovered})
	visitCount := 0

	s.Unblock(func(_ Work, _ Class, peers Peers) bool {
		visitCount++
		return peers[0] == congested
	})

	s.StartWaiting(0)
	require.Equal(t, []string{"recovered"}, s.started)
	require.Less(t, visitCount, 10)
}
