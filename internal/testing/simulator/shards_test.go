package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The parts of one message reach their shards at different times, and other messages overtake them (S2).
func TestSchedulesWithDelayedShards(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		c := newCluster(seed, nil)
		c.varyShardCounts(seed)
		c.adjustSettings = func(s *settings) {
			s.skipsRules, s.maxShardDelay, s.config.MinBusyItems = true, 20*time.Millisecond, 0
		}
		require.NoError(t, c.catchFailure(func() { runFaultRounds(c, false) }), "seed %d", seed)
		require.Positive(t, c.counters["batches of queued messages"])
	}
}
