package measure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

func TestLateDepartureIsJustifiedOnlyForDrainingProcess(t *testing.T) {
	load := &workload.Workload{Events: []workload.Event{{At: 5, Action: workload.Drain, Nodes: []int{1}, RestartAfter: new(workload.Seconds(1))}}}
	for startedAt, hasFault := range map[time.Duration]bool{0: true, 7 * time.Second: false} {
		totals := NewTotals(load)
		meter := NewProcessMeter(load, totals, 1, startedAt)
		meter.AddSample(worker.Sample{At: 8 * time.Second, Health: target.Health{Incarnation: 1}})
		meter.AddSample(worker.Sample{At: 40 * time.Second})
		require.Equal(t, []Expulsion{{Incarnation: 1, HasFault: hasFault}}, totals.Cluster.Expulsions)
	}
}
