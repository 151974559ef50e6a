package roamkv

import (
	"context"
	"iter"
)

// Departure is the end of one node's membership.
type Departure struct {
	Name, Zone, Address string
	// Reason is "exited" if its process ended, "left" if it drained, and "silent" or
	// "unreachable" if it was expelled, and may still run. It is "unknown" if this
	// node was too far behind to learn it.
	Reason string
}

// Departures yields each member that leaves the cluster after this call, within
// milliseconds of its removal. Use it to tell a load balancer, since the devices of
// a crashed server can take a second to notice. The sequence ends with ctx or
// [Node.Close]. A loop that falls 1,024 departures behind misses the oldest.
func (n *Node) Departures(ctx context.Context) iter.Seq[Departure] {
	epoch := n.internal.GetEpoch()
	return func(yield func(Departure) bool) {
		for ctx.Err() == nil {
			removals := n.internal.WaitForDepartures(ctx, epoch)
			if len(removals) == 0 {
				return
			}
			for _, removed := range removals {
				if !yield(Departure{removed.Name, removed.Zone, removed.Address, removed.Reason.String()}) {
					return
				}
				epoch = removed.Epoch
			}
		}
	}
}
