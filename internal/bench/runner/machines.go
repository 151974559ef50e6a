package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/exchange"
	"github.com/roamkv/roamkv/internal/bench/report"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// absenceTimeout is how long the leader waits for a machine that an external
// event may have destroyed. Each machine's last phases take at most this long, unless it is overloaded.
const absenceTimeout = worker.GracePeriod + redundancyTimeout + 5*time.Second

const finishedItem, deletedKeysItem = "finished", "deleted-keys"

// finalState is the state of the machines after the traffic.
type finalState struct {
	// Machines lists those that are still taking part.
	Machines     []int
	RunningNodes []int
	// MissingNodes lists the nodes whose history is lost.
	MissingNodes []int
	Homes        []target.Homes
	// LastDepartures is history.Options.LastDepartures.
	LastDepartures map[int]time.Duration
	// KeyCount is the highest of the machines' schedules, which differ only after a failure.
	KeyCount uint32
	// KeyCountMachine is a machine whose schedule has KeyCount.
	KeyCountMachine int
}

// runBarrier has every machine contribute a value, the leader combines
// those that arrive before gatherCtx ends, and every machine gets the decision.
func runBarrier[Value, Decision any](
	ctx, gatherCtx context.Context, r *runner, name string, value Value, combine func([]exchange.Contribution[Value]) (Decision, error),
) (decision Decision, err error) {
	if err := r.exchange.PublishValue(name, value); err != nil {
		return decision, err
	}
	return broadcastDecision(ctx, r, name, func() (Decision, error) {
		return combine(exchange.Gather[Value](gatherCtx, r.exchange, r.finalState.Machines, name))
	})
}

// broadcastDecision returns, on every machine, the result of the leader's call of decide.
func broadcastDecision[Decision any](ctx context.Context, r *runner, name string, decide func() (Decision, error)) (decision Decision, err error) {
	if r.plan.MachineIndex != exchange.Leader {
		err = r.exchange.ReadValue(ctx, exchange.Leader, name+"-decision", &decision)
		return decision, err
	}
	if decision, err = decide(); err != nil {
		return decision, err
	}
	return decision, r.exchange.PublishValue(name+"-decision", decision)
}

func joinErrors[Value any](contributions []exchange.Contribution[Value]) (err error) {
	for _, contribution := range contributions {
		err = errors.Join(err, contribution.Err)
	}
	return err
}

func (r *runner) waitForMachines(ctx context.Context, name string) error {
	_, err := runBarrier(ctx, ctx, r, name, true, func(arrivals []exchange.Contribution[bool]) (bool, error) {
		return true, joinErrors(arrivals)
	})
	return err
}

// compareSettings makes sure that this machine runs the leader's benchmark.
func (r *runner) compareSettings(ctx context.Context) error {
	for machine := range r.plan.Machines {
		r.finalState.Machines = append(r.finalState.Machines, machine)
	}
	own, err := json.Marshal([]any{r.load, r.plan.Target, r.plan.Options, r.plan.Interface, r.plan.Durability, r.plan.Machines, r.plan.FirstNodeMachine})
	if err != nil {
		return err
	}
	if err := r.exchange.PublishValue("settings", string(own)); err != nil {
		return err
	}
	var leaders string
	if err := r.exchange.ReadValue(ctx, exchange.Leader, "settings", &leaders); err != nil {
		return err
	}
	if leaders != string(own) {
		return errors.New("the workload, --target, --target-option, --interface, --durability, --machines or --dedicated-first-machine differs from that of the first machine")
	}
	return nil
}

func (r *runner) synchronizeClock(ctx context.Context) error {
	local, err := worker.NewClock(0)
	if err != nil {
		return err
	}
	r.exchange.PublishClock(local.Now)
	offset, roundTrip, err := r.exchange.MeasureClockOffset(ctx, local.Now)
	if err != nil {
		return err
	}
	if roundTrip > r.config.ClockUncertainty {
		return fmt.Errorf("the round trip to the first machine is %v, which exceeds --clock-uncertainty of %v", roundTrip, r.config.ClockUncertainty)
	}
	r.clockOffset = offset
	r.clock, err = worker.NewClock(offset)
	return err
}

func (r *runner) agreeOnStart(ctx context.Context) (err error) {
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	r.start, err = runBarrier(ctx, ctx, r, "loaded", true, func(arrivals []exchange.Contribution[bool]) (time.Duration, error) {
		delay := 3 * worker.SampleInterval
		if len(arrivals) > 1 {
			delay = time.Second
		}
		if startAt := r.config.StartAt; !startAt.IsZero() {
			if time.Until(startAt) < delay {
				return 0, fmt.Errorf("--start-at is %v too early: the records were loaded only now", (delay - time.Until(startAt)).Round(time.Millisecond))
			}
			delay = time.Until(startAt)
		}
		return r.clock.Now() + delay, joinErrors(arrivals)
	})
	return err
}

// withAbsenceTimeout limits a wait for other machines if an external event may have
// destroyed one, or cut it off, between the times from and until.
func (r *runner) withAbsenceTimeout(ctx context.Context, timeout, from, until time.Duration) (context.Context, context.CancelFunc) {
	if slices.ContainsFunc(r.load.Events, func(event workload.Event) bool {
		return event.External && event.At.Duration() <= until && from <= event.GetEnd()
	}) {
		return context.WithTimeout(ctx, timeout)
	}
	return context.WithCancel(ctx)
}

func (r *runner) agreeOnFinalState(ctx context.Context) (err error) {
	own := finalState{Homes: r.homes, KeyCount: r.schedule.KeyCount, LastDepartures: make(map[int]time.Duration)}
	for _, s := range r.supervisors {
		own.LastDepartures[s.node] = r.clock.Now()
		if s.getRunningProcess() != nil {
			own.LastDepartures[s.node] = r.monitor.getLastDeparture(s.node)
			own.RunningNodes = append(own.RunningNodes, s.node)
		}
		if s.node < r.load.Nodes && !s.hasFullHistory {
			own.MissingNodes = append(own.MissingNodes, s.node)
		}
	}
	deletedKeys := r.schedule.DeletedKeys
	r.exchange.PublishCurrentValue(deletedKeysItem, func() any { return deletedKeys })
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	gatherCtx, cancel := r.withAbsenceTimeout(ctx, min(absenceTimeout, r.config.Timeout/2), 0, workload.Forever)
	defer cancel()
	// The other half of the timeout is for the machines that finished before the leader.
	lateCtx, cancel := context.WithTimeout(ctx, r.config.Timeout/2)
	defer cancel()
	r.finalState, err = runBarrier(ctx, gatherCtx, r, finishedItem, own, func(parts []exchange.Contribution[finalState]) (finalState, error) {
		awaitLateMachines(lateCtx, r.exchange, finishedItem, parts, cmp.Or(r.config.SilenceTimeout, defaultSilenceTimeout)/4)
		return r.combineFinalStates(parts)
	})
	if err != nil || r.schedule.KeyCount == r.finalState.KeyCount {
		return err
	}
	// Each further key has replaced one that another machine may have deleted.
	r.schedule.KeyCount, r.schedule.DeletedKeys = r.finalState.KeyCount, nil
	return r.exchange.ReadValue(ctx, r.finalState.KeyCountMachine, deletedKeysItem, &r.schedule.DeletedKeys)
}

func (r *runner) combineFinalStates(parts []exchange.Contribution[finalState]) (finalState, error) {
	combined := finalState{Homes: make([]target.Homes, len(r.load.Events)), LastDepartures: make(map[int]time.Duration)}
	for _, part := range parts {
		if part.Err != nil {
			nodes := r.plan.ListNodes(part.Machine)
			isExpected := slices.ContainsFunc(r.load.Events, func(event workload.Event) bool { return event.External && event.HasNode(nodes[0]) })
			if !isExpected && !errors.Is(part.Err, exchange.ErrLost) {
				return combined, part.Err
			}
			combined.MissingNodes = append(combined.MissingNodes, nodes...)
			continue
		}
		combined.Machines = append(combined.Machines, part.Machine)
		combined.RunningNodes = append(combined.RunningNodes, part.Value.RunningNodes...)
		combined.MissingNodes = append(combined.MissingNodes, part.Value.MissingNodes...)
		if part.Value.KeyCount > combined.KeyCount {
			combined.KeyCount, combined.KeyCountMachine = part.Value.KeyCount, part.Machine
		}
		maps.Copy(combined.LastDepartures, part.Value.LastDepartures)
		for index, homes := range part.Value.Homes {
			if combined.Homes[index] == nil {
				combined.Homes[index] = homes
			}
		}
	}
	return combined, nil
}

func (r *runner) shareReport(ctx context.Context) (err error) {
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	r.totals.Failure = r.failure.Load()
	if err := exchange.Reduce(ctx, r.exchange, r.finalState.Machines, "totals", r.totals); err != nil {
		return err
	}
	r.report, err = broadcastDecision(ctx, r, "report", func() (*report.Report, error) {
		built := report.Build(r.plan, r.schedule, r.totals)
		built.MissingHistories = r.finalState.MissingNodes
		return built, nil
	})
	if err != nil {
		return err
	}
	// The leader serves the report until the others have it. Its own result stands regardless.
	const downloadTimeout = 5 * time.Second
	ctx, cancel = context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	_ = r.waitForMachines(ctx, "reported")
	return nil
}
