package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/bench/report"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/support/freeport"
)

const shortKill = `{"at_s": 1, "action": "kill", "nodes": [3], "restart_after_s": 0.2}`

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "worker" {
		main()
	} else {
		m.Run()
	}
}

// benchmarkRun is one execution of the command.
type benchmarkRun struct {
	execute                   func() error
	reportPath, dataDirectory string
}

func prepareRun(t *testing.T, events string, flags ...string) benchmarkRun {
	if testing.Short() {
		t.Skip("starts processes")
	}
	workloadPath := filepath.Join(t.TempDir(), "workload.json")
	require.NoError(t, os.WriteFile(workloadPath, []byte(`{"name": "test", "nodes": 4, "records": 200, "duration_s": 1.5, "ops_per_s": 300,
		"moves_per_s": 40, "stale_writer_fraction": 1, "remote_op_fraction": 0.1, "churn_per_s": 10, "reconnect_spread_s": 0.2,
		"hot_keys": {"count": 1, "nodes": 3, "ops_per_s": 60, "write_fraction": 0.9, "holder": 3}, "events": [`+events+`]}`), 0o600))
	command := newCommand()
	run := benchmarkRun{command.Execute, filepath.Join(t.TempDir(), "report.json"), t.TempDir()}
	command.SetArgs(append(flags, workloadPath, "--report", run.reportPath, "--data-dir", run.dataDirectory, "--timeout", "2m"))
	command.SetOut(t.Output())
	command.SetErr(t.Output())
	return run
}

func (r benchmarkRun) requireCorrect(t *testing.T) (result report.Report) {
	encoded, err := os.ReadFile(r.reportPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &result))
	require.NoError(t, result.CheckCorrectness(), result.ViolationExamples)
	require.Greater(t, result.CheckedOps, int64(800))
	require.Zero(t, result.Steady.FailedOps)
	require.Positive(t, result.Hot.CompletedOps)
	require.Positive(t, result.Steady.OpsPerCPUSecond)
	require.Less(t, result.StaleWritesAccepted, result.StaleWrites)
	for _, event := range result.Events {
		require.NotEqual(t, report.Never, event.ResumeSeconds)
		require.Positive(t, event.ResumeSeconds)
	}
	require.NoError(t, os.Remove(r.dataDirectory), "the run must leave its data directory empty")
	return result
}

// skipWithoutEtcd skips the test if etcd is missing, except in CI.
func skipWithoutEtcd(t *testing.T) {
	if _, err := exec.LookPath("etcd"); err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
}

func TestEtcdPassesTheChecker(t *testing.T) {
	skipWithoutEtcd(t)
	for durability, events := range map[string]string{"memory": "", "disk": shortKill} {
		t.Run(durability, func(t *testing.T) {
			run := prepareRun(t, events, "--durability", durability)
			require.NoError(t, run.execute())
			run.requireCorrect(t)
		})
	}
}

func TestEtcdSpansMachines(t *testing.T) {
	skipWithoutEtcd(t)
	const portsPerMachine = 1 + 4*target.PortsPerNode
	firstPort, err := freeport.Default.Reserve(2 * portsPerMachine)
	require.NoError(t, err)
	machines, credentialsDirectory := fmt.Sprintf("%s:%d,%[1]s:%[3]d", freeport.Host, firstPort, firstPort+portsPerMachine), t.TempDir()
	_, err = credentials.Create(credentialsDirectory)
	require.NoError(t, err)

	var runs [2]benchmarkRun
	var group errgroup.Group
	for index := range runs {
		runs[index] = prepareRun(t, shortKill, "--machines", machines, "--machine-index", strconv.Itoa(index),
			"--credentials-dir", credentialsDirectory, "--clock-uncertainty", "100ms")
		group.Go(runs[index].execute)
	}
	require.NoError(t, group.Wait())
	require.Equal(t, runs[0].requireCorrect(t).CheckedOps, runs[1].requireCorrect(t).CheckedOps)
}

func TestUnsupportedInputIsRefused(t *testing.T) {
	for expected, run := range map[string]benchmarkRun{
		`does not support action "partition"`:          prepareRun(t, `{"at_s": 1, "action": "partition", "nodes": [3], "duration_s": 0.2}`),
		`does not support disk "wipe"`:                 prepareRun(t, `{"at_s": 1, "action": "kill", "nodes": [3], "restart_after_s": 0.2, "disk": "wipe"}`),
		"shards is unknown; --target etcd has: batch,": prepareRun(t, "", "--target-option", "shards=2"),
	} {
		require.ErrorContains(t, run.execute(), expected)
		require.NoError(t, os.Remove(run.dataDirectory))
	}
}
