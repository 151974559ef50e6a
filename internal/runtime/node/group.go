package node

import (
	"slices"
	"sync"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Group holds the nodes that a test runs in one process. A stall of the machine delays them unevenly, although
// it is no fault of any one. So their leader neither expels one for its silence nor demotes it for its slowness,
// unless the test has injected a fault into it or cut links of that leader.
type Group struct {
	mutex sync.Mutex
	nodes []*Node
}

// Add must follow the start of n.
func (g *Group) Add(n *Node) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.nodes = append(slices.DeleteFunc(g.nodes, hasClosed), n)
	n.group.Store(g)
}

// newHealthCheck returns the membership.Config.IsKnownHealthy of n.
func newHealthCheck(n *Node) func(clustermap.Incarnation) bool {
	return func(incarnation clustermap.Incarnation) bool { return isMemberHealthy(n, incarnation) }
}

func isMemberHealthy(n *Node, incarnation clustermap.Incarnation) bool {
	g := n.group.Load()
	if g == nil || n.hasFilter.Load() {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.ContainsFunc(g.nodes, func(member *Node) bool {
		return member.Self() == incarnation && !hasClosed(member) && !hasInjectedFault(member)
	})
}

func hasInjectedFault(n *Node) bool {
	return n.hasFilter.Load() || n.hasBandwidthLimit.Load() || n.syncHook.Load() != nil || n.controlHook.Load() != nil
}

func hasClosed(n *Node) bool {
	select {
	case <-n.closed:
		return true
	default:
		return false
	}
}
