package schedule

import (
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

func generateSchedule(load *workload.Workload, emit func(node int, step Step)) *Summary {
	g := newGenerator(load, emit)
	g.runUntil(workload.Forever)
	return g.buildSummary()
}

func parseWorkload(t *testing.T, events string) *workload.Workload {
	t.Helper()
	load, err := workload.Parse(strings.NewReader(`{"name": "test", "nodes": 4, "records": 2000, "duration_s": 20, "ops_per_s": 5000,
		"moves_per_s": 500, "zipf_exponent": 0.6, "move_back_fraction": 0.3, "stale_writer_fraction": 0.1,
		"remote_op_fraction": 0.05, "churn_per_s": 50, "events": [` + events + `]}`))
	require.NoError(t, err)
	return load
}

const mixedEvents = `
	{"at_s": 2, "action": "kill", "nodes": [1], "restart_after_s": 1},
	{"at_s": 2.5, "action": "partition", "nodes": [2], "duration_s": 2},
	{"at_s": 9, "action": "reconnect_storm", "device_fraction": 0.25, "duration_s": 1},
	{"at_s": 11, "action": "add_nodes", "count": 1},
	{"at_s": 15, "action": "rate", "factor": 3, "duration_s": 2}`

// replaySchedule checks that each device has one connection, on an available node.
func replaySchedule(t *testing.T, load *workload.Workload, visit func(node int, step Step)) *Summary {
	t.Helper()
	return replayWith(t, load, visit, func(*generator) {})
}

// replayWith is replaySchedule in which runFirstPart generates the beginning.
func replayWith(t *testing.T, load *workload.Workload, visit func(node int, step Step), runFirstPart func(*generator)) *Summary {
	t.Helper()
	locations, generations, outages := map[uint32]int{}, map[uint32]uint32{}, load.ListOutages()
	for key := range load.Records {
		locations[uint32(key)] = load.StableNodes + key%load.CountDeviceNodes()
	}
	var now time.Duration
	g := newGenerator(load, func(node int, step Step) {
		require.GreaterOrEqual(t, step.At, now)
		now = step.At
		switch step.Action {
		case Connect, Create:
			_, isConnected := locations[step.Key]
			require.False(t, isConnected)
			require.Greater(t, step.Generation, generations[step.Key])
			require.False(t, slices.ContainsFunc(outages[node], func(outage workload.Outage) bool { return outage.Start < now && now < outage.End }))
			locations[step.Key], generations[step.Key] = node, step.Generation
		case Disconnect, DisconnectAndWrite, Release, Delete:
			require.Equal(t, locations[step.Key], node)
			delete(locations, step.Key)
		case Write:
			require.Equal(t, locations[step.Key], node)
		case Remote:
			require.NotEqual(t, locations[step.Key], node)
		}
		visit(node, step)
	})
	runFirstPart(g)
	g.runUntil(workload.Forever)
	require.Len(t, locations, load.Records)
	return g.buildSummary()
}

func TestScheduleFollowsRatesAndEvents(t *testing.T) {
	connectedAt, connectCounts, nodeCounts := map[uint32][]time.Duration{}, map[int]int{}, map[int]int{}
	summary := replaySchedule(t, parseWorkload(t, mixedEvents), func(node int, step Step) {
		if step.Action == Connect {
			connectedAt[step.Key] = append(connectedAt[step.Key], step.At)
			connectCounts[int(step.At/time.Second)]++
			nodeCounts[node]++
		}
	})
	require.InEpsilon(t, 500, connectCounts[1], 0.2)
	require.InEpsilon(t, 1000, connectCounts[9], 0.2)
	require.InEpsilon(t, 1500, connectCounts[15], 0.2)
	require.Positive(t, nodeCounts[4])
	require.Len(t, summary.EventKeys[2], 500)
	require.InEpsilon(t, 500, len(summary.EventKeys[0]), 0.2)
	for _, key := range summary.EventKeys[0] {
		require.True(t, slices.ContainsFunc(connectedAt[key], func(at time.Duration) bool { return 2*time.Second <= at && at < 3*time.Second }))
	}
	require.EqualValues(t, 2000+len(summary.DeletedKeys), summary.KeyCount)
}

func TestStableNodesBesideEphemeralOnesGetNoDevices(t *testing.T) {
	load := parseWorkload(t, `{"at_s": 2, "action": "kill", "nodes": [3]}`)
	load.Nodes, load.StableNodes = 5, 2
	connectionCount := 0
	replaySchedule(t, load, func(node int, step Step) {
		if step.Action == Connect || step.Action == Create || step.Action == Remote {
			require.True(t, load.IsEphemeral(node), "node %d has the step %+v", node, step)
			connectionCount++
		}
	})
	require.Positive(t, connectionCount)
}

func TestDevicesGoOfflineAndReturn(t *testing.T) {
	load := parseWorkload(t, mixedEvents)
	load.OfflineRecords, load.DisconnectsPerSecond = 5000, 400
	isReleased, releaseCounts, offlineKeys, returnCount := map[uint32]bool{}, map[time.Duration]int{}, map[uint32]bool{}, 0
	summary := replaySchedule(t, load, func(_ int, step Step) {
		switch {
		case step.Action == Release:
			isReleased[step.Key] = true
			releaseCounts[step.At/time.Second]++
		case step.Action == Connect && isReleased[step.Key]:
			delete(isReleased, step.Key)
			returnCount++
		case step.Action == Connect && load.IsOfflineKey(step.Key):
			offlineKeys[step.Key] = true
		case step.Action == Remote:
			require.False(t, isReleased[step.Key])
		}
	})
	require.InEpsilon(t, 400, releaseCounts[1], 0.2)
	require.InEpsilon(t, 1200, releaseCounts[15], 0.2)
	require.Len(t, isReleased, len(offlineKeys))
	require.Positive(t, returnCount)
	require.EqualValues(t, 7000+len(summary.DeletedKeys), summary.KeyCount)
}

func TestEveryWaitingDeviceWritesAfterPause(t *testing.T) {
	load := parseWorkload(t, `{"at_s": 2, "action": "pause", "nodes": [1], "duration_s": 3, "devices_wait": true, "devices_write": true}`)
	load.OfflineRecords, load.DisconnectsPerSecond = 5000, 400
	hasWritten := map[uint32]bool{}
	summary := replaySchedule(t, load, func(_ int, step Step) {
		if step.Action == Write || step.Action == Delete {
			hasWritten[step.Key] = true
		}
		if step.Action == Write {
			require.InDelta(t, 5.5, step.At.Seconds(), 0.5)
		}
	})
	require.NotEmpty(t, summary.EventKeys[0])
	for _, key := range summary.EventKeys[0] {
		require.True(t, hasWritten[key], key)
	}
}

func TestLeastConnectionsFillsEmptyNodeAndAvoidsSlowOne(t *testing.T) {
	load := parseWorkload(t, `{"at_s": 1, "action": "kill", "nodes": [1], "restart_after_s": 1},
		{"at_s": 9, "action": "slow", "nodes": [2], "cpu_fraction": 0.1, "duration_s": 2},
		{"at_s": 17, "action": "slow", "nodes": [0, 1, 2, 3], "cpu_fraction": 0.1, "duration_s": 3}`)
	load.Balancer = workload.LeastConnections
	var deviceCounts, connectCounts [20][4]int
	current := [4]int{500, 500, 500, 500}
	replaySchedule(t, load, func(node int, step Step) {
		switch second := step.At / time.Second; step.Action {
		case Connect, Create:
			current[node]++
			connectCounts[second][node]++
			deviceCounts[second] = current
		case Disconnect, DisconnectAndWrite, Delete:
			current[node]--
		}
	})
	for second := range 20 {
		require.Equal(t, 10 <= second && second < 14, second != 5 && connectCounts[second][2] == 0, second)
	}
	for _, second := range []int{0, 7, 16, 19} {
		require.InDeltaSlice(t, []int{500, 500, 500, 500}, deviceCounts[second][:], 25, second)
	}
}

func TestDevicesWaitWhileEveryNodeIsDown(t *testing.T) {
	load := parseWorkload(t, `{"at_s": 2, "action": "kill", "nodes": [0, 1, 2, 3], "restart_after_s": 1}`)
	reconnected := map[uint32]bool{}
	replaySchedule(t, load, func(_ int, step Step) {
		if step.Action == Connect && step.At > 2*time.Second && step.At < 7*time.Second {
			reconnected[step.Rank] = true
		}
	})
	require.Len(t, reconnected, load.Records)
}

func TestFileRepeatsTheGeneratedSteps(t *testing.T) {
	load, path := parseWorkload(t, mixedEvents), filepath.Join(t.TempDir(), "schedule")
	writer, err := CreateWriter(load, map[int]string{2: path})
	require.NoError(t, err)
	defer writer.Close()
	written, err := writer.WriteRest()
	require.NoError(t, err)
	reader, err := OpenReader(path)
	require.NoError(t, err)
	defer reader.Close()

	require.Equal(t, written, generateSchedule(load, func(node int, expected Step) {
		if node == 2 {
			actual, err := reader.ReadStep()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}))
	_, err = reader.ReadStep()
	require.ErrorIs(t, err, io.EOF)
}

func TestRoleIsSelectedAfterTheEarlierSteps(t *testing.T) {
	load := parseWorkload(t, `{"at_s": 2, "action": "kill", "role": "leader", "restart_after_s": 1}`)
	connectCounts := map[time.Duration]int{}
	g := newGenerator(load, func(node int, step Step) {
		if node == 3 && step.Action == Connect {
			connectCounts[step.At/time.Second]++
		}
	})
	g.runUntil(2 * time.Second)
	require.Len(t, connectCounts, 2)
	load.Events[0].SelectNode(3)
	g.runUntil(workload.Forever)
	require.InEpsilon(t, 500, len(g.buildSummary().EventKeys[0]), 0.2)
	for second := range time.Duration(20) {
		require.Equal(t, second < 2 || second >= 6, connectCounts[second] > 0, second)
	}
}

func BenchmarkGenerateFleet(b *testing.B) {
	load, err := workload.ReadFile("../../../workloads/fleet.json")
	require.NoError(b, err)
	for b.Loop() {
		generateSchedule(load, func(int, Step) {})
	}
}
