// Package measure reduces histories and samples to counts and histograms that
// can be merged across goroutines and machines.
package measure

import (
	"maps"
	"time"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// Totals is everything that a report is built from. Times count from the start
// of the traffic.
type Totals struct {
	Verdict          history.Verdict
	Steady, Restarts Window
	// Takeovers comes from the samples of the workers.
	Takeovers worker.TakeoverSummaries
	// Events has one element for each event of the workload.
	Events []Event
	// Timeline has one element for each worker.SampleInterval.
	Timeline []Interval
	// HotNodes has one element for each node that uses the hot keys.
	HotNodes []Counts
	// UntimedCount counts the operations in flight on a node that was killed or cut off.
	UntimedCount int64
	// ErrorCount counts the calls of the traffic that returned a retryable refusal or an unknown outcome.
	ErrorCount int64
	// StaleWrites counts the writes through replaced handles; Completed are those accepted.
	StaleWrites Counts
	// LostHandleCounts counts, by node, the handles that ended without a takeover, a deletion or a drain.
	LostHandleCounts []int64
	Service          Service
	Cluster          Cluster
	// MaxScheduleDelay is the most by which a machine wrote a part of its schedule late, with real_probe.
	MaxScheduleDelay time.Duration
	// Failure is nil unless the run ended early.
	Failure *Failure
	// Machines is empty in a run on one machine.
	Machines []Machine
}

// Failure is the cause of a run's early end.
type Failure struct {
	Reason string
	At     time.Duration
}

// Counts holds the numbers of scheduled and completed operations.
type Counts struct{ Offered, Completed int64 }

func (c *Counts) addOperation(isCompleted bool) {
	c.Offered++
	if isCompleted {
		c.Completed++
	}
}

func (c *Counts) merge(other Counts) {
	c.Offered += other.Offered
	c.Completed += other.Completed
}

// Class holds the operations of one class in one window.
type Class struct {
	Counts
	Latency, ServiceTime Histogram
	// Retries counts repeated calls and lookups, and FirstAttempts the
	// operations that completed without any.
	Retries, FirstAttempts int64
	// Superseded operations are not Completed. Stalled ones took over StallThreshold.
	Superseded, Stalled int64
}

// These indexes in a Window are of operations that also count in their history.Class.
const (
	Locks = history.TimedClassCount + iota
	// Connected has the reads and writes that were scheduled after their connection's takeover had ended.
	Connected
	// OfflineTakeovers has the first takeover of each of the workload's offline records.
	OfflineTakeovers
	windowLength
)

// Window holds the operations that were scheduled in one window, by history.Class.
type Window [windowLength]Class

// SumClasses returns the operations that the workload schedules, which excludes unlocks.
func (w *Window) SumClasses() (sum Class) {
	for index := range history.ClassUnlock {
		sum.merge(&w[index])
	}
	return sum
}

func (c *Class) merge(other *Class) {
	c.Counts.merge(other.Counts)
	c.Latency.Merge(&other.Latency)
	c.ServiceTime.Merge(&other.ServiceTime)
	c.Retries += other.Retries
	c.FirstAttempts += other.FirstAttempts
	c.Superseded += other.Superseded
	c.Stalled += other.Stalled
}

func (w *Window) merge(other *Window) {
	for index := range w {
		w[index].merge(&other[index])
	}
}

// Event holds the effects of one event.
type Event struct {
	Window     Window
	Unaffected Histogram
	// UnaffectedByNode has the same operations by their caller's node.
	UnaffectedByNode []Histogram
	// ResumeTimes covers the displaced devices that had a write acknowledged.
	ResumeTimes Histogram
	// Resumptions has the same devices by the node of that write.
	Resumptions []Resumption
	// StalledDisplaced and StalledOthers count the records that were seen to stall.
	StalledDisplaced, StalledOthers int64
	// WriteSlices and LookupSlices divide the window into periods of StallThreshold.
	// They sample writes at the owner, and takeovers and operations by key.
	WriteSlices, LookupSlices []Slice
	// Unowned has the operations on records that the event's nodes did not own,
	// for each second of the window.
	Unowned []UnownedSecond
	// HitsLeader and HitsVoter are set if one of the event's nodes had that role.
	HitsLeader, HitsVoter bool
	// ReadyCount counts the nodes that became ready after their restart. The slowest took MaxReadyTime.
	ReadyCount   int
	MaxReadyTime time.Duration
}

// Resumption holds the number of devices that resumed on one node, and the longest time that one took.
type Resumption struct {
	DeviceCount int64
	MaxTime     time.Duration
}

func (r *Resumption) merge(other Resumption) {
	r.DeviceCount, r.MaxTime = r.DeviceCount+other.DeviceCount, max(r.MaxTime, other.MaxTime)
}

// UnownedSecond holds the latencies of the operations that were scheduled in one second.
type UnownedSecond struct{ All, Takeovers Histogram }

// Slice is a sample of the records that were not displaced: those that were
// used in one period.
type Slice struct{ UsedCount, StalledCount int64 }

func (e *Event) merge(other *Event) {
	e.Window.merge(&other.Window)
	e.Unaffected.Merge(&other.Unaffected)
	for node := range other.UnaffectedByNode {
		growTo(&e.UnaffectedByNode, node).Merge(&other.UnaffectedByNode[node])
	}
	e.ResumeTimes.Merge(&other.ResumeTimes)
	for node, resumption := range other.Resumptions {
		growTo(&e.Resumptions, node).merge(resumption)
	}
	e.StalledDisplaced += other.StalledDisplaced
	e.StalledOthers += other.StalledOthers
	addSlices(&e.WriteSlices, other.WriteSlices)
	addSlices(&e.LookupSlices, other.LookupSlices)
	for index := range other.Unowned {
		merged := growTo(&e.Unowned, index)
		merged.All.Merge(&other.Unowned[index].All)
		merged.Takeovers.Merge(&other.Unowned[index].Takeovers)
	}
	e.HitsLeader = e.HitsLeader || other.HitsLeader
	e.HitsVoter = e.HitsVoter || other.HitsVoter
	e.ReadyCount, e.MaxReadyTime = e.ReadyCount+other.ReadyCount, max(e.MaxReadyTime, other.MaxReadyTime)
}

func addSlices(sums *[]Slice, slices []Slice) {
	for index, slice := range slices {
		merged := growTo(sums, index)
		merged.UsedCount += slice.UsedCount
		merged.StalledCount += slice.StalledCount
	}
}

// Interval is one step of the timeline.
type Interval struct {
	// Offered and the latencies cover the operations that were scheduled in the interval.
	Offered                                    int64
	Latency, TakeoverLatency, ConnectedLatency Histogram
	// Completed, its parts Takeovers and Connected, and Superseded count those that ended in it.
	Completed, Takeovers, Connected, Superseded int64

	CPU time.Duration
	// LeaderCPU is the part of CPU that the Raft leader's process used.
	LeaderCPU     time.Duration
	ResidentBytes int64
	WorkerCount   int
	// The Voter fields are the parts of those above from nodes that store copies.
	VoterCPU           time.Duration
	VoterResidentBytes int64
	VoterCount         int
	// MachineCPU is the busy time of MachineCount whole machines, and StolenCPU what their hypervisors withheld.
	MachineCPU, StolenCPU time.Duration
	MachineCount          int
	// IsDegraded is the view of the highest Epoch that any node had.
	Epoch      uint64
	IsDegraded bool
	// IsUnhealthy is set if any node reported that.
	IsUnhealthy bool
}

// AddResources adds the CPU time, memory and process counts of other.
func (i *Interval) AddResources(other *Interval) {
	i.CPU += other.CPU
	i.LeaderCPU += other.LeaderCPU
	i.ResidentBytes += other.ResidentBytes
	i.WorkerCount += other.WorkerCount
	i.VoterCPU += other.VoterCPU
	i.VoterResidentBytes += other.VoterResidentBytes
	i.VoterCount += other.VoterCount
	i.MachineCPU += other.MachineCPU
	i.StolenCPU += other.StolenCPU
	i.MachineCount += other.MachineCount
}

// Merge adds other, which covers other records, processes or times.
func (i *Interval) Merge(other *Interval) {
	i.Latency.Merge(&other.Latency)
	i.TakeoverLatency.Merge(&other.TakeoverLatency)
	i.ConnectedLatency.Merge(&other.ConnectedLatency)
	i.Connected += other.Connected
	i.Offered += other.Offered
	i.Superseded += other.Superseded
	i.Completed += other.Completed
	i.Takeovers += other.Takeovers
	i.AddResources(other)
	i.IsUnhealthy = i.IsUnhealthy || other.IsUnhealthy
	if other.Epoch > i.Epoch {
		i.Epoch, i.IsDegraded = other.Epoch, other.IsDegraded
	}
}

// Cluster holds what the nodes say about the whole run.
type Cluster struct {
	// Expulsions has those that the expelled processes noticed.
	Expulsions []Expulsion
	// SlowOwners has each incarnation that was in any node's target.Health.SlowOwners.
	SlowOwners                            map[uint64]bool
	MaxHops                               int
	Lookups, LookupRetries, ImplicitMoves uint64
	DiskBytes                             int64
	// PeakResidentBytes is the largest sample of any one process.
	PeakResidentBytes int64
}

// Expulsion is the end of one incarnation of a running node.
type Expulsion struct {
	Incarnation uint64
	// HasFault is set if an event justifies it.
	HasFault, IsBeforeTraffic bool
}

// NewTotals returns empty totals for load.
func NewTotals(load *workload.Workload) *Totals {
	return &Totals{Events: make([]Event, len(load.Events)), HotNodes: make([]Counts, load.HotKeys.Nodes), Cluster: Cluster{SlowOwners: map[uint64]bool{}}}
}

// Merge adds other, which covers other records or other processes.
func (t *Totals) Merge(other *Totals) {
	t.Verdict.Merge(&other.Verdict)
	t.Steady.merge(&other.Steady)
	t.Takeovers.Merge(other.Takeovers)
	t.Restarts.merge(&other.Restarts)
	for index := range other.Events {
		t.Events[index].merge(&other.Events[index])
	}
	for index := range other.Timeline {
		growTo(&t.Timeline, index).Merge(&other.Timeline[index])
	}
	for index, counts := range other.HotNodes {
		t.HotNodes[index].merge(counts)
	}
	t.UntimedCount += other.UntimedCount
	t.ErrorCount += other.ErrorCount
	t.MaxScheduleDelay = max(t.MaxScheduleDelay, other.MaxScheduleDelay)
	t.StaleWrites.merge(other.StaleWrites)
	for node, count := range other.LostHandleCounts {
		*growTo(&t.LostHandleCounts, node) += count
	}
	t.Service.merge(&other.Service)

	if t.Failure == nil || other.Failure != nil && other.Failure.At < t.Failure.At {
		t.Failure = other.Failure
	}
	t.Machines = append(t.Machines, other.Machines...)
	t.Cluster.Expulsions = append(t.Cluster.Expulsions, other.Cluster.Expulsions...)
	maps.Copy(t.Cluster.SlowOwners, other.Cluster.SlowOwners)
	t.Cluster.MaxHops = max(t.Cluster.MaxHops, other.Cluster.MaxHops)
	t.Cluster.Lookups += other.Cluster.Lookups
	t.Cluster.LookupRetries += other.Cluster.LookupRetries
	t.Cluster.ImplicitMoves += other.Cluster.ImplicitMoves
	t.Cluster.DiskBytes += other.Cluster.DiskBytes
	t.Cluster.PeakResidentBytes = max(t.Cluster.PeakResidentBytes, other.Cluster.PeakResidentBytes)
}

// growTo returns the element at index, after extending elements to include it.
func growTo[Element any](elements *[]Element, index int) *Element {
	if missingCount := index + 1 - len(*elements); missingCount > 0 {
		*elements = append(*elements, make([]Element, missingCount)...)
	}
	return &(*elements)[index]
}
