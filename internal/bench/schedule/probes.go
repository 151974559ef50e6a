package schedule

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

// ProbeSummary describes the effects of the real probes on a schedule.
type ProbeSummary struct {
	// RedirectedCount counts the connections that went to another node than they would have if all had accepted.
	RedirectedCount int64
	// ClosedCount counts the connections that were closed because their node had failed its probe.
	ClosedCount int64
	// KeepingTimes and DownTimes are indexed by node, and exclude its outages.
	KeepingTimes, DownTimes []time.Duration
}

// probeRouter is the state of a workload with real_probe.
type probeRouter struct {
	// states is indexed by node, and was set at updatedAt.
	states    []workload.ProbeState
	updatedAt time.Duration
	// eligibleNodes lists, in order, the available nodes that have the best state among them.
	eligibleNodes []uint16
}

func (g *generator) planProbes() {
	if nodeCount := len(g.isAvailable); g.load.RealProbe {
		g.probes = &probeRouter{states: make([]workload.ProbeState, nodeCount)}
		g.summary.Probes = &ProbeSummary{KeepingTimes: make([]time.Duration, nodeCount), DownTimes: make([]time.Duration, nodeCount)}
	}
}

// setProbeStates applies states from now on, and closes the connections of the nodes that it marks down.
func (g *generator) setProbeStates(states []workload.ProbeState) {
	g.addProbeTimes()
	var failedNodes []int
	for _, node := range g.availableNodes {
		if states[node] == workload.ProbeDown && g.probes.states[node] != workload.ProbeDown {
			failedNodes = append(failedNodes, int(node))
			// The node's calls by key do not pass the balancer, and go on.
			g.emit(int(node), Step{At: g.now, Action: BeginOutage})
			g.emit(int(node), Step{At: g.now, Action: EndOutage})
		}
	}
	copy(g.probes.states, states)
	g.updateEligibleNodes()
	for rank := range g.listConnectedRanks(failedNodes) {
		g.devices[rank].isDisplaced = true
		g.planReconnect(rank, g.now)
		g.summary.Probes.ClosedCount++
	}
}

func (g *generator) addProbeTimes() {
	for _, node := range g.availableNodes {
		switch elapsed := g.now - g.probes.updatedAt; g.probes.states[node] {
		case workload.ProbeKeeping:
			g.summary.Probes.KeepingTimes[node] += elapsed
		case workload.ProbeDown:
			g.summary.Probes.DownTimes[node] += elapsed
		}
	}
	g.probes.updatedAt = g.now
}

// updateEligibleNodes lets a device connect to a keeping node only if none accepts, as the fallback
// backend does. If all are down, it waits at one of them, where a real device would retry.
func (g *generator) updateEligibleNodes() {
	best := workload.ProbeDown
	for _, node := range g.availableNodes {
		best = min(best, g.probes.states[node])
	}
	g.probes.eligibleNodes = slices.DeleteFunc(slices.Clone(g.availableNodes), func(node uint16) bool { return g.probes.states[node] != best })
}

// applyProbes returns destination if that is eligible, and else another node for a device that leaves source.
func (g *generator) applyProbes(source, destination uint16) uint16 {
	if g.probes == nil || len(g.probes.eligibleNodes) == 0 || g.probes.states[destination] == g.probes.states[g.probes.eligibleNodes[0]] {
		return destination
	}
	g.summary.Probes.RedirectedCount++
	return g.chooseNode(source, g.probes.eligibleNodes)
}
