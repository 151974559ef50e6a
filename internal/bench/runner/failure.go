package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/exchange"
	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// A failure is a lost worker or machine, a failed drain or a timeout. Before the traffic, it ends the
// run on all machines with an error. Later it stops the traffic, and the remaining phases lead to a report.

const (
	failureItem = "failure"
	// failurePollInterval is how often the leader asks each machine for its failure, and each machine the leader.
	failurePollInterval   = 500 * time.Millisecond
	defaultSilenceTimeout = 30 * time.Second
)

// reportFailure is safe for concurrent use. Only the first failure counts.
func (r *runner) reportFailure(err error) {
	failure := &measure.Failure{Reason: err.Error()}
	if len(r.config.Machines) > 1 {
		failure.Reason = fmt.Sprintf("machine %d: %v", r.config.MachineIndex, err)
	}
	if r.hasTrafficBegun.Load() {
		failure.At = max(0, r.clock.Now()-r.start)
	}
	r.handleFailure(failure)
}

func (r *runner) handleFailure(failure *measure.Failure) {
	if !r.failure.CompareAndSwap(nil, failure) {
		return
	}
	if r.markFailed(); !r.hasTrafficBegun.Load() {
		r.abort(errors.New(failure.Reason))
	}
}

// withFailure returns a context that also ends with a failure.
func (r *runner) withFailure(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(r.failed, cancel)
	return ctx, cancel
}

// watchMachines passes failures between the machines through the leader, until ctx ends.
func (r *runner) watchMachines(ctx context.Context) {
	for machine := range r.plan.Machines {
		if (machine == exchange.Leader) != (r.plan.MachineIndex == exchange.Leader) {
			go r.watchMachine(ctx, machine)
		}
	}
}

func (r *runner) watchMachine(ctx context.Context, machine int) {
	mayBeAbsent := slices.ContainsFunc(r.load.Events, func(event workload.Event) bool { return event.External })
	silenceTimeout := cmp.Or(r.config.SilenceTimeout, defaultSilenceTimeout)
	// The machines start at different times, so the silence counts from the first answer.
	var answeredAt time.Duration
	for r.clock.SleepUntil(ctx, r.clock.Now()+failurePollInterval) == nil {
		var failure *measure.Failure
		pollCtx, cancel := context.WithTimeout(ctx, silenceTimeout/4)
		err := r.exchange.ReadValue(pollCtx, machine, failureItem, &failure)
		cancel()
		switch {
		case err == nil:
			if answeredAt = r.clock.Now(); failure != nil {
				r.handleFailure(failure)
			}
		case !mayBeAbsent && answeredAt != 0 && r.clock.Now()-answeredAt > silenceTimeout && ctx.Err() == nil:
			err = fmt.Errorf("machine %d has not answered for %v", machine, silenceTimeout)
			r.reportFailure(err)
			if r.exchange.MarkLost(machine); machine == exchange.Leader {
				r.abort(err)
			}
			return
		}
	}
}

// announceError gives the other machines time to learn that this one ends with err.
func (r *runner) announceError(err error) {
	if r.exchange != nil && len(r.plan.Machines) > 1 {
		r.reportFailure(err)
		time.Sleep(3 * failurePollInterval)
	}
}
