package roamkv

import "github.com/roamkv/roamkv/internal/runtime/monitor"

// ProbeState tells a load balancer what to do with a server.
type ProbeState string

const (
	// ProbeAccept asks for new devices.
	ProbeAccept = ProbeState(monitor.ProbeAccept)
	// ProbeKeep keeps the present devices, and asks for no others. The node is starting or
	// draining, is among a few that are demoted or at capacity, or the whole cluster has a fault.
	ProbeKeep = ProbeState(monitor.ProbeKeep)
	// ProbeFailed asks that the present devices move to other servers. The node has stopped,
	// or is isolated while others serve.
	ProbeFailed = ProbeState(monitor.ProbeFailed)
)

// ProbeState answers a load balancer's health check. Package server has it at /probe.
//
// acceptingCount is the number of servers to which the balancer now sends new devices, or 0 if
// that is unknown. An isolated node fails only if it is positive, because the node itself cannot
// tell its own fault from one of the whole network, in which every device should stay.
func (n *Node) ProbeState(acceptingCount int) ProbeState {
	return ProbeState(n.internal.Monitor().GetProbeState(acceptingCount))
}
