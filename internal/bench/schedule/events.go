package schedule

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

func (g *generator) planEvents() {
	for index, event := range g.load.Events {
		start := timer{at: event.At.Duration(), eventIndex: int32(index)}
		switch {
		case event.Action == workload.Rate:
			g.addTimer(timer{at: start.at, run: (*generator).announceRate})
			g.addTimer(timer{at: event.GetEnd(), run: (*generator).announceRate})
		case event.Action == workload.ReconnectStorm:
			start.run = (*generator).planStorm
			g.addTimer(start)
		case event.IsFault():
			start.run = (*generator).beginFault
			g.addTimer(start)
		}
	}
	g.planOutageEnds()
}

func (g *generator) planOutageEnds() {
	for _, end := range g.listOutageEnds() {
		if end >= g.now {
			g.addTimer(timer{at: end, run: (*generator).updateAvailability})
		}
	}
}

// listOutageEnds returns the sorted times at which a node may become available.
func (g *generator) listOutageEnds() []time.Duration {
	var ends []time.Duration
	for _, outages := range g.outages {
		for _, outage := range outages {
			if outage.End < g.load.Duration.Duration() {
				ends = append(ends, outage.End)
			}
		}
	}
	slices.Sort(ends)
	return slices.Compact(ends)
}

func (g *generator) announceRate(timer) {
	for node := range g.isAvailable {
		g.emit(node, Step{At: g.now, Action: Advance})
	}
}

func (g *generator) updateAvailability(timer) {
	if g.probes != nil {
		g.addProbeTimes()
		defer g.updateEligibleNodes()
	}
	g.availableNodes = g.availableNodes[:0]
	for node, outages := range g.outages {
		isAvailable := !slices.ContainsFunc(outages, func(outage workload.Outage) bool { return outage.Contains(g.now) })
		if isAvailable {
			g.availableNodes = append(g.availableNodes, uint16(node))
		}
		if isAvailable && !g.isAvailable[node] {
			g.emit(node, Step{At: g.now, Action: EndOutage})
		} else if !isAvailable && g.isAvailable[node] {
			g.emit(node, Step{At: g.now, Action: BeginOutage})
		}
		g.isAvailable[node] = isAvailable
	}
}

func (g *generator) beginFault(due timer) {
	event := &g.load.Events[due.eventIndex]
	if event.Role != "" {
		// Its node was unknown until now.
		g.outages = g.load.ListOutages()
		g.planOutageEnds()
	}
	g.updateAvailability(due)
	reconnectStart, canReconnect := g.findAvailableTime()
	for rank := range g.listConnectedRanks(event.ListNodes()) {
		hit := &g.devices[rank]
		g.summary.EventKeys[due.eventIndex] = append(g.summary.EventKeys[due.eventIndex], hit.key)
		hit.isDisplaced = event.DisplacesDevices()
		if hit.isDisplaced && canReconnect {
			g.planReconnect(rank, reconnectStart)
		}
		if event.DevicesWrite {
			hit.awaitsWrite = true
			g.addTimer(timer{at: g.drawTime(event.GetEnd(), g.load.ReconnectSpread), rank: rank, run: (*generator).issueWrite})
		}
	}
}

// listConnectedRanks yields the ranks of the devices that are connected to nodes.
func (g *generator) listConnectedRanks(nodes []int) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if len(nodes) == 0 {
			return
		}
		isListed := make([]bool, len(g.isAvailable))
		for _, node := range nodes {
			isListed[node] = true
		}
		for rank, candidate := range g.devices {
			if isListed[candidate.node] && !candidate.isDisplaced && !yield(uint32(rank)) {
				return
			}
		}
	}
}

func (g *generator) issueWrite(due timer) {
	writer := &g.devices[due.rank]
	if writer.awaitsWrite = false; !writer.isDisplaced {
		g.emit(int(writer.node), Step{At: g.now, Key: writer.key, Action: Write, Kind: g.drawFirstWrite()})
	}
}

// findAvailableTime returns the first time from now at which a node may be available.
func (g *generator) findAvailableTime() (at time.Duration, found bool) {
	if len(g.availableNodes) > 0 {
		return g.now, true
	}
	ends := g.listOutageEnds()
	if index, _ := slices.BinarySearch(ends, g.now+1); index < len(ends) {
		return ends[index], true
	}
	return 0, false
}

func (g *generator) planReconnect(rank uint32, earliest time.Duration) {
	g.addTimer(timer{at: g.drawTime(earliest, g.load.ReconnectSpread), rank: rank, run: (*generator).reconnectDevice})
}

func (g *generator) reconnectDevice(due timer) {
	if len(g.availableNodes) > 0 {
		g.connectDevice(due.rank, g.selectDestination(g.devices[due.rank].node))
	} else if earliest, found := g.findAvailableTime(); found {
		g.planReconnect(due.rank, earliest)
	}
}

// planStorm selects an exact share of the devices, each subset being equally likely.
func (g *generator) planStorm(due timer) {
	event := &g.load.Events[due.eventIndex]
	remainingCount := int(math.Round(event.DeviceFraction * float64(len(g.devices))))
	for rank := range g.devices {
		if g.random.IntN(len(g.devices)-rank) < remainingCount {
			remainingCount--
			g.addTimer(timer{
				at: g.drawTime(g.now, event.Duration), rank: uint32(rank), eventIndex: due.eventIndex, run: (*generator).moveInStorm,
			})
		}
	}
}

func (g *generator) moveInStorm(due timer) {
	g.summary.EventKeys[due.eventIndex] = append(g.summary.EventKeys[due.eventIndex], g.devices[due.rank].key)
	g.moveDevice(due.rank)
}

func (g *generator) drawTime(earliest time.Duration, spread workload.Seconds) time.Duration {
	return earliest + time.Duration(g.random.Float64()*float64(spread.Duration()))
}
