// Package roll restarts a cluster's nodes, one zone at a time.
package roll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

const pollInterval = 250 * time.Millisecond

// Cluster is the part of an [admin.Client] that a roll needs. Its node may restart too.
type Cluster interface {
	GetOverview(ctx context.Context) (admin.Overview, error)
	CheckSafeToRestart(ctx context.Context, names []string) (admin.Safety, error)
}

// Roll restarts batches of nodes. A batch starts only while the cluster is healthy and
// can do without it, and ends when each of its nodes is ready in a new process.
type Roll struct {
	Cluster Cluster
	// Zones are restarted in this order. If it is empty, all are.
	Zones []string
	// MaxNodeCount, if positive, splits a zone into several batches.
	MaxNodeCount int
	// BatchTimeout limits a batch, including the waits before and after it.
	BatchTimeout time.Duration
	// RestartNode runs concurrently for the nodes of a batch. It may return before its node has stopped.
	RestartNode func(ctx context.Context, member admin.Member) error
	// ShowProgress receives one line for each change.
	ShowProgress func(line string)
}

// Batch is nodes of one zone that restart together.
type Batch struct {
	Zone  string   `json:"zone"`
	Nodes []string `json:"nodes"`
}

// PlanBatches covers the present members.
func (r *Roll) PlanBatches(ctx context.Context) (batches []Batch, err error) {
	overview, err := r.Cluster.GetOverview(ctx)
	if err != nil {
		return nil, err
	}
	if state := overview.Status.State; state == admin.StateUnknown || state == admin.StateUnavailable {
		return nil, fmt.Errorf("the cluster's state is %s; run 'roamkv status'", state)
	}
	zones := r.Zones
	if len(zones) == 0 {
		zones = overview.Status.ListZones()
	}
	for _, zone := range zones {
		names, err := overview.Status.ListZoneMembers(zone)
		if err != nil {
			return nil, err
		}
		for chunk := range slices.Chunk(names, cmp.Or(r.MaxNodeCount, len(names))) {
			batches = append(batches, Batch{zone, chunk})
		}
	}
	return batches, nil
}

// RunBatches stops at the first batch that fails. Its error names the zones that remain.
func (r *Roll) RunBatches(ctx context.Context, batches []Batch) error {
	for index, batch := range batches {
		run := batchRun{Roll: r, Batch: batch, label: fmt.Sprintf("[%d/%d] %s", index+1, len(batches), batch.Zone)}
		if err := run.restartBatch(ctx); err != nil {
			var flags []string
			for _, remaining := range batches[index:] {
				flags = append(flags, fmt.Sprintf("--zone %q", remaining.Zone))
			}
			return fmt.Errorf("%s: %w\nto continue the roll, repeat it with %s", run.label, err, strings.Join(slices.Compact(flags), " "))
		}
	}
	return nil
}

type batchRun struct {
	*Roll
	Batch
	label string
	// before is the status just before the restart.
	before admin.Status
}

func (b *batchRun) restartBatch(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, b.BatchTimeout, fmt.Errorf("timed out after %v", b.BatchTimeout))
	defer cancel()
	startedAt := time.Now()
	if err := b.waitUntil(ctx, b.checkSafeToStop); err != nil {
		return err
	}
	b.ShowProgress(b.label + ": restarting " + monitor.FormatNames(b.Nodes))
	var restarts errgroup.Group // One failure does not interrupt the other restarts.
	for _, name := range b.Nodes {
		restarts.Go(func() error { return b.RestartNode(ctx, *b.before.FindMember(name)) })
	}
	if err := restarts.Wait(); err != nil {
		return err
	}
	if err := b.waitUntil(ctx, b.checkRestarted); err != nil {
		return err
	}
	b.ShowProgress(fmt.Sprintf("%s: done in %v", b.label, time.Since(startedAt).Round(time.Second)))
	return nil
}

// waitUntil shows why check fails, until it passes.
func (b *batchRun) waitUntil(ctx context.Context, check func(context.Context, admin.Status) error) error {
	for reason := "no reply"; ; {
		overview, err := b.Cluster.GetOverview(ctx)
		if err == nil {
			err = check(ctx, overview.Status)
		}
		if err == nil {
			return nil
		}
		if ctx.Err() == nil && err.Error() != reason {
			reason = err.Error()
			b.ShowProgress(b.label + ": waiting: " + reason)
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w: %s", context.Cause(ctx), reason)
		}
	}
}

func (b *batchRun) checkSafeToStop(ctx context.Context, status admin.Status) error {
	if err := checkHealthy(status); err != nil {
		return err
	}
	for _, name := range b.Nodes {
		if member := status.FindMember(name); member == nil || member.Report == nil {
			return fmt.Errorf("%s does not answer", name)
		}
	}
	b.before = status
	safety, err := b.Cluster.CheckSafeToRestart(ctx, b.Nodes)
	if err == nil && !safety.IsSafe {
		return errors.New(safety.Reason)
	}
	return err
}

func (b *batchRun) checkRestarted(_ context.Context, status admin.Status) error {
	pending := slices.DeleteFunc(slices.Clone(b.Nodes), func(name string) bool {
		member := status.FindMember(name)
		return member != nil && member.Report != nil && member.Report.IsReady && isNewProcess(b.before.FindMember(name), member)
	})
	if len(pending) > 0 {
		return fmt.Errorf("%d of %d nodes are back, but not %s", len(b.Nodes)-len(pending), len(b.Nodes), monitor.FormatNames(pending))
	}
	return checkHealthy(status)
}

func isNewProcess(before, after *admin.Member) bool {
	if after.Report.StartedAt.IsZero() {
		return after.Incarnation != before.Incarnation
	}
	return !after.Report.StartedAt.Equal(before.Report.StartedAt)
}

func checkHealthy(status admin.Status) error {
	switch {
	case status.State == admin.StateHealthy:
		return nil
	case monitor.HasCritical(status.Problems):
		return fmt.Errorf("the cluster is %s: %s", status.State, status.Problems[0].Cause)
	default:
		return fmt.Errorf("the cluster is %s", status.State)
	}
}
