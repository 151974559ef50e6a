package schedule

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// Summary holds what the report and the checker need to know about a schedule.
type Summary struct {
	// KeyCount is the number of keys that ever exist.
	KeyCount uint32
	// EventKeys has the sorted keys of the devices that each event hits: those
	// connected to its nodes, or those that its storm moves.
	EventKeys [][]uint32
	// DeletedKeys is sorted.
	DeletedKeys []uint32
	// Probes is nil unless the workload has real_probe.
	Probes *ProbeSummary
}

// device is the state of the device that currently has a rank.
type device struct {
	key                uint32
	node, previousNode uint16
	// isDisplaced is set while the device waits to reconnect.
	isDisplaced bool
	// awaitsWrite keeps the device connected until the write that an event's devices_write requires.
	awaitsWrite bool
	// churnCount is the number of deletions that remain scheduled for the rank.
	churnCount uint16
}

type generator struct {
	load    *workload.Workload
	emit    func(node int, step Step)
	random  *rand.Rand
	zipf    workload.Zipf
	outages [][]workload.Outage
	summary Summary
	// balancer is nil if devices connect to random nodes.
	balancer *leastConnections
	// probes is nil unless the workload has real_probe.
	probes *probeRouter

	now        time.Duration
	devices    []device
	generation uint32
	// offlineKeys has the offline devices by index, where that is no longer workload.GetOfflineKey.
	offlineKeys map[uint32]uint32
	// availableNodes lists the nodes that have no outage now, in order.
	availableNodes []uint16
	isAvailable    []bool
	timerQueue
}

// newGenerator returns a generator that calls emit with every step of the schedule of load, in
// order of time. At the start, device i has rank i and is connected to node i % nodes, counted from the first that has devices.
func newGenerator(load *workload.Workload, emit func(node int, step Step)) *generator {
	g := &generator{
		load: load, emit: emit, generation: FirstGeneration,
		random:      rand.New(rand.NewPCG(uint64(load.Seed), 0)),
		zipf:        workload.NewZipf(load.Records, load.ZipfExponent),
		outages:     load.ListOutages(),
		devices:     make([]device, load.Records),
		offlineKeys: make(map[uint32]uint32),
		isAvailable: make([]bool, load.CountAllNodes()),
		summary:     Summary{KeyCount: load.GetOfflineKey(load.OfflineRecords), EventKeys: make([][]uint32, len(load.Events))},
	}
	for rank := range g.devices {
		node := uint16(load.StableNodes + rank%load.CountDeviceNodes())
		g.devices[rank] = device{key: uint32(rank), node: node, previousNode: node}
	}
	for node := range load.Nodes {
		g.isAvailable[node] = true
	}
	g.planProbes()
	g.updateAvailability(timer{})
	g.planEvents()
	g.planChurn()
	g.planBalancer()
	return g
}

// buildSummary describes the steps so far.
func (g *generator) buildSummary() *Summary {
	for _, keys := range g.summary.EventKeys {
		slices.Sort(keys)
	}
	slices.Sort(g.summary.DeletedKeys)
	return &g.summary
}

// runUntil merges the timers with the Poisson process of moves, remote operations
// and disconnects, up to but excluding the time end.
func (g *generator) runUntil(end time.Duration) {
	totalRate := g.load.MovesPerSecond + g.load.GetRemoteRate() + g.load.DisconnectsPerSecond
	for {
		next, hasTimer := g.peekFirst()
		limit := min(end, g.load.Duration.Duration())
		if hasTimer {
			limit = min(limit, next.at)
		}
		// Every change of rate has a timer, so the rate holds until limit.
		rate := totalRate * g.load.GetRateFactor(g.now)
		for g.now = DrawArrival(g.random, g.now, rate); g.now < limit; g.now = DrawArrival(g.random, g.now, rate) {
			switch rank, point := g.zipf.DrawRank(g.random), g.random.Float64()*totalRate; {
			case point < g.load.MovesPerSecond:
				g.moveDevice(rank)
			case point < g.load.MovesPerSecond+g.load.DisconnectsPerSecond:
				g.swapOfflineDevice(g.random.Uint32N(uint32(len(g.devices))))
			default:
				g.issueRemoteOperation(rank)
			}
		}
		if !hasTimer || next.at >= end {
			g.now = limit
			return
		}
		g.removeFirst()
		g.now = next.at
		next.run(g, next)
	}
}

// DrawArrival returns the time of the next arrival after now of a Poisson
// process with the given rate per second, or workload.Forever.
func DrawArrival(random *rand.Rand, now time.Duration, rate float64) time.Duration {
	const longestGapSeconds = 1e9
	if gap := random.ExpFloat64() / rate; rate > 0 && gap < longestGapSeconds {
		return now + time.Duration(gap*float64(time.Second))
	}
	return workload.Forever
}

// drawOtherNode returns a random one of the sorted candidates other than excluded, or
// excluded if there is none.
func (g *generator) drawOtherNode(excluded uint16, candidates []uint16) uint16 {
	excludedIndex, isListed := slices.BinarySearch(candidates, excluded)
	count := len(candidates)
	if isListed {
		count--
	}
	if count == 0 {
		return excluded
	}
	index := g.random.IntN(count)
	if isListed && index >= excludedIndex {
		index++
	}
	return candidates[index]
}

func (g *generator) moveDevice(rank uint32) {
	moved := &g.devices[rank]
	if moved.isDisplaced {
		return
	}
	destination := moved.previousNode
	if g.balancer != nil || g.random.Float64() >= g.load.MoveBackFraction || destination == moved.node || !g.isAvailable[destination] {
		destination = g.chooseNode(moved.node, g.availableNodes)
	}
	g.connectDevice(rank, g.routeConnection(moved.node, destination))
}

func (g *generator) connectDevice(rank uint32, destination uint16) {
	moved := &g.devices[rank]
	departure := Step{At: g.now, Key: moved.key, Action: Disconnect}
	if g.random.Float64() < g.load.StaleWriterFraction {
		departure.Action = DisconnectAndWrite
	}
	g.emit(int(moved.node), departure)
	g.emitConnect(rank, destination)
}

// swapOfflineDevice disconnects the device with rank, and gives the rank to a random offline device.
func (g *generator) swapOfflineDevice(rank uint32) {
	swapped := &g.devices[rank]
	if swapped.isDisplaced || swapped.awaitsWrite {
		return
	}
	g.emit(int(swapped.node), Step{At: g.now, Key: swapped.key, Action: Release})
	index := g.random.Uint32N(uint32(g.load.OfflineRecords))
	key, wasSwapped := g.offlineKeys[index]
	if !wasSwapped {
		key = g.load.GetOfflineKey(int(index))
	}
	g.offlineKeys[index], swapped.key = swapped.key, key
	g.emitConnect(rank, g.selectDestination(swapped.node))
	swapped.previousNode = swapped.node
}

func (g *generator) emitConnect(rank uint32, destination uint16) {
	moved := &g.devices[rank]
	g.generation++
	g.emit(int(destination), Step{
		At: g.now, Key: moved.key, Rank: rank, Generation: g.generation, Action: Connect, Kind: g.drawFirstWrite(),
	})
	moved.node, moved.previousNode, moved.isDisplaced = destination, moved.node, false
}

// drawFirstWrite returns a kind of write that is a single call and always has an effect.
func (g *generator) drawFirstWrite() history.Kind {
	if kind := g.load.DrawWriteKind(g.random); kind != history.KindLock {
		return kind
	}
	return history.KindIncrement
}

func (g *generator) issueRemoteOperation(rank uint32) {
	used := &g.devices[rank]
	if used.isDisplaced {
		return
	}
	origin := g.drawOtherNode(used.node, g.availableNodes)
	kind := g.load.DrawKind(g.random)
	if used.churnCount > 0 {
		// A delayed write by key could legitimately recreate the deleted record,
		// which would hide a resurrection from the checker.
		kind = history.KindRead
	}
	g.emit(int(origin), Step{At: g.now, Key: used.key, Action: Remote, Kind: kind})
}

// planChurn draws the deletions by thinning a process of the highest rate.
func (g *generator) planChurn() {
	highestFactor := 1.0
	for _, event := range g.load.Events {
		highestFactor = max(highestFactor, g.load.GetRateFactor(event.At.Duration()), g.load.GetRateFactor(event.GetEnd()))
	}
	rate := g.load.ChurnPerSecond * highestFactor
	for at := DrawArrival(g.random, 0, rate); at < g.load.Duration.Duration(); at = DrawArrival(g.random, at, rate) {
		if g.random.Float64()*highestFactor < g.load.GetRateFactor(at) {
			rank := g.random.Uint32N(uint32(len(g.devices)))
			g.devices[rank].churnCount++
			g.addTimer(timer{at: at, rank: rank, run: (*generator).replaceDevice})
		}
	}
}

func (g *generator) replaceDevice(due timer) {
	replaced := &g.devices[due.rank]
	replaced.churnCount--
	if replaced.isDisplaced {
		return
	}
	g.emit(int(replaced.node), Step{At: g.now, Key: replaced.key, Action: Delete})
	g.summary.DeletedKeys = append(g.summary.DeletedKeys, replaced.key)

	node := g.selectDestination(replaced.node)
	replaced.key, replaced.node, replaced.previousNode = g.summary.KeyCount, node, node
	g.summary.KeyCount++
	g.emit(int(node), Step{At: g.now, Key: replaced.key, Rank: due.rank, Generation: FirstGeneration, Action: Create})
}
