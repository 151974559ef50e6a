// Package cli is the benchmark's command line, for any set of targets.
package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/roamkv/roamkv/internal/bench/report"
	"github.com/roamkv/roamkv/internal/bench/runner"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// UsageError reports invalid arguments or an invalid workload.
type UsageError struct{ error }

func (e UsageError) Unwrap() error { return e.error }

type benchOptions struct {
	targets    map[string]target.Target
	config     runner.Config
	reportPath string
	htmlPath   string
	startAt    float64
}

// NewCommand returns the benchmark as a command called name. targets maps the values of --target to stores.
func NewCommand(name, defaultTarget string, targets map[string]target.Target) *cobra.Command {
	options := benchOptions{targets: targets}
	command := &cobra.Command{
		Use:   name + " WORKLOAD.json",
		Short: "Run a workload with faults on a new cluster, and check every answer",
		Long: "Start a cluster, load it, run the workload, check every answer, print a summary and clean up.\n" +
			"The exit code is not 0 if a promise was broken. See docs/benchmark.md.",
		SilenceUsage: true,
		Args:         cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := options.resolve(command, arguments[0]); err != nil {
				return UsageError{err}
			}
			return runBench(command, &options)
		},
	}
	options.addFlags(command, defaultTarget)
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return UsageError{err} })
	command.AddCommand(&cobra.Command{
		Use: "worker", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return worker.Serve(command.InOrStdin(), command.OutOrStdout(), targets)
		},
	})
	return command
}

func (o *benchOptions) listTargets() []string { return slices.Sorted(maps.Keys(o.targets)) }

func (o *benchOptions) addFlags(command *cobra.Command, defaultTarget string) {
	flags, config := command.Flags(), &o.config
	flags.SortFlags = false
	flags.StringVar(&o.reportPath, "report", "", "write the report as JSON to this `file`")
	flags.StringVar(&o.htmlPath, "html", "", "write the report, with a timeline of latency and faults, as a web page to this `file`")
	flags.StringVar(&config.TargetName, "target", defaultTarget, "the store: "+strings.Join(o.listTargets(), ", "))
	flags.StringToStringVar(&config.TargetOptions, "target-option", nil, "a setting of the target, as `name=value`; repeatable")
	flags.StringVar(&config.Interface, "interface", "embedded", "how workers call roamkv: embedded or resp")
	flags.StringVar(&config.Durability, "durability", "disk", "when a write is acknowledged: disk or memory")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "the `directory` under which the nodes keep their data (default: the temporary directory)")
	flags.StringVar(&config.HistoryDirectory, "history-dir", "", "the `directory` under which the histories are kept (default: --data-dir)")
	flags.StringVar(&config.LogDirectory, "log-dir", "", "keep the workers' logs in this `directory`")
	flags.StringVar(&config.ProfileDirectory, "profile-dir", "", "write a CPU and a heap profile of each worker to this `directory`")
	flags.IntVar(&config.WorkerThreads, "gomaxprocs", 0, "GOMAXPROCS of each worker (default: an even share of the cores)")
	flags.BoolVar(&config.UnsetsWorkerThreads, "unset-gomaxprocs", false, "do not set GOMAXPROCS for the workers, so that each may use all cores")
	flags.DurationVar(&config.Timeout, "timeout", 10*time.Minute, "the limit of each phase other than the traffic")

	flags.StringSliceVar(&config.Machines, "machines", nil, "run on many machines: the `host:port` of each, in the same order everywhere")
	flags.IntVar(&config.MachineIndex, "machine-index", 0, "this machine's index in --machines")
	flags.BoolVar(&config.IsFirstMachineDedicated, "dedicated-first-machine", false, "run no nodes on the first machine, so that an external event can kill all of them")
	flags.StringVar(&config.ListenHost, "listen-host", "", "the `host` to listen on (default: this machine's host in --machines)")
	flags.StringVar(&config.CredentialsDirectory, "credentials-dir", "", "the `directory` of the credentials that all machines share")
	flags.DurationVar(&config.ClockUncertainty, "clock-uncertainty", 25*time.Millisecond, "how far the machines' clocks may diverge during the run")
	flags.Float64Var(&o.startAt, "start-at", 0, "begin the traffic at this Unix time in `seconds`, to align it with external faults")
	flags.BoolVar(&config.IsResumed, "resume", false, "rejoin the run after an external event killed this machine")
}

func checkChoice(flag, value string, choices ...string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("--%s is %q, expected one of: %s", flag, value, strings.Join(choices, ", "))
	}
	return nil
}

func (o *benchOptions) resolve(command *cobra.Command, workloadPath string) (err error) {
	config := &o.config
	if err := errors.Join(
		checkChoice("target", config.TargetName, o.listTargets()...),
		checkChoice("interface", config.Interface, "embedded", "resp"),
		checkChoice("durability", config.Durability, "disk", "memory"),
	); err != nil {
		return err
	}
	if config.Workload, err = workload.ReadFile(workloadPath); err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	config.Target, config.WorkerCommand = o.targets[config.TargetName], slices.Concat([]string{executable}, strings.Fields(command.CommandPath())[1:], []string{"worker"})
	if o.startAt != 0 {
		config.StartAt = time.UnixMilli(int64(o.startAt * 1000))
	}
	return errors.Join(config.Validate(), checkWritable("report", o.reportPath), checkWritable("html", o.htmlPath))
}

// checkWritable finds a bad output path before the run rather than after it.
func checkWritable(flag, path string) error {
	if path == "" {
		return nil
	}
	_, statErr := os.Lstat(path)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("--%s: %w", flag, err)
	}
	if statErr != nil {
		return errors.Join(file.Close(), os.Remove(path))
	}
	return file.Close()
}

func runBench(command *cobra.Command, options *benchOptions) error {
	progress := newBenchProgress(command.ErrOrStderr())
	options.config.Progress = progress
	result, err := runner.Run(command.Context(), &options.config)
	progress.endPhase()
	if command.Context().Err() != nil {
		return fmt.Errorf("interrupted: %w", context.Cause(command.Context()))
	}
	if result == nil {
		return err
	}
	return errors.Join(err, result.WriteSummary(command.OutOrStdout()), writeReport(options.reportPath, result),
		writeHTMLReport(options.htmlPath, result), result.CheckCorrectness())
}

func writeReport(path string, result *report.Report) error {
	if path == "" {
		return nil
	}
	return result.WriteFile(path)
}

func writeHTMLReport(path string, result *report.Report) error {
	if path == "" {
		return nil
	}
	var page bytes.Buffer
	if err := result.WriteHTML(&page); err != nil {
		return err
	}
	return os.WriteFile(path, page.Bytes(), 0o600)
}
