package runner

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/report"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/roamkvtarget"
)

// failingTarget calls drain in place of each node's Drain.
type failingTarget struct {
	roamkvtarget.Target
	drain func() error
}

func (f failingTarget) Connect(plan *target.Plan, node int) (target.Client, error) {
	client, err := f.Target.Connect(plan, node)
	return failingClient{client, f.drain}, err
}

type failingClient struct {
	target.Client
	drain func() error
}

func (c failingClient) Drain(context.Context) error { return c.drain() }

func failDrain() error { return errors.New("injected error") }

func exitProcess() error {
	os.Exit(3)
	return nil
}

// newLongConfig returns a run that the test's timeout would end, unless its drain does so.
// A pause and a partition are then in progress, and the node of a role is not yet selected.
func newLongConfig(t *testing.T, targetName string) *Config {
	t.Helper()
	config := newConfig(t, `{"at_s": 1.5, "action": "kill", "role": "other"}, {"at_s": 1, "action": "drain", "nodes": [3]},
		{"at_s": 0.9, "action": "pause", "nodes": [2], "duration_s": 3600, "devices_wait": true},
		{"at_s": 0.9, "action": "partition", "nodes": [2], "duration_s": 3600, "devices_wait": true}`)
	config.Workload.Duration, config.Workload.Events[0].At, config.Workload.ChurnPerSecond = 3600, 3000, 0
	config.TargetName = targetName
	return config
}

func requireAborted(t *testing.T, result *report.Report, expectedReason string) {
	t.Helper()
	require.ErrorContains(t, result.CheckCorrectness(), expectedReason)
	require.Zero(t, result.Violations, result.ViolationExamples)
	require.Positive(t, result.CheckedOps)
	require.Less(t, result.Steady.Seconds, result.AbortedAtSeconds)
	require.Len(t, result.Events, 3)
	require.NoError(t, result.WriteHTML(io.Discard))
}

func TestLostWorkerEndsRunWithReport(t *testing.T) {
	result, err := Run(t.Context(), newLongConfig(t, "exiting"))
	require.NoError(t, err)
	requireAborted(t, result, "worker node-3.0 ended unexpectedly (exit status 3)")
}

func TestFailedDrainEndsRunOnEveryMachineWithReport(t *testing.T) {
	results, errs := runOnTwoMachines(t, func(int) (context.Context, *Config) { return t.Context(), newLongConfig(t, "failing-drain") })
	for index, result := range results {
		require.NoError(t, errs[index])
		requireAborted(t, result, "machine 1: worker node-3.0 failed to drain: injected error")
	}
}

func TestFailedLoadEndsRunOnEveryMachine(t *testing.T) {
	_, errs := runOnTwoMachines(t, func(index int) (context.Context, *Config) {
		config := newConfig(t, "")
		if config.Timeout = time.Hour; index == 1 {
			config.WorkerCommand = []string{"false"}
		}
		return t.Context(), config
	})
	for _, err := range errs {
		require.ErrorContains(t, err, "ended unexpectedly")
	}
}

func TestLostMachineEndsRunWithReport(t *testing.T) {
	results, errs := runOnTwoMachines(t, func(index int) (context.Context, *Config) {
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		config := newConfig(t, "")
		load := config.Workload
		load.Nodes, load.HotKeys.Holder, load.Duration, load.ChurnPerSecond, config.SilenceTimeout = 3, nil, 3600, 0, 6*time.Second
		config.Progress = phaseObserver(func(description string) {
			if index == 1 && strings.HasPrefix(description, "running the traffic") {
				cancel()
			}
		})
		return ctx, config
	})
	require.ErrorIs(t, errs[1], context.Canceled)
	require.NoError(t, errs[0])
	require.Contains(t, results[0].Aborted, "machine 1")
	require.Equal(t, []int{1}, results[0].MissingHistories)
	require.Zero(t, results[0].Violations, results[0].ViolationExamples)
}
