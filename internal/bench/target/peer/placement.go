package peer

import (
	"slices"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

// Placement assigns servers to the nodes whose machines and faults they share.
type Placement struct {
	load *workload.Workload
	// serverCounts has the number of servers of each node.
	serverCounts []int
	// isFaulty is set for the nodes that an event targets.
	isFaulty []bool
}

// NewPlacement returns a placement without servers.
func NewPlacement(load *workload.Workload) *Placement {
	placement := &Placement{load: load, serverCounts: make([]int, load.Nodes), isFaulty: make([]bool, load.CountAllNodes())}
	for _, event := range load.Events {
		for _, node := range event.Nodes {
			placement.isFaulty[node] = true
		}
	}
	return placement
}

// AddServer returns the node of a new server, and the server's index among those
// of that node. siblings are the nodes of the other copies of the same data.
//
// It prefers, in this order: a node with fewer than maxPerNode servers, no
// sibling, a zone without siblings, few servers, a node that an event
// targets (or a fault would hit only a client), and a zone with few servers.
func (p *Placement) AddServer(siblings []int, maxPerNode int) (node, localIndex int) {
	perZone := p.load.NodesPerZone
	zoneCounts := make([]int, p.load.Nodes/perZone+1)
	for candidate, count := range p.serverCounts {
		zoneCounts[candidate/perZone] += count
	}
	var lowest []int
	for candidate, count := range p.serverCounts {
		sharesZone := slices.ContainsFunc(siblings, func(sibling int) bool { return sibling/perZone == candidate/perZone })
		cost := []int{
			count / maxPerNode, countTrue(slices.Contains(siblings, candidate)), countTrue(sharesZone),
			count, countTrue(!p.isFaulty[candidate]), zoneCounts[candidate/perZone],
		}
		if lowest == nil || slices.Compare(cost, lowest) < 0 {
			node, lowest = candidate, cost
		}
	}
	p.serverCounts[node]++
	return node, p.serverCounts[node] - 1
}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
