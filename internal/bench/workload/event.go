package workload

import (
	"math"
	"slices"
	"time"
)

// Action is the type of an event.
type Action string

// The actions.
const (
	Kill           Action = "kill"
	Pause          Action = "pause"
	Partition      Action = "partition"
	Drain          Action = "drain"
	ReconnectStorm Action = "reconnect_storm"
	Rate           Action = "rate"
	AddNodes       Action = "add_nodes"
	Slow           Action = "slow"
	PollStatus     Action = "poll_status"
)

// Disk is the state of a killed node's disk at its restart.
type Disk string

// The disk states. The zero value means DiskKeep.
const (
	DiskKeep Disk = "keep"
	DiskWipe Disk = "wipe"
	// DiskStale is a copy from before the traffic started.
	DiskStale Disk = "stale"
)

// WatcherFault is what a kill does to the node's exit watcher, as the loss of a machine
// would. With the zero value, the watcher reports the kill.
type WatcherFault string

// The faults of a watcher. A frozen one resumes when its node restarts.
const (
	WatcherKill   WatcherFault = "kill"
	WatcherFreeze WatcherFault = "freeze"
)

const (
	// Forever is the end of an outage from which a node does not return.
	Forever = time.Duration(math.MaxInt64)
	// reconnectTimeout is how long devices wait for a silent node.
	reconnectTimeout = time.Second
	// harmlessPause is the longest pause that must not expel a node.
	harmlessPause = 250 * time.Millisecond
	// windowTail is the part of an event's window that follows its duration.
	windowTail = 2 * time.Second
)

// Event is a fault or a change of traffic.
type Event struct {
	At     Seconds `json:"at_s"`
	Action Action  `json:"action"`
	Nodes  []int   `json:"nodes,omitempty"`
	// RestartAfter is nil if a kill or a drain is permanent.
	RestartAfter *Seconds     `json:"restart_after_s,omitempty"`
	Disk         Disk         `json:"disk,omitempty"`
	Watcher      WatcherFault `json:"watcher,omitempty"`
	Duration     Seconds      `json:"duration_s,omitempty"`
	// OneWay makes a partition drop only the frames that Nodes send.
	OneWay bool `json:"one_way,omitempty"`
	// InboundOnly makes it drop only those that they receive.
	InboundOnly bool `json:"inbound_only,omitempty"`
	// Peers, if set, limits a partition to the links between them and Nodes.
	Peers []int `json:"peers,omitempty"`
	// LossFraction, if set, limits it to that share of the frames.
	LossFraction float64 `json:"loss_fraction,omitempty"`
	// Zones and PeerZones are empty after Parse, which adds their nodes to Nodes and Peers.
	Zones     []int `json:"zones,omitempty"`
	PeerZones []int `json:"peer_zones,omitempty"`
	// DevicesWait keeps the devices of a paused or partitioned node from reconnecting elsewhere.
	DevicesWait bool `json:"devices_wait,omitempty"`
	// DevicesWrite makes each of those devices write within reconnect_spread_s of the event's end.
	DevicesWrite bool `json:"devices_write,omitempty"`
	// DeviceFraction of the devices move once in a reconnect storm.
	DeviceFraction float64 `json:"device_fraction,omitempty"`
	// Factor scales the workload's rates, including that of the hot keys.
	Factor float64 `json:"factor,omitempty"`
	// Count is the number of nodes to add.
	Count int `json:"count,omitempty"`
	// External is set if something other than the benchmark injects the fault.
	External bool `json:"external,omitempty"`

	// These are the limits of Slow, or zero for none: the share of each 100 ms in which the
	// process runs, its bandwidth, and the delay of its syncs.
	CPUFraction  float64 `json:"cpu_fraction,omitempty"`
	LinkMegabits float64 `json:"link_mbit_s,omitempty"`
	SyncDelay    Seconds `json:"sync_delay_s,omitempty"`
	// FullDisk makes the syncs of a Slow node's replica log fail with ENOSPC.
	FullDisk bool `json:"full_disk,omitempty"`

	// Role replaces Nodes with one node that is selected just before the event.
	Role Role `json:"role,omitempty"`
	// selection is nil without a Role. Copies of the event share it.
	selection *selection
}

// IsFault reports whether the event targets nodes.
func (e *Event) IsFault() bool { return len(e.Nodes) > 0 || e.Role != "" }

// HasNode reports whether the event targets node.
func (e *Event) HasNode(node int) bool { return slices.Contains(e.ListNodes(), node) }

// StopsProcess reports whether the processes of the event's nodes end.
func (e *Event) StopsProcess() bool { return e.Action == Kill || e.Action == Drain }

// DisplacesDevices reports whether the devices of the event's nodes reconnect elsewhere.
func (e *Event) DisplacesDevices() bool {
	return e.StopsProcess() || ((e.Action == Pause || e.IsolatesNodes()) && !e.DevicesWait && e.Duration.Duration() > reconnectTimeout)
}

// HasResumption reports whether each device of the event's nodes writes after it, so that its time to resume is known.
func (e *Event) HasResumption() bool { return e.DisplacesDevices() || e.DevicesWrite }

// JustifiesExpulsion reports whether the store may expel the event's nodes.
func (e *Event) JustifiesExpulsion() bool {
	return e.IsFault() && len(e.Peers) == 0 && (e.Action != Pause || e.Duration.Duration() > harmlessPause)
}

// GetEnd returns the time at which the event ends or its nodes restart, or Forever.
func (e *Event) GetEnd() time.Duration {
	switch {
	case !e.StopsProcess():
		return (e.At + e.Duration).Duration()
	case e.RestartAfter == nil:
		return Forever
	default:
		return (e.At + *e.RestartAfter).Duration()
	}
}

// GetWindowEnd returns the end of the period that the report attributes to the event.
func (e *Event) GetWindowEnd() time.Duration { return (e.At + e.Duration).Duration() + windowTail }

// GetRestartWindow returns the period that follows the restart of the event's nodes.
// It is empty if they do not restart.
func (e *Event) GetRestartWindow() (start, end time.Duration) {
	if e.RestartAfter == nil {
		return 0, 0
	}
	return e.GetEnd(), e.GetEnd() + windowTail
}

// The results of FindWindow outside the windows of events.
const (
	Steady     = -1
	Restarting = -2
)

// FindWindow returns the index of the latest event whose window is open at the given
// time. Without one, it returns Restarting in the window of a restart, and else Steady.
func (w *Workload) FindWindow(at time.Duration) int {
	latest := Steady
	for index := range w.Events {
		event := &w.Events[index]
		if event.At.Duration() <= at && at < event.GetWindowEnd() && (latest < 0 || event.At >= w.Events[latest].At) {
			latest = index
		}
		if start, end := event.GetRestartWindow(); latest == Steady && start <= at && at < end {
			latest = Restarting
		}
	}
	return latest
}

// ListAddedNodes returns the nodes that the event with the given index adds.
func (w *Workload) ListAddedNodes(eventIndex int) []int {
	first := w.Nodes
	for _, event := range w.Events[:eventIndex] {
		first += event.Count
	}
	nodes := make([]int, w.Events[eventIndex].Count)
	for offset := range nodes {
		nodes[offset] = first + offset
	}
	return nodes
}

// Outage is a period in which no device connects to a node.
type Outage struct{ Start, End time.Duration }

// Contains reports whether at lies in the period.
func (o Outage) Contains(at time.Duration) bool { return o.Start <= at && at < o.End }

// ListOutages returns the outages of every node. Each ends rejoin_delay_s after
// its cause, as if a load balancer had waited for the node's health check.
func (w *Workload) ListOutages() [][]Outage {
	outages := make([][]Outage, w.CountAllNodes())
	for node := range w.StableNodes {
		outages[node] = []Outage{{Start: 0, End: Forever}}
	}
	for index := range w.Events {
		event := &w.Events[index]
		end := event.GetEnd()
		if end != Forever {
			end += w.RejoinDelay.Duration()
		}
		for _, node := range w.ListAddedNodes(index) {
			outages[node] = append(outages[node], Outage{Start: 0, End: end})
		}
		if event.DisplacesDevices() {
			for _, node := range event.ListNodes() {
				outages[node] = append(outages[node], Outage{Start: event.At.Duration(), End: end})
			}
		}
	}
	return outages
}

// GetRateFactor returns the product of the rate events that are active at the given time.
func (w *Workload) GetRateFactor(at time.Duration) float64 {
	factor := 1.0
	for index := range w.Events {
		if event := &w.Events[index]; event.Action == Rate && event.At.Duration() <= at && at < event.GetEnd() {
			factor *= event.Factor
		}
	}
	return factor
}
