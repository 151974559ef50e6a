package simulator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// This file adds ephemeral nodes to a cluster (M26 to M28, L16). They are among
// cluster.nodes, so every other fault hits them too.

// maxEphemeralCount lets the ephemeral nodes outnumber the stable ones in most clusters.
const maxEphemeralCount = 7

var ephemeralFaults = []fault{
	{"loss of many ephemeral nodes", 4, (*injector).crashEphemeralNodes},
	{"drain of many ephemeral nodes", 3, (*injector).drainEphemeralNodes},
	{"start of many ephemeral nodes", 3, (*injector).growEphemeralNodes},
	{"ephemeral node with the name of a stable one", 1, (*injector).takeStableName},
	{"power loss of all stable nodes", 1, (*injector).crashStableNodes},
	{"split with all ephemeral nodes beside few stable ones", 2, (*injector).splitOffEphemeralNodes},
}

// hasEphemeralNodes selects a quarter of the schedules with overlapping faults.
func hasEphemeralNodes(seed uint64) bool { return seed%8 == 6 }

func isEphemeral(n *node) bool { return n.isEphemeral }

func (c *cluster) listStableNodes() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), isEphemeral)
}

func (c *cluster) listEphemeralNodes() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.isEphemeral })
}

// startEphemeralNodes adds count nodes, which may be in zones without a stable node.
func (c *cluster) startEphemeralNodes(count int) (added []*node) {
	for range count {
		n := c.addNode()
		n.isEphemeral, n.zone = true, fmt.Sprintf("z%d", c.random.IntN(c.settings.zoneCount+1))
		c.startNode(n)
		added = append(added, n)
	}
	return added
}

// resetEphemeralNode precedes each start. The node keeps nothing, and mostly not even its name.
func (c *cluster) resetEphemeralNode(n *node) {
	n.disk = newEmptyDisk()
	if n.replacedProcess == nil && !n.keepsName && (n.name[0] != 'e' || c.drawChance(0.8)) {
		c.ephemeralNameCount++
		n.name = fmt.Sprintf("e%d", c.ephemeralNameCount)
	}
}

// superviseEphemeralNodes acts as an orchestrator. It restarts each process that has no lease and no current
// address of a stable node, which it would get from DNS. It soon gives up on one that the format excludes.
func (c *cluster) superviseEphemeralNodes() {
	for _, n := range c.listEphemeralNodes() {
		p := n.process
		if p == nil || p.paused.depth > 0 {
			continue
		}
		if !p.core.HasLease() && !c.knowsStableAddress(p) {
			c.counters["restarts of ephemeral nodes"]++
			c.stopNode(n, false)
			c.startNode(n)
		} else if errors.Is(p.core.Status().JoinError, membership.ErrEphemeralUnsupported) && n.replacedProcess == nil && c.drawChance(0.3) {
			c.counters["ephemeral nodes refused in the former format"]++
			c.stopNode(n, false)
			n.isRemoved = true
		}
	}
	c.schedule(c.settings.leaseDuration, c.superviseEphemeralNodes)
}

func (c *cluster) knowsStableAddress(p *process) bool {
	return slices.ContainsFunc(c.listStableNodes(), func(n *node) bool { return !n.isRemoved && slices.Contains(p.seeds, n.address) })
}

// drawEphemeralNodes returns most or all of those that run.
func (j *injector) drawEphemeralNodes() []*node {
	share := drawOne(j.random, 0.6, 1)
	return j.shuffleNodes(func(n *node) bool { return !n.isEphemeral || n.process == nil || !j.drawChance(share) })
}

// crashEphemeralNodes leaves many of them out for good, with no declaration (M28).
func (j *injector) crashEphemeralNodes(target *node) {
	j.runAfterWrite(target, func(*node) {
		for _, n := range j.drawEphemeralNodes() {
			j.stopNode(n, true)
			if n.isRemoved = n.replacedProcess == nil && j.drawChance(0.5); !n.isRemoved {
				j.scheduleRepair(func() { j.startNode(n) })
			}
		}
		j.injectSecondFault(drawOne(j.random, j.listStableNodes()...), j.settings.leaseDuration)
	})
}

func (j *injector) drainEphemeralNodes(*node) {
	for _, n := range j.drawEphemeralNodes() {
		j.drainEphemeralNode(n)
	}
}

// drainEphemeralNode needs no other node to remain.
func (j *injector) drainEphemeralNode(n *node) {
	p := n.process
	if p.core.IsDraining() || p.paused.depth > 0 || n.replacedProcess != nil {
		return
	}
	p.beginDrain(j.drawSkewedDuration(4 * j.settings.leaseDuration))
	var poll func()
	poll = func() {
		switch {
		case p.isDead:
		case p.core.HasLeft():
			j.counters["finished drains of ephemeral nodes"]++
			j.stopNode(n, false)
			if n.isRemoved = j.drawChance(0.5); !n.isRemoved {
				j.schedule(j.drawSkewedDuration(j.settings.leaseDuration), func() { j.startNode(n) })
			}
		default:
			j.schedule(2*tickInterval, poll)
		}
	}
	poll()
}

func (j *injector) growEphemeralNodes(*node) {
	existing := j.listEphemeralNodes()
	for _, n := range existing {
		if n.isRemoved {
			j.startNode(n)
		}
	}
	j.startEphemeralNodes(j.random.IntN(1 + max(0, maxEphemeralCount-len(existing))))
}

// takeStableName stops a stable node that has copies, and starts an ephemeral one under its name, which must not join (M27).
func (j *injector) takeStableName(stable *node) {
	unused := j.shuffleNodes(func(n *node) bool { return !n.isEphemeral || n.process == nil || n.replacedProcess != nil })
	if stable.isEphemeral || len(unused) == 0 || j.invariants.newest == nil || !j.hasReplicas(stable) {
		return
	}
	namesake := unused[0]
	j.stopNode(namesake, true)
	j.restart(stable, false)
	namesake.name, namesake.keepsName = stable.name, true
	j.startNode(namesake)
	namesake.keepsName = false
	p := namesake.process
	j.scheduleRepair(func() {
		if !p.isDead && namesake.process == p {
			j.stopNode(namesake, true)
			j.startNode(namesake)
		}
	})
}

func (j *injector) crashStableNodes(*node) {
	for _, n := range j.shuffleNodes(isEphemeral) {
		j.crash(n)
	}
}

// splitOffEphemeralNodes gives one side most nodes, and the other most stable ones.
func (j *injector) splitOffEphemeralNodes(*node) {
	stable := j.shuffleNodes(isEphemeral)
	minorityCount := j.random.IntN((len(stable) + 1) / 2)
	j.addCut(append(j.listEphemeralNodes(), stable[:minorityCount]...), stable[minorityCount:], true)
}

// checkEphemeralMembers asserts that they have no role (M26), and that the map keeps nothing of one that has left but its logs (M28).
func (v *invariants) checkEphemeralMembers(p *process, current *clustermap.Map) {
	isEphemeralProcess := func(incarnation clustermap.Incarnation) bool {
		if member := current.FindMember(incarnation); member != nil {
			return member.Ephemeral
		}
		return v.incarnations[incarnation] != nil && v.incarnations[incarnation].node.isEphemeral
	}
	for id, partition := range current.Partitions {
		if isEphemeralProcess(partition.Home) || slices.ContainsFunc(slices.Collect(partition.ListReplicas()), func(replica *clustermap.Replica) bool {
			return isEphemeralProcess(replica.Incarnation)
		}) {
			p.failRule("M26", "has a map in which an ephemeral node has a role in partition %d: %+v", id, *partition)
		}
	}
	for _, log := range current.Logs {
		if slices.ContainsFunc(log.Holders, func(holder clustermap.Replica) bool { return isEphemeralProcess(holder.Incarnation) }) {
			p.failRule("L16", "has a map in which an ephemeral node holds %+v", log)
		}
		if isEphemeralProcess(log.ID.Owner) && len(log.Holders) < fullCopyCount {
			p.failRule("L16", "has a map in which an ephemeral node has a log with fewer than %d holders: %+v", fullCopyCount, log)
		}
	}
	for _, absent := range current.Settings.AbsentZones {
		if absent.LastNode != "" && absent.LastNode[0] == 'e' {
			p.failRule("M28", "has a map in which the ephemeral node %s keeps the zone %s counted", absent.LastNode, absent.Zone)
		}
	}
}

// checkKind asserts that the map shows the kind of p, and that an ephemeral process is no coordinator (M26, M27).
func (p *process) checkKind() {
	if member := p.core.Map().FindMember(p.core.Self()); member != nil && member.Ephemeral != p.node.isEphemeral {
		p.failRule("M27", "is the member %+v, but isEphemeral is %v", *member, p.node.isEphemeral)
	}
	if status := p.step.tickStatus; p.node.isEphemeral && status != nil && status.RaftID != 0 {
		p.failRule("M26", "is ephemeral, and the coordinator %d", status.RaftID)
	}
}
