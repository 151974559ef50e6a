// Package runner runs a benchmark: it starts the workers of one machine, injects
// their faults, checks the histories and builds the report.
//
// Every machine runs the same sequence of phases on its own, and meets the
// others at barriers through package exchange. A local run is the case of one
// machine.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/bench/exchange"
	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/report"
	"github.com/roamkv/roamkv/internal/bench/schedule"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/support/freeport"
)

type runner struct {
	config    *Config
	load      *workload.Workload
	workspace workspace
	// abort ends the run with an error.
	abort context.CancelCauseFunc
	// failed ends once failure is set.
	failure    atomic.Pointer[measure.Failure]
	failed     context.Context
	markFailed context.CancelFunc
	// hasTrafficBegun is set after start.
	hasTrafficBegun atomic.Bool

	plan           *target.Plan
	exchange       *exchange.Exchange
	clock          worker.Clock
	clockOffset    time.Duration
	scheduleWriter *schedule.Writer
	// maxScheduleDelay is this machine's part of measure.Totals.MaxScheduleDelay.
	maxScheduleDelay time.Duration
	// schedule is nil until it is complete.
	schedule    *schedule.Summary
	deployment  target.Deployment
	monitor     *monitor
	supervisors []*supervisor

	// start is the cluster time at which the traffic begins.
	start time.Duration
	// homes has the placement before each event, where a local node knew it.
	homes      []target.Homes
	finalState finalState
	totals     *measure.Totals
	report     *report.Report

	evidence evidence
}

// Run runs this machine's part of a benchmark, and returns the report of all
// machines. Even if ctx ends, it leaves no process behind, and no file but the
// evidence of a failed check. A failure during or after the traffic is no error, but Report.Aborted.
func Run(ctx context.Context, config *Config) (result *report.Report, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r := &runner{config: config, load: config.Workload, abort: abort, homes: make([]target.Homes, len(config.Workload.Events))}
	r.failed, r.markFailed = context.WithCancel(ctx)
	defer r.markFailed()
	if r.workspace, err = createWorkspace(config); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	r.evidence.parentDirectory = filepath.Dir(r.workspace.history)

	for _, runPhase := range []func(context.Context) error{
		r.connectMachines, r.writeSchedules, r.startCluster, r.loadRecords, r.waitForRelease, r.agreeOnStart,
		r.runTraffic, r.waitForRedundancy, r.agreeOnFinalState, r.readFinalValues, r.checkHistories, r.shareReport,
	} {
		if err := runPhase(ctx); err != nil || ctx.Err() != nil {
			// The failure of a worker explains the errors that follow from it.
			err = cmp.Or(context.Cause(ctx), err)
			r.announceError(err)
			return nil, err
		}
	}
	return r.report, nil
}

func (r *runner) close() error {
	err := r.stopCluster()
	if r.scheduleWriter != nil {
		err = errors.Join(err, r.scheduleWriter.Close())
	}
	if r.exchange != nil {
		err = errors.Join(err, r.exchange.Close())
	}
	return errors.Join(err, r.completeEvidence(), r.workspace.remove())
}

// stopCluster kills the workers: their data is about to be removed.
func (r *runner) stopCluster() error {
	var group sync.WaitGroup
	for _, s := range r.supervisors {
		if current := s.current.Load(); current != nil {
			current.resumeWatcher()
			group.Go(current.kill)
		}
	}
	group.Wait()
	if r.deployment == nil {
		return nil
	}
	deployment := r.deployment
	r.deployment = nil
	return deployment.Close()
}

func (r *runner) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, r.config.Timeout, fmt.Errorf("--timeout of %v passed", r.config.Timeout))
}

func (r *runner) buildPlan() (err error) {
	config := r.config
	r.plan = &target.Plan{
		Workload: r.load, Target: config.TargetName, Interface: config.Interface, Durability: config.Durability,
		Options: config.TargetOptions, MachineIndex: config.MachineIndex, FirstNodeMachine: config.getFirstNodeMachine(), IsResumed: config.IsResumed,
		DataDirectory: filepath.Join(r.workspace.data, "nodes"), CredentialsDirectory: config.CredentialsDirectory,
	}
	if r.plan.Machines, err = parseMachines(config.Machines); err != nil {
		return err
	}
	if len(r.plan.Machines) == 0 {
		port, err := freeport.Default.Reserve(1 + r.load.CountAllNodes()*target.PortsPerNode)
		if err != nil {
			return err
		}
		r.plan.Machines = []target.Machine{{Host: freeport.Host, Port: port}}
	}
	r.plan.ListenHost = cmp.Or(config.ListenHost, r.plan.Machines[config.MachineIndex].Host)
	if r.plan.CredentialsDirectory == "" {
		r.plan.CredentialsDirectory = filepath.Join(r.workspace.data, "credentials")
		_, err = credentials.Create(r.plan.CredentialsDirectory)
	}
	return err
}

func (r *runner) connectMachines(ctx context.Context) error {
	if err := r.buildPlan(); err != nil {
		return err
	}
	loaded, err := credentials.Load(r.plan.CredentialsDirectory)
	if err != nil {
		return err
	}
	var addresses []string
	for _, machine := range r.plan.Machines {
		addresses = append(addresses, net.JoinHostPort(machine.Host, strconv.Itoa(machine.Port)))
	}
	listenAddress := net.JoinHostPort(r.plan.ListenHost, strconv.Itoa(r.plan.Machines[r.plan.MachineIndex].Port))
	if r.exchange, err = exchange.Listen(addresses, r.plan.MachineIndex, listenAddress, loaded.NewTLSConfig()); err != nil {
		return err
	}
	if len(addresses) > 1 {
		r.config.Progress.BeginPhase("contacting the first machine", 0)
	}
	r.exchange.PublishCurrentValue(failureItem, func() any { return r.failure.Load() })
	phaseCtx, cancel := r.withTimeout(ctx)
	defer cancel()
	if err := r.compareSettings(phaseCtx); err != nil {
		return err
	}
	if err := r.synchronizeClock(phaseCtx); err != nil {
		return err
	}
	r.watchMachines(ctx)
	return nil
}

// forEachNode calls run concurrently for the nodes of this machine.
func (r *runner) forEachNode(ctx context.Context, run func(context.Context, *supervisor) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range r.supervisors {
		group.Go(func() error { return run(ctx, s) })
	}
	return group.Wait()
}

// showProgress calls run, and meanwhile reports countCompleted out of total.
func (r *runner) showProgress(description string, total int64, countCompleted func() int64, run func() error) error {
	r.config.Progress.BeginPhase(description, total)
	done := make(chan error, 1)
	go func() { done <- run() }()
	ticker := time.NewTicker(2 * worker.SampleInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-done:
			return err
		case <-ticker.C:
			r.config.Progress.SetCompleted(min(max(countCompleted(), 0), total))
		}
	}
}
