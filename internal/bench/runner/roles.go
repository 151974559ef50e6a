package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/exchange"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

const (
	// selectionLeadTime is how long before an event the machines select the node
	// with its role. They then have to generate the steps that follow from it.
	selectionLeadTime = 500 * time.Millisecond
	// returnMargin is how long after an external event a selection does not wait for every machine.
	returnMargin = 20 * time.Second
	// generationSpeed limits the generator to that multiple of real time during
	// the traffic, so that it does not take a core just when a fault begins.
	generationSpeed = 2
)

// listRoleEvents returns the indexes of the events with a role, in order of time.
func (r *runner) listRoleEvents() []int {
	var indexes []int
	for index := range r.load.Events {
		if r.load.Events[index].Role != "" {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(r.load.Events[a].At, r.load.Events[b].At) })
	return indexes
}

// extendSchedule writes the part of the schedule that depends on the run. Before
// each event with a role, it selects the node.
func (r *runner) extendSchedule(ctx context.Context) (err error) {
	if r.schedule != nil {
		return nil
	}
	writePart := r.writeScheduleAhead
	if r.load.RealProbe {
		writePart = r.writeProbedSchedule
	}
	from := r.getPrecomputedEnd()
	for _, eventIndex := range r.listRoleEvents() {
		at := r.load.Events[eventIndex].At.Duration()
		if err := writePart(ctx, from, at); err != nil {
			return err
		}
		if err := r.clock.SleepUntil(ctx, r.start+at-selectionLeadTime); err != nil {
			return err
		}
		if err := r.selectNode(ctx, eventIndex); err != nil {
			return fmt.Errorf("events[%d]: %w", eventIndex, err)
		}
		from = at
	}
	if err := writePart(ctx, from, r.load.Duration.Duration()); err != nil {
		return err
	}
	r.schedule, err = r.scheduleWriter.WriteRest()
	return err
}

// getPrecomputedEnd returns the time up to which the schedule is known before the traffic, or workload.Forever.
func (r *runner) getPrecomputedEnd() time.Duration {
	if r.load.RealProbe {
		return 0
	}
	if indexes := r.listRoleEvents(); len(indexes) > 0 {
		return r.load.Events[indexes[0]].At.Duration()
	}
	return workload.Forever
}

// writeScheduleAhead writes the schedule from an event with a role up to the time until.
func (r *runner) writeScheduleAhead(ctx context.Context, from, until time.Duration) error {
	for at := from; at < until; at += worker.SampleInterval {
		if err := r.clock.SleepUntil(ctx, r.start+from-selectionLeadTime+(at-from)/generationSpeed); err != nil {
			return err
		}
		if err := r.scheduleWriter.WriteUntil(min(at+worker.SampleInterval, until)); err != nil {
			return err
		}
	}
	return nil
}

// candidate is a node that has an event's role in its view of the given epoch.
type candidate struct {
	Node  int
	Epoch uint64
}

// roleDecision has a Problem instead of an error, so that every machine reports it.
type roleDecision struct {
	Node    int
	Problem string
}

// selectNode agrees with the other machines on the node of an event with a role.
func (r *runner) selectNode(ctx context.Context, eventIndex int) error {
	event := &r.load.Events[eventIndex]
	var own []candidate
	for _, s := range r.supervisors {
		if health := r.monitor.getHealth(s.node); health.GetRole() == event.Role && s.getRunningProcess() != nil {
			own = append(own, candidate{Node: s.node, Epoch: health.Epoch})
		}
	}
	gatherCtx, cancel := r.withAbsenceTimeout(ctx, selectionLeadTime/2, event.At.Duration()-returnMargin, event.At.Duration())
	defer cancel()
	decision, err := runBarrier(ctx, gatherCtx, r, fmt.Sprint("role-", eventIndex), own, func(parts []exchange.Contribution[[]candidate]) (roleDecision, error) {
		var candidates []candidate
		for _, part := range parts {
			candidates = append(candidates, part.Value...)
		}
		return chooseCandidate(r.load, eventIndex, candidates), nil
	})
	if err != nil {
		return err
	}
	if decision.Problem != "" {
		return errors.New(decision.Problem)
	}
	event.SelectNode(decision.Node)
	for _, s := range r.supervisors {
		if s.node == decision.Node {
			s.current.Load().sendCommand(worker.Command{Action: worker.SelectNode, EventIndex: eventIndex})
		}
	}
	return nil
}

// chooseCandidate prefers the leader with the newest view. For other roles it
// prefers the highest number, since the first nodes are also coordinators.
func chooseCandidate(load *workload.Workload, eventIndex int, candidates []candidate) roleDecision {
	event := &load.Events[eventIndex]
	slices.SortFunc(candidates, func(a, b candidate) int {
		if event.Role == workload.Leader && a.Epoch != b.Epoch {
			return cmp.Compare(b.Epoch, a.Epoch)
		}
		return cmp.Compare(b.Node, a.Node)
	})
	problem := fmt.Sprintf("no working node has the role %q at %v s", event.Role, event.At)
	for _, next := range candidates {
		// A node that is paused or cut off has an old view of its role.
		hasFault := slices.ContainsFunc(load.Events, func(other workload.Event) bool {
			return other.HasNode(next.Node) && other.Action != workload.Slow && (other.Action != workload.Partition || other.IsolatesNodes()) &&
				other.At <= event.At && event.At.Duration() < other.GetEnd()
		})
		if hasFault {
			continue
		}
		err := load.CheckSelection(eventIndex, next.Node)
		if err == nil {
			return roleDecision{Node: next.Node}
		}
		problem = fmt.Sprintf("node %d has the role %q, but %v", next.Node, event.Role, err)
	}
	return roleDecision{Problem: problem}
}
