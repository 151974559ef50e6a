// Package peer has what the targets of other stores share. Such a store runs in
// server processes of its own, and the workers are only its clients.
package peer

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// CheckPlan refuses the events that need a store inside the workers.
func CheckPlan(plan *target.Plan) error {
	for index, event := range plan.Workload.Events {
		var unsupported string
		switch {
		case event.Role != "":
			unsupported = "role"
		case event.Action == workload.Drain, event.Action == workload.Slow, event.Action == workload.AddNodes, event.Action == workload.PollStatus,
			event.Action == workload.Partition && !event.External:
			unsupported = fmt.Sprintf("action %q", event.Action)
		case event.Disk == workload.DiskWipe, event.Disk == workload.DiskStale:
			unsupported = fmt.Sprintf("disk %q", event.Disk)
		default:
			continue
		}
		return fmt.Errorf("events[%d]: --target %s does not support %s; it supports kill with the disk kept, pause, reconnect_storm, rate and external partitions",
			index, plan.Target, unsupported)
	}
	return nil
}

// HasFaults reports whether any event targets a node.
func HasFaults(load *workload.Workload) bool {
	return slices.ContainsFunc(load.Events, func(event workload.Event) bool { return len(event.Nodes) > 0 })
}

// ApplyOptions sets the variables of known from the values of --target-option.
func ApplyOptions(plan *target.Plan, known *flag.FlagSet) error {
	for _, name := range slices.Sorted(maps.Keys(plan.Options)) {
		if known.Lookup(name) == nil {
			var names []string
			known.VisitAll(func(option *flag.Flag) { names = append(names, option.Name) })
			return fmt.Errorf("--target-option %s is unknown; --target %s has: %s", name, plan.Target, strings.Join(names, ", "))
		}
		if err := known.Set(name, plan.Options[name]); err != nil {
			return fmt.Errorf("--target-option %s=%s: %w", name, plan.Options[name], err)
		}
	}
	return nil
}

// CheckRange returns an error if the value of an option is outside the inclusive range.
func CheckRange(name string, value, lowest, highest int) error {
	if value < lowest || value > highest {
		return fmt.Errorf("--target-option %s is %d, expected %d to %d", name, value, lowest, highest)
	}
	return nil
}

// RetryUntilSuccess calls attempt until it returns nil or ctx ends.
func RetryUntilSuccess(ctx context.Context, attempt func() error) error {
	const retryInterval = 50 * time.Millisecond
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return errors.Join(context.Cause(ctx), err)
		case <-time.After(retryInterval):
		}
	}
}

// NonMember implements the methods of target.Client that concern a member of the
// cluster. CheckPlan refuses the events that call SetPartition, SetLimits, Drain and PollStatus.
type NonMember struct{}

// SetPartition does nothing.
func (NonMember) SetPartition(func(node int, outbound bool) bool) {}

// SetLimits does nothing.
func (NonMember) SetLimits(target.Limits) {}

// Drain returns errors.ErrUnsupported.
func (NonMember) Drain(context.Context) error { return errors.ErrUnsupported }

// PollStatus returns errors.ErrUnsupported.
func (NonMember) PollStatus(context.Context) error { return errors.ErrUnsupported }

// CountUnheldRecords returns 0, since a client stores no records.
func (NonMember) CountUnheldRecords() int { return 0 }

// WaitForCapacity does not wait.
func (NonMember) WaitForCapacity(context.Context) error { return nil }

// GetHealth returns the zero value.
func (NonMember) GetHealth() target.Health { return target.Health{} }

// GetCounters returns the zero value.
func (NonMember) GetCounters() target.Counters { return target.Counters{} }

// GetHomes returns nil.
func (NonMember) GetHomes() target.Homes { return nil }

// RemoteHandle implements the methods of target.Handle that need no server.
type RemoteHandle struct {
	FencingToken uint64
	// Acquired is the record that the takeover returned, until it is taken.
	Acquired *target.Contents
}

// Token returns FencingToken.
func (h *RemoteHandle) Token() uint64 { return h.FencingToken }

// TryRead always fails: without a lease, only a server knows whether the token is current.
func (h *RemoteHandle) TryRead() (target.Contents, bool) { return target.Contents{}, false }

// Release does nothing, since a server keeps no state for a handle but its token.
func (h *RemoteHandle) Release(context.Context) error { return nil }

// TakeAcquiredContents returns Acquired once. Only the caller of Acquire may call it.
func (h *RemoteHandle) TakeAcquiredContents() (target.Contents, bool) {
	acquired := h.Acquired
	if acquired == nil {
		return target.Contents{}, false
	}
	h.Acquired = nil
	return *acquired, true
}

var processStart = time.Now()

// GetLockTime returns the wall clock without the steps that it has made since the
// process started, which would end locks early.
func GetLockTime() time.Time { return processStart.Add(time.Since(processStart)) }

// FormatLock returns the value of a lock, which is also its token. The lock is
// held while its value sorts after FormatTime of the present, so the servers need
// no timer for it.
func FormatLock(expiresAt time.Time, holder string) string { return FormatTime(expiresAt) + holder }

// FormatTime returns a string that sorts as the time does.
func FormatTime(at time.Time) string { return fmt.Sprintf("%016d", at.UnixMilli()) }
