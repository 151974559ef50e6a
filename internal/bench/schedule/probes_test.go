package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

func TestConnectionsFollowProbes(t *testing.T) {
	const accepting, keeping, down = workload.ProbeAccepting, workload.ProbeKeeping, workload.ProbeDown
	// Each phase takes 2 s. Node 3 is killed at 15 s.
	phases := []struct {
		states            []workload.ProbeState
		expectedReceivers [4]bool
	}{
		{[]workload.ProbeState{accepting, accepting, accepting, accepting}, [4]bool{true, true, true, true}},
		{[]workload.ProbeState{accepting, keeping, accepting, accepting}, [4]bool{true, false, true, true}},
		{[]workload.ProbeState{keeping, keeping, keeping, accepting}, [4]bool{false, false, false, true}},
		{[]workload.ProbeState{keeping, keeping, down, keeping}, [4]bool{true, true, false, true}},
		{[]workload.ProbeState{down, down, down, down}, [4]bool{true, true, true, true}},
		{[]workload.ProbeState{accepting, accepting, accepting, accepting}, [4]bool{true, true, true, true}},
		{[]workload.ProbeState{keeping, keeping, keeping, accepting}, [4]bool{false, false, false, true}},
		{[]workload.ProbeState{keeping, keeping, keeping, accepting}, [4]bool{true, true, true, true}},
	}
	for _, balancer := range []workload.Balancer{workload.RandomBalancer, workload.LeastConnections} {
		t.Run(string(balancer), func(t *testing.T) {
			load := parseWorkload(t, `{"at_s": 15, "action": "kill", "nodes": [3]}`)
			load.Balancer, load.RealProbe, load.OfflineRecords, load.DisconnectsPerSecond = balancer, true, 5000, 100
			var receivers [4]bool
			deviceCounts, killedCount := [4]int{500, 500, 500, 500}, 0
			summary := replayWith(t, load, func(node int, step Step) {
				switch step.Action {
				case Connect, Create:
					receivers[node] = true
					deviceCounts[node]++
				case Disconnect, DisconnectAndWrite, Release, Delete:
					deviceCounts[node]--
				case BeginOutage:
					killedCount = deviceCounts[node]
				}
			}, func(g *generator) {
				for index, phase := range phases {
					receivers = [4]bool{}
					g.setProbeStates(phase.states)
					g.runUntil(time.Duration(index+1) * 2 * time.Second)
					require.Equal(t, phase.expectedReceivers, receivers, "phase %d", index)
					if index == 3 {
						require.Zero(t, deviceCounts[2])
						require.EqualValues(t, killedCount, g.summary.Probes.ClosedCount)
					}
				}
			})
			require.Greater(t, killedCount, 750, "the kill must displace the redirected devices too")
			require.Len(t, summary.EventKeys[0], killedCount)
			require.Zero(t, deviceCounts[3])
			require.Positive(t, summary.Probes.RedirectedCount)
			require.Equal(t, []time.Duration{2 * time.Second, 2 * time.Second, 4 * time.Second, 2 * time.Second}, summary.Probes.DownTimes)
			require.Equal(t, 2*time.Second, summary.Probes.KeepingTimes[3])
		})
	}
}

func TestAcceptingProbesChangeNoStep(t *testing.T) {
	listSteps := func(hasRealProbe bool) (steps [5][]Step) {
		load := parseWorkload(t, mixedEvents)
		load.RealProbe = hasRealProbe
		summary := generateSchedule(load, func(node int, step Step) { steps[node] = append(steps[node], step) })
		require.True(t, summary.Probes == nil || summary.Probes.RedirectedCount == 0)
		return steps
	}
	require.Equal(t, listSteps(false), listSteps(true))
}
