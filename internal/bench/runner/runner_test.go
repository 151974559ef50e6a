package runner

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/report"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/roamkvtarget"
	"github.com/roamkv/roamkv/internal/bench/target/valkeytarget"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/support/freeport"
)

const workerArgument = "worker"

var testTargets = map[string]target.Target{
	"roamkv": roamkvtarget.Target{}, "unfenced": unfencedTarget{}, "slow-drain": slowDrainTarget{}, "valkey": valkeytarget.Target{},
	"failing-drain": failingTarget{drain: failDrain}, "exiting": failingTarget{drain: exitProcess},
}

func TestMain(m *testing.M) {
	roamkv.EnableExitWatcher()
	if len(os.Args) < 2 || os.Args[1] != workerArgument {
		os.Exit(m.Run())
	}
	if err := worker.Serve(os.Stdin, os.Stdout, testTargets); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// unfencedTarget is a broken store: the updates of its handles ignore the token.
type unfencedTarget struct{ roamkvtarget.Target }

func (u unfencedTarget) Connect(plan *target.Plan, node int) (target.Client, error) {
	client, err := u.Target.Connect(plan, node)
	return unfencedClient{client}, err
}

type unfencedClient struct{ target.Client }

func (c unfencedClient) Acquire(ctx context.Context, key string, generation uint64) (target.Handle, error) {
	handle, err := c.Client.Acquire(ctx, key, generation)
	return unfencedHandle{handle, c.SelectKey(key)}, err
}

type unfencedHandle struct {
	target.Handle
	byKey target.Record
}

func (h unfencedHandle) Update(ctx context.Context, payload string) error {
	return h.byKey.Update(ctx, payload)
}

// phaseObserver is a Progress that is called with each phase's description.
type phaseObserver func(description string)

func (o phaseObserver) BeginPhase(description string, _ int64) { o(description) }
func (phaseObserver) SetCompleted(int64)                       {}

func newConfig(t *testing.T, events string) *Config {
	t.Helper()
	if testing.Short() {
		t.Skip("starts processes")
	}
	load, err := workload.Parse(strings.NewReader(`{"name": "test", "nodes": 4, "records": 200, "duration_s": 1.5, "ops_per_s": 300,
		"moves_per_s": 40, "stale_writer_fraction": 1, "remote_op_fraction": 0.1, "churn_per_s": 10, "reconnect_spread_s": 0.2,
		"hot_keys": {"count": 1, "nodes": 3, "ops_per_s": 60, "write_fraction": 0.9, "holder": 3}, "events": [` + events + `]}`))
	require.NoError(t, err)
	return &Config{
		Workload: load, Target: roamkvtarget.Target{}, TargetName: "roamkv", Interface: "embedded", Durability: "disk",
		WorkerCommand: []string{os.Args[0], workerArgument}, Progress: phaseObserver(func(string) {}),
		DataDirectory: t.TempDir(), Timeout: 2 * time.Minute,
	}
}

func requireCleanedUp(t *testing.T, config *Config) {
	t.Helper()
	remaining, err := os.ReadDir(config.DataDirectory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func requireCorrect(t *testing.T, result *report.Report) {
	t.Helper()
	require.NoError(t, result.CheckCorrectness(), result.ViolationExamples)
	require.Greater(t, result.CheckedOps, int64(800))
	require.Positive(t, result.Hot.CompletedOps)
	require.Positive(t, result.Steady.OpsPerCPUSecond)
	require.NotEqual(t, report.Never, result.Events[0].ResumeSeconds)
	require.Positive(t, result.Events[0].ResumeSeconds)
}

func TestRunSurvivesKill(t *testing.T) {
	for _, name := range []string{"embedded", "resp"} {
		t.Run(name, func(t *testing.T) {
			config := newConfig(t, `{"at_s": 1, "action": "kill", "nodes": [3], "restart_after_s": 0.2, "disk": "stale"}`)
			config.Interface = name
			result, err := Run(t.Context(), config)
			require.NoError(t, err)
			requireCorrect(t, result)
			requireCleanedUp(t, config)
		})
	}
}

// addOfflineDevices makes devices go offline, and others connect.
func addOfflineDevices(config *Config) {
	config.Workload.OfflineRecords, config.Workload.DisconnectsPerSecond, config.Workload.IdleRelease = 101, 60, 0.2
}

func TestOfflineDevicesReconnectDuringStatusPoll(t *testing.T) {
	for _, name := range []string{"embedded", "resp"} {
		t.Run(name, func(t *testing.T) {
			config := newConfig(t, `{"at_s": 1.2, "action": "poll_status", "duration_s": 0.2}`)
			config.Interface = name
			addOfflineDevices(config)
			result, err := Run(t.Context(), config)
			require.NoError(t, err)
			require.NoError(t, result.CheckCorrectness(), result.ViolationExamples)
			latencies := &result.Steady.Latency
			require.Positive(t, latencies.OfflineTakeover.Count)
			require.Less(t, latencies.OfflineTakeover.Count, latencies.Takeover.Count)
			require.Positive(t, latencies.Connected.Count)
		})
	}
}

func TestClosedLoopCallersRunInABusyHost(t *testing.T) {
	config := newConfig(t, "")
	var err error
	config.Workload, err = workload.Parse(strings.NewReader(`{"name": "test", "nodes": 3, "records": 30, "duration_s": 2, "ops_per_s": 0,
		"closed_loop_callers": 4, "host_messages_per_s": 200}`))
	require.NoError(t, err)
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, result.CheckCorrectness(), result.ViolationExamples)
	require.Positive(t, result.Steady.OfferedOpsPerSecond)
}

func TestKillOfWatcherTooWaitsForLease(t *testing.T) {
	for _, fault := range []string{"kill", "freeze"} {
		t.Run(fault, func(t *testing.T) {
			config := newConfig(t, `{"at_s": 1, "action": "kill", "nodes": [3], "watcher": "`+fault+`"}`)
			config.LogDirectory = t.TempDir()
			result, err := Run(t.Context(), config)
			require.NoError(t, err)
			requireCorrect(t, result)
			var logs []byte
			for node := range 3 {
				log, err := os.ReadFile(filepath.Join(config.LogDirectory, formatProcessName(node, 0)+".log"))
				require.NoError(t, err)
				logs = append(logs, log...)
			}
			require.Regexp(t, `name=node-3 incarnation=\d+ reason=silent`, string(logs))
		})
	}
}

func TestRunDetectsBrokenFencing(t *testing.T) {
	config := newConfig(t, "")
	config.TargetName = "unfenced"
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Positive(t, result.ViolationsByClass[history.AppliedThoughFenced])
	require.Error(t, result.CheckCorrectness())

	require.FileExists(t, filepath.Join(result.EvidenceDirectory, "report.json"))
	require.FileExists(t, filepath.Join(result.EvidenceDirectory, "node-3.0.log"))
	recordPaths, err := filepath.Glob(filepath.Join(result.EvidenceDirectory, "device-*.txt"))
	require.NoError(t, err)
	require.NotEmpty(t, recordPaths)
	calls, err := os.ReadFile(recordPaths[0])
	require.NoError(t, err)
	require.Contains(t, string(calls), "acquire{class=load")
}

func TestRunCleansUpWhenInterrupted(t *testing.T) {
	config := newConfig(t, "")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config.Progress = phaseObserver(func(description string) {
		if strings.HasPrefix(description, "running the traffic") {
			cancel()
		}
	})
	_, err := Run(ctx, config)
	require.ErrorIs(t, err, context.Canceled)
	requireCleanedUp(t, config)
}

func TestMachinesShareOneReport(t *testing.T) {
	requireSharedReport(t, func() *Config {
		return newConfig(t, `{"at_s": 1, "action": "kill", "nodes": [3], "restart_after_s": 0.2}`)
	})
}

func TestDedicatedFirstMachineSharesReport(t *testing.T) {
	requireSharedReport(t, func() *Config {
		config := newConfig(t, `{"at_s": 1, "action": "kill", "nodes": [3], "restart_after_s": 0.2}`)
		config.IsFirstMachineDedicated = true
		return config
	})
}

func TestRoleIsSelectedAcrossTheMachinesOfOneZone(t *testing.T) {
	result := requireSharedReport(t, func() *Config {
		config := newConfig(t, `{"at_s": 1, "action": "kill", "role": "leader", "restart_after_s": 0.2}`)
		config.Workload.NodesPerZone = config.Workload.Nodes
		return config
	})
	require.Len(t, result.Events[0].Nodes, 1)
}

func TestRoleIsSelectedWhenItsEventFires(t *testing.T) {
	config := newConfig(t, `{"at_s": 1, "action": "kill", "role": "leader"}, {"at_s": 1, "action": "partition", "role": "leader", "duration_s": 0.1}`)
	config.Workload.Duration, config.Workload.Events[1].At = 8, 7.5
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	requireCorrect(t, result)
	require.Len(t, result.Events[1].Nodes, 1)
	require.NotEqual(t, result.Events[0].Nodes, result.Events[1].Nodes)
}

func TestRoleAvoidsTheNodesOfOtherEvents(t *testing.T) {
	load, err := workload.Parse(strings.NewReader(`{"name": "test", "nodes": 4, "records": 1, "duration_s": 9, "ops_per_s": 1, "events": [
		{"at_s": 2, "action": "kill", "role": "voter"}, {"at_s": 2, "action": "kill", "role": "leader"},
		{"at_s": 1, "action": "pause", "nodes": [3], "duration_s": 2}, {"at_s": 5, "action": "drain", "nodes": [2]}]}`))
	require.NoError(t, err)
	require.Equal(t, roleDecision{Node: 1}, chooseCandidate(load, 0, []candidate{{Node: 0}, {Node: 1}, {Node: 2}, {Node: 3}}))
	require.Equal(t, roleDecision{Node: 0}, chooseCandidate(load, 1, []candidate{{Node: 1, Epoch: 4}, {Node: 0, Epoch: 5}}))
	require.Contains(t, chooseCandidate(load, 0, []candidate{{Node: 2}}).Problem, "events[3] needs node 2")
	require.Contains(t, chooseCandidate(load, 0, nil).Problem, `no working node has the role "voter"`)
}

func requireSharedReport(t *testing.T, buildConfig func() *Config) *report.Report {
	t.Helper()
	results, errs := runOnTwoMachines(t, func(int) (context.Context, *Config) { return t.Context(), buildConfig() })
	for index, result := range results {
		require.NoError(t, errs[index])
		requireCorrect(t, result)
		require.Equal(t, results[0].CheckedOps, result.CheckedOps)
		require.Len(t, result.MachineSpeeds, result.Machines)
		require.Positive(t, result.MachineSpeeds[0].SHA256MBPerSecond)
	}
	return results[0]
}

const machineCount = 2

// runOnTwoMachines runs a benchmark as two machines on this host.
func runOnTwoMachines(t *testing.T, prepare func(index int) (context.Context, *Config)) (results [machineCount]*report.Report, errs [machineCount]error) {
	t.Helper()
	const portsPerMachine = 1 + 4*target.PortsPerNode
	firstPort, err := freeport.Default.Reserve(machineCount * portsPerMachine)
	require.NoError(t, err)
	var machines []string
	for index := range machineCount {
		machines = append(machines, fmt.Sprintf("%s:%d", freeport.Host, firstPort+index*portsPerMachine))
	}
	credentialsDirectory := t.TempDir()
	_, err = credentials.Create(credentialsDirectory)
	require.NoError(t, err)

	var group sync.WaitGroup
	for index := range machineCount {
		ctx, config := prepare(index)
		config.Machines, config.MachineIndex, config.CredentialsDirectory = machines, index, credentialsDirectory
		config.ClockUncertainty = 100 * time.Millisecond
		group.Go(func() { results[index], errs[index] = Run(ctx, config) })
	}
	group.Wait()
	return results, errs
}
