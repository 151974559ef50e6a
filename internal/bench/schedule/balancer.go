package schedule

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

// leastConnections is the state of workload.LeastConnections. Its slices are indexed by node.
type leastConnections struct {
	deviceCounts []int
	// isRefusing is set for a node that keeps its devices, but accepts no new ones. real_probe replaces it.
	isRefusing []bool
	// lastIndex is that of the last selection among the candidates. Ties go to the next one.
	lastIndex int
}

// chooseNode returns the next node of a device on source, which is source only if no other
// node is a candidate. A refusing node gets the device only if all others refuse too.
func (b *leastConnections) chooseNode(source uint16, candidates []uint16) uint16 {
	isBetter := func(node, best uint16) bool {
		if b.isRefusing[node] != b.isRefusing[best] {
			return b.isRefusing[best]
		}
		return b.deviceCounts[node] < b.deviceCounts[best]
	}
	best, firstIndex := source, b.lastIndex+1
	for offset := range candidates {
		index := (firstIndex + offset) % len(candidates)
		if node := candidates[index]; node != source && (best == source || isBetter(node, best)) {
			best, b.lastIndex = node, index
		}
	}
	return best
}

func (g *generator) planBalancer() {
	if g.load.Balancer != workload.LeastConnections {
		return
	}
	g.balancer = &leastConnections{deviceCounts: make([]int, len(g.isAvailable)), isRefusing: make([]bool, len(g.isAvailable))}
	for _, connected := range g.devices {
		g.balancer.deviceCounts[connected.node]++
	}
	if g.load.RealProbe {
		return
	}
	for index := range g.load.Events {
		period := g.load.GetRefusalPeriod(&g.load.Events[index])
		for _, at := range []time.Duration{period.Start, period.End} {
			g.addTimer(timer{at: at, run: (*generator).updateRefusals})
		}
	}
}

func (g *generator) updateRefusals(timer) {
	for node := range g.balancer.isRefusing {
		g.balancer.isRefusing[node] = slices.ContainsFunc(g.load.Events, func(event workload.Event) bool {
			return event.HasNode(node) && g.load.GetRefusalPeriod(&event).Contains(g.now)
		})
	}
}

// selectDestination returns the next node of a device that leaves source.
func (g *generator) selectDestination(source uint16) uint16 {
	return g.routeConnection(source, g.chooseNode(source, g.availableNodes))
}

// chooseNode applies the workload's balancer to the sorted candidates.
func (g *generator) chooseNode(source uint16, candidates []uint16) uint16 {
	if g.balancer == nil {
		return g.drawOtherNode(source, candidates)
	}
	return g.balancer.chooseNode(source, candidates)
}

// routeConnection returns the node that gets a device which leaves source for destination, and counts it there.
func (g *generator) routeConnection(source, destination uint16) uint16 {
	destination = g.applyProbes(source, destination)
	if g.balancer != nil {
		g.balancer.deviceCounts[source]--
		g.balancer.deviceCounts[destination]++
	}
	return destination
}
