package roamkv

import (
	"context"
	"errors"
	"iter"

	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Departure is the end of one node's membership. With the reasons [DepartureGap] and
// [DepartureIsolated] it instead describes the sequence itself, and names no node.
type Departure struct {
	Name, Zone, Address string
	Reason              string
}

// The values of [Departure.Reason].
const (
	// DepartureExited means that the node's process has ended.
	DepartureExited = "exited"
	// DepartureLeft means that the node has finished a drain.
	DepartureLeft = "left"
	// DepartureSilent means that the node stopped renewing its lease. It may only be
	// paused, and then returns with its handles.
	DepartureSilent = "silent"
	// DepartureUnreachable means that its peers could not reach the node. It may return too.
	DepartureUnreachable = "unreachable"
	// DepartureSlow means that the node was too slow to hand its records over. It rejoins at once, with its handles.
	DepartureSlow = "slow"
	// DepartureUnknown means that this node was too far behind to learn the reason.
	DepartureUnknown = "unknown"

	// DepartureGap means that departures may be missing at this point.
	DepartureGap = "gap"
	// DepartureIsolated means that this node is isolated, as in [Node.IsolationChanges].
	// The departures that happen meanwhile follow when it returns.
	DepartureIsolated = "isolated"
)

// Departures yields each member that leaves the cluster after this call, within
// milliseconds of its removal. Use it to make a load balancer close the connections of
// a crashed server, whose devices can take a second to notice. The sequence ends with
// ctx or [Node.Close]. A loop that falls 1,024 departures behind gets [DepartureGap].
// So does one that starts on a node that has just been paused or cut off, in place of the
// departures that the node has missed.
func (n *Node) Departures(ctx context.Context) iter.Seq[Departure] {
	cursor := n.internal.GetDepartureCursor()
	return func(yield func(Departure) bool) {
		for ctx.Err() == nil {
			page, err := n.internal.WaitForDepartures(ctx, cursor)
			if errors.Is(err, node.ErrIsolated) && yield(Departure{Reason: DepartureIsolated}) && n.internal.WaitForIsolation(ctx, false) {
				continue
			}
			if err != nil || page.HasGap && !yield(Departure{Reason: DepartureGap}) {
				return
			}
			for _, removed := range page.Expulsions {
				if !yield(Departure{removed.Name, removed.Zone, removed.Address, removed.Reason.String()}) {
					return
				}
			}
			cursor = node.DepartureCursor{Epoch: page.Epoch}
		}
	}
}

// IsolationChanges yields true when this node is isolated, and false when it has
// returned. The sequence ends with ctx or [Node.Close].
//
// A node is isolated once it has run for 3 seconds without
// reaching a leader, while most members or most coordinators are silent. A pause does not count. It then learns of no change,
// takeover, event or departure, so the silence of [OnChange], [OnLost] and
// [Node.HandleEvents] means nothing. They continue when it returns. Its devices
// lose their sessions unless that happens, or they reconnect elsewhere, within the grace period.
func (n *Node) IsolationChanges(ctx context.Context) iter.Seq[bool] {
	return func(yield func(bool) bool) {
		for isIsolated := true; n.internal.WaitForIsolation(ctx, isIsolated) && yield(isIsolated); {
			isIsolated = !isIsolated
		}
	}
}
