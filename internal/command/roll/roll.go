// Package roll restarts a cluster's nodes, one zone at a time.
package roll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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

	// CompletedBatches has the batches that RunBatches has restarted.
	CompletedBatches []Batch
	// zoneByName has every stable node of Zones that the latest status lists, as a member, absent or stopped.
	// It also has a stopped node whose zone is unknown, and lacks a removed node.
	zoneByName map[string]string
}

// Batch is nodes of one zone that restart together.
type Batch struct {
	Zone  string   `json:"zone"`
	Nodes []string `json:"nodes"`
}

// PlanBatches covers the present stable members.
func (r *Roll) PlanBatches(ctx context.Context) (batches []Batch, err error) {
	overview, err := r.Cluster.GetOverview(ctx)
	if err != nil {
		return nil, err
	}
	if state := overview.Status.State; state == admin.StateUnknown || state == admin.StateUnavailable {
		return nil, fmt.Errorf("the cluster's state is %s; run 'roamkv status'", state)
	}
	for _, zone := range r.Zones {
		if _, err := overview.Status.ListZoneMembers(zone); err != nil {
			return nil, err
		}
	}
	if ephemeralCount := overview.Status.CountEphemeralMembers(); ephemeralCount > 0 {
		r.ShowProgress(fmt.Sprintf("omitting %d ephemeral nodes; replace them separately, in any number at once", ephemeralCount))
	}
	return r.planFurtherBatches(overview.Status, nil), nil
}

// planFurtherBatches covers the members of status that planned lacks.
func (r *Roll) planFurtherBatches(status admin.Status, planned []Batch) (batches []Batch) {
	r.recordNodes(status)
	zones := r.Zones
	if len(zones) == 0 {
		zones = status.ListZones()
	}
	for _, zone := range zones {
		names, _ := status.ListZoneMembers(zone) // A zone without members needs no batch.
		names = slices.DeleteFunc(names, func(name string) bool { return hasNode(planned, name) || hasNode(batches, name) })
		for chunk := range slices.Chunk(names, cmp.Or(r.MaxNodeCount, len(names), 1)) {
			batches = append(batches, Batch{zone, chunk})
		}
	}
	return batches
}

func (r *Roll) recordNodes(status admin.Status) {
	r.zoneByName = map[string]string{}
	recordNode := func(name, zone string) {
		if len(r.Zones) == 0 || zone == "" || slices.Contains(r.Zones, zone) {
			r.zoneByName[name] = zone
		}
	}
	for _, stop := range status.Stopped {
		recordNode(stop.Name, stop.Zone)
	}
	for _, absence := range status.Absent {
		recordNode(absence.Name, absence.Zone)
	}
	for _, member := range status.Nodes {
		if !member.IsEphemeral {
			recordNode(member.Name, member.Zone)
		}
	}
}

func hasNode(batches []Batch, name string) bool {
	return slices.ContainsFunc(batches, func(batch Batch) bool { return slices.Contains(batch.Nodes, name) })
}

// RunBatches adds batches for the nodes that join meanwhile. It stops at the first batch that
// fails, and also fails if a node has stayed absent. Its error names the zones that remain.
func (r *Roll) RunBatches(ctx context.Context, batches []Batch) error {
	batches = slices.Clone(batches)
	for index := 0; index < len(batches); index++ {
		batch := batches[index]
		run := batchRun{Roll: r, Batch: batch, label: fmt.Sprintf("[%d/%d] %s", index+1, len(batches), batch.Zone)}
		if err := run.restartBatch(ctx); err != nil {
			return fmt.Errorf("%s: %w\n%s", run.label, err, r.describeContinuation(batches[index:]))
		}
		if len(run.Nodes) > 0 {
			r.CompletedBatches = append(r.CompletedBatches, run.Batch)
		}
		batches[index] = run.Batch // An omitted node that returns gets a further batch.
		batches = slices.Concat(batches, r.planFurtherBatches(run.after, batches))
	}
	if names := r.listOmittedNames(); len(names) > 0 {
		return fmt.Errorf("absent from the cluster, and so not restarted: %s; start each, or run 'roamkv remove NODE' if it is permanently gone\n%s",
			monitor.FormatNames(names), r.describeContinuation(nil))
	}
	return nil
}

func (r *Roll) listOmittedNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.zoneByName)), func(name string) bool { return hasNode(r.CompletedBatches, name) })
}

// describeContinuation names the zones of remaining, and those of the other nodes that have not restarted.
func (r *Roll) describeContinuation(remaining []Batch) string {
	for _, name := range r.listOmittedNames() {
		remaining = append(slices.Clip(remaining), Batch{Zone: r.zoneByName[name]})
	}
	var flags []string
	for _, batch := range remaining {
		if batch.Zone == "" {
			continue
		}
		if flag := fmt.Sprintf("--zone %q", batch.Zone); !slices.Contains(flags, flag) {
			flags = append(flags, flag)
		}
	}
	if len(flags) == 0 {
		return "to continue the roll, repeat it for the zones of those nodes"
	}
	return "to continue the roll, repeat it with " + strings.Join(flags, " ")
}

type batchRun struct {
	*Roll
	Batch
	label string
	// before is the status just before the restart, and after the one that ended the batch.
	before, after admin.Status
}

func (b *batchRun) restartBatch(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, b.BatchTimeout, fmt.Errorf("timed out after %v", b.BatchTimeout))
	defer cancel()
	startedAt := time.Now()
	if err := b.waitUntil(ctx, b.checkSafeToStop); err != nil || len(b.Nodes) == 0 {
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
	b.recordNodes(status)
	b.Nodes = slices.DeleteFunc(slices.Clone(b.Nodes), status.IsRemoved)
	if len(b.Nodes) == 0 {
		b.after = status
		return nil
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
	b.after = status
	pending := slices.DeleteFunc(slices.Clone(b.Nodes), func(name string) bool {
		member := status.FindMember(name)
		return member != nil && member.Report != nil && (member.Report.IsReady || member.Report.IsReadyForRestore) && isNewProcess(b.before.FindMember(name), member)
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
	case status.State == admin.StateHealthy, status.State == admin.StateStandby:
		return nil
	case monitor.HasCritical(status.Problems):
		return fmt.Errorf("the cluster is %s: %s", status.State, status.Problems[0].Cause)
	default:
		return fmt.Errorf("the cluster is %s", status.State)
	}
}
