package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// The limits follow from the field widths of schedules and histories.
const (
	maxNodeCount   = 10_000
	maxRecordCount = 1_000_000_000
	maxCallerCount = 1_000_000
	maxEventCount  = 4000
	maxValueBytes  = 1 << 20
	maxSeconds     = 86_400
	maxRate        = 1e9
)

func checkRange[Number int | float64 | Seconds](name string, value, lowest, highest Number) error {
	if value < lowest || value > highest {
		return fmt.Errorf("%s is %.10g, expected %.10g to %.10g", name, float64(value), float64(lowest), float64(highest))
	}
	return nil
}

func (w *Workload) validate() error {
	problems := []error{
		checkRange("nodes", w.Nodes, 1, maxNodeCount),
		checkRange("nodes_per_zone", w.NodesPerZone, 1, maxNodeCount),
		checkRange("stable_nodes", w.StableNodes, 0, max(0, w.Nodes-1)),
		checkRange("records", w.Records, 1, maxRecordCount),
		checkRange("offline_records", w.OfflineRecords, 0, maxRecordCount),
		checkRange("value_bytes.min", w.ValueBytes.Min, 1, maxValueBytes),
		checkRange("value_bytes.max", w.ValueBytes.Max, w.ValueBytes.Min, maxValueBytes),
		checkRange("duration_s", w.Duration, 0.001, maxSeconds),
		checkRange("ops_per_s", w.OpsPerSecond, 0, maxRate),
		checkRange("write_fraction", w.WriteFraction, 0, 1),
		checkRange("write_mix.update", w.WriteMix.Update, 0, maxRate),
		checkRange("write_mix.increment", w.WriteMix.Increment, 0, maxRate),
		checkRange("write_mix.lock", w.WriteMix.Lock, 0, maxRate),
		checkRange("zipf_exponent", w.ZipfExponent, 0, 10),
		checkRange("moves_per_s (part of ops_per_s)", w.MovesPerSecond, 0, max(0, w.OpsPerSecond)),
		checkRange("disconnects_per_s (part of ops_per_s, as is moves_per_s)", w.DisconnectsPerSecond, 0, max(0, w.OpsPerSecond-w.MovesPerSecond)),
		checkRange("idle_release_s", w.IdleRelease, 0, maxSeconds),
		checkRange("move_back_fraction", w.MoveBackFraction, 0, 1),
		checkRange("stale_writer_fraction", w.StaleWriterFraction, 0, 1),
		checkRange("remote_op_fraction", w.RemoteOpFraction, 0, 1),
		checkRange("request_id_fraction", w.RequestIDFraction, 0, 1),
		checkRange("contended_lock_fraction", w.ContendedLockFraction, 0, 1),
		checkRange("call_deadline_s", w.CallDeadline, 0, maxSeconds),
		checkRange("closed_loop_callers", w.ClosedLoopCallers, 0, maxCallerCount),
		checkRange("host_messages_per_s", w.HostMessagesPerSecond, 0, maxRate),
		checkRange("churn_per_s", w.ChurnPerSecond, 0, maxRate),
		checkRange("reconnect_spread_s", w.ReconnectSpread, 0, maxSeconds),
		checkRange("rejoin_delay_s", w.RejoinDelay, 0, maxSeconds),
		checkRange("the number of events", len(w.Events), 0, maxEventCount),
	}
	if w.Name == "" {
		problems = append(problems, errors.New("name is empty"))
	}
	if !slices.Contains([]Balancer{"", RandomBalancer, LeastConnections}, w.Balancer) {
		problems = append(problems, fmt.Errorf("balancer is %q, expected random or leastconn", w.Balancer))
	}
	if *w.WriteMix == (WriteMix{}) {
		problems = append(problems, errors.New("write_mix has no positive weight"))
	}
	if w.ClosedLoopCallers > 0 && (w.MovesPerSecond > 0 || w.ChurnPerSecond > 0 || w.DisconnectsPerSecond > 0 || len(w.Events) > 0 || w.RealProbe) {
		problems = append(problems, errors.New("closed_loop_callers cannot be combined with moves_per_s, churn_per_s, disconnects_per_s or events, or with real_probe"))
	}
	if w.StableNodes == 1 || w.StableNodes > 0 && (w.ClosedLoopCallers > 0 || w.HotKeys != HotKeys{}) {
		problems = append(problems, errors.New("stable_nodes must be at least 2, and cannot be combined with closed_loop_callers or hot_keys"))
	}
	if w.DisconnectsPerSecond > 0 && w.OfflineRecords == 0 {
		problems = append(problems, errors.New("disconnects_per_s requires offline_records"))
	}
	if w.PacedAccepts && !w.GoroutinePerDevice {
		problems = append(problems, errors.New("paced_accepts requires goroutine_per_device"))
	}
	if w.HotKeys != (HotKeys{}) {
		problems = append(problems,
			checkRange("hot_keys.count", w.HotKeys.Count, 1, maxRecordCount),
			checkRange("hot_keys.nodes", w.HotKeys.Nodes, 1, w.Nodes),
			checkRange("hot_keys.ops_per_s", w.HotKeys.OpsPerSecond, 0, maxRate),
			checkRange("hot_keys.write_fraction", w.HotKeys.WriteFraction, 0, 1))
	}
	if holder := w.HotKeys.Holder; holder != nil {
		problems = append(problems, checkRange("hot_keys.holder", *holder, 0, w.Nodes-1))
	}
	if err := errors.Join(problems...); err != nil {
		return err
	}
	return w.validateEvents()
}

func (w *Workload) validateEvents() error {
	for _, validateEvent := range []func(int) error{w.expandZones, w.validateEventFields, w.validateEventNodes, w.validatePartition} {
		for index := range w.Events {
			if err := validateEvent(index); err != nil {
				return fmt.Errorf("events[%d]: %w", index, err)
			}
		}
	}
	return checkRange("the number of nodes after add_nodes", w.CountAllNodes(), 1, maxNodeCount)
}

// These name groups of fields, of which an event may need one.
const (
	targetFields = "nodes or role"
	peerFields   = "peers or peer_zones"
	limitFields  = "cpu_fraction, link_mbit_s, sync_delay_s or full_disk"
)

// actionFields lists the fields that each action requires and allows.
var actionFields = map[Action]struct{ required, optional []string }{
	Kill:           {[]string{targetFields}, []string{"restart_after_s", "disk", "watcher", "external"}},
	Pause:          {[]string{targetFields, "duration_s"}, []string{"devices_wait", "devices_write", "external"}},
	Partition:      {[]string{targetFields, "duration_s"}, []string{"one_way", "inbound_only", peerFields, "loss_fraction", "devices_wait", "devices_write", "external"}},
	Drain:          {[]string{targetFields}, []string{"restart_after_s", "disk"}},
	ReconnectStorm: {[]string{"device_fraction"}, []string{"duration_s"}},
	Rate:           {[]string{"duration_s", "factor"}, nil},
	PollStatus:     {[]string{"duration_s"}, nil},
	AddNodes:       {[]string{"count"}, nil},
	Slow:           {[]string{targetFields, "duration_s", limitFields}, nil},
}

func (w *Workload) validateEventFields(index int) error {
	event := &w.Events[index]
	fields, found := actionFields[event.Action]
	if !found {
		return fmt.Errorf("action is %q, expected kill, pause, partition, drain, slow, reconnect_storm, rate, poll_status or add_nodes", event.Action)
	}
	for _, field := range []struct {
		name  string
		isSet bool
	}{
		{limitFields, event.CPUFraction != 0 || event.LinkMegabits != 0 || event.SyncDelay != 0 || event.FullDisk}, {"devices_wait", event.DevicesWait},
		{targetFields, event.IsFault()}, {"restart_after_s", event.RestartAfter != nil}, {"disk", event.Disk != ""},
		{"duration_s", event.Duration != 0}, {"one_way", event.OneWay}, {"device_fraction", event.DeviceFraction != 0},
		{"factor", event.Factor != 0}, {"count", event.Count != 0}, {"external", event.External}, {"watcher", event.Watcher != ""},
		{"inbound_only", event.InboundOnly}, {peerFields, len(event.Peers) > 0}, {"loss_fraction", event.LossFraction != 0},
		{"devices_write", event.DevicesWrite},
	} {
		isRequired := slices.Contains(fields.required, field.name)
		if isRequired && !field.isSet {
			return fmt.Errorf("action %q requires %s", event.Action, field.name)
		}
		if field.isSet && !isRequired && !slices.Contains(fields.optional, field.name) {
			return fmt.Errorf("action %q does not take %s", event.Action, field.name)
		}
	}
	if event.Watcher != "" && (event.External || event.Watcher != WatcherKill && event.Watcher != WatcherFreeze) {
		return fmt.Errorf("watcher is %q, expected kill or freeze in an event that is not external", event.Watcher)
	}
	if event.DevicesWrite && !event.DevicesWait {
		return errors.New("devices_write requires devices_wait")
	}
	if !slices.Contains([]Disk{"", DiskKeep, DiskWipe, DiskStale}, event.Disk) {
		return fmt.Errorf("disk is %q, expected keep, wipe or stale", event.Disk)
	}
	if !slices.Contains([]Role{"", Leader, Voter, Other}, event.Role) {
		return fmt.Errorf("role is %q, expected leader, voter or other", event.Role)
	}
	if event.Role != "" && (len(event.Nodes) > 0 || event.External) {
		return errors.New("role cannot be combined with nodes or external")
	}
	problems := []error{
		checkRange("cpu_fraction", cmp.Or(event.CPUFraction, 1), 0.01, 1),
		checkRange("link_mbit_s", cmp.Or(event.LinkMegabits, 1), 0.01, maxRate),
		checkRange("sync_delay_s", event.SyncDelay, 0, maxSeconds),
		checkRange("at_s", event.At, 0, w.Duration),
		checkRange("duration_s", event.Duration, 0, maxSeconds),
		checkRange("device_fraction", event.DeviceFraction, 0, 1),
		checkRange("count", event.Count, 0, maxNodeCount),
	}
	if event.Action == Rate {
		problems = append(problems, checkRange("factor", event.Factor, 0.001, 1000))
	}
	if event.RestartAfter != nil {
		problems = append(problems, checkRange("restart_after_s", *event.RestartAfter, 0, maxSeconds))
	}
	return errors.Join(problems...)
}

// validateEventNodes checks that the event's nodes are running when it begins.
func (w *Workload) validateEventNodes(index int) error {
	event := &w.Events[index]
	for position, node := range event.Nodes {
		if err := checkRange(fmt.Sprintf("nodes[%d]", position), node, 0, w.CountAllNodes()-1); err != nil {
			return err
		}
		if slices.Contains(event.Nodes[:position], node) {
			return fmt.Errorf("nodes lists node %d twice", node)
		}
		if err := w.checkRunning(index, node); err != nil {
			return err
		}
	}
	return nil
}

// checkRunning returns an error unless node runs when the event of the given index begins.
func (w *Workload) checkRunning(index, node int) error {
	event := &w.Events[index]
	for otherIndex := range w.Events {
		other := &w.Events[otherIndex]
		if other.Count > 0 && other.At >= event.At && slices.Contains(w.ListAddedNodes(otherIndex), node) {
			return fmt.Errorf("at_s is %v, but events[%d] adds node %d only at %v", event.At, otherIndex, node, other.At)
		}
		if otherIndex != index && other.hasStoppedNodes(event.At) && other.HasNode(node) {
			return fmt.Errorf("at_s is %v, but events[%d] has stopped node %d by then", event.At, otherIndex, node)
		}
	}
	return nil
}

func (e *Event) hasStoppedNodes(at Seconds) bool {
	return e.StopsProcess() && e.At <= at && at.Duration() < e.GetEnd()
}
