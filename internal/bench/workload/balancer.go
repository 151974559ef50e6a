package workload

import "time"

// Balancer is the policy by which a device that connects gets its node.
type Balancer string

// The balancers. The zero value means RandomBalancer.
const (
	RandomBalancer Balancer = "random"
	// LeastConnections selects the node with the fewest devices of those that accept new ones.
	LeastConnections Balancer = "leastconn"
)

// ProbeState is a balancer's view of a node, or the result of one check.
type ProbeState uint8

// The states, from the best to the worst.
const (
	ProbeAccepting ProbeState = iota
	// ProbeKeeping keeps the node's devices, and sends it others only if no node accepts.
	ProbeKeeping
	// ProbeDown closes the node's connections.
	ProbeDown
)

// probeDelay is how long a fault must last before a balancer's probe shows it.
const probeDelay = time.Second

// GetRefusalPeriod returns when the nodes of event keep their devices but accept no new
// ones, as their probe would report while they are slow or silent. It may be empty.
func (w *Workload) GetRefusalPeriod(event *Event) Outage {
	// A node with a broken link has other paths.
	if !event.IsFault() || event.DisplacesDevices() || len(event.Peers) > 0 || event.Duration.Duration() <= probeDelay {
		return Outage{}
	}
	return Outage{Start: event.At.Duration() + probeDelay, End: event.GetEnd() + w.RejoinDelay.Duration()}
}
