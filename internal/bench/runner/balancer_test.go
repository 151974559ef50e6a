package runner

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

func TestChecksHaveTheSettingsOfHAProxy(t *testing.T) {
	configuration, err := os.ReadFile("../../../deploy/haproxy/haproxy.cfg")
	require.NoError(t, err)
	for _, expected := range []string{
		fmt.Sprintf("check inter %v fall %d rise 1 on-marked-down shutdown-sessions", checkInterval, checkFallCount),
		fmt.Sprint("timeout connect ", checkConnectTimeout), fmt.Sprint("timeout check ", checkAnswerTimeout),
	} {
		require.Contains(t, string(configuration), expected+"\n")
	}
}

func TestOnlyConsecutiveFailuresMarkNodeDown(t *testing.T) {
	const accepting, keeping, down = workload.ProbeAccepting, workload.ProbeKeeping, workload.ProbeDown
	checker := newHealthChecker(&workload.Workload{Nodes: 4, StableNodes: 2})
	for index, check := range []struct{ result, expectedState workload.ProbeState }{
		{down, accepting}, {down, accepting}, {keeping, keeping}, {down, keeping}, {down, keeping}, {down, down}, {down, down}, {accepting, accepting},
	} {
		checker.addResult(2, check.result)
		require.Equal(t, check.expectedState, checker.getStates()[2], "check %d", index)
	}
	require.Equal(t, 2, checker.countAccepting())
}

func TestRealProbeMovesDevicesOffPausedNodeAcrossMachines(t *testing.T) {
	result := requireSharedReport(t, func() *Config {
		config := newConfig(t, `{"at_s": 0.55, "action": "kill", "nodes": [3], "restart_after_s": 0.2},
			{"at_s": 1, "action": "pause", "nodes": [1], "duration_s": 7, "devices_wait": true}`)
		config.Workload.Duration, config.Workload.RealProbe = 8, true
		return config
	})
	require.Positive(t, result.Balancer.RedirectedConnections)
	require.Positive(t, result.Balancer.ClosedConnections)
	require.Positive(t, result.Balancer.DownSeconds[1])
}
