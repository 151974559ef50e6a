// Package workload defines the benchmark's workload file, and the facts that
// follow from it alone.
package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/roamkv/roamkv/internal/support/textfile"
)

// Seconds is a time or duration in a workload file.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Workload describes a cluster, its traffic and its faults. docs/benchmark.md
// documents every field.
type Workload struct {
	Name                string    `json:"name"`
	Seed                int64     `json:"seed"`
	Nodes               int       `json:"nodes"`
	NodesPerZone        int       `json:"nodes_per_zone"`
	Records             int       `json:"records"`
	ValueBytes          ByteRange `json:"value_bytes"`
	Duration            Seconds   `json:"duration_s"`
	OpsPerSecond        float64   `json:"ops_per_s"`
	WriteFraction       float64   `json:"write_fraction"`
	WriteMix            *WriteMix `json:"write_mix"`
	ZipfExponent        float64   `json:"zipf_exponent"`
	MovesPerSecond      float64   `json:"moves_per_s"`
	MoveBackFraction    float64   `json:"move_back_fraction"`
	StaleWriterFraction float64   `json:"stale_writer_fraction"`
	RemoteOpFraction    float64   `json:"remote_op_fraction"`
	ChurnPerSecond      float64   `json:"churn_per_s"`
	ReconnectSpread     Seconds   `json:"reconnect_spread_s"`
	RejoinDelay         Seconds   `json:"rejoin_delay_s"`
	HotKeys             HotKeys   `json:"hot_keys"`
	Events              []Event   `json:"events"`
	// StableNodes, if positive, is the number of first nodes that store the records and get no devices. All others are ephemeral.
	StableNodes int `json:"stable_nodes,omitempty"`
	// OfflineRecords are written before the traffic, and belong to no connected device.
	OfflineRecords int `json:"offline_records,omitempty"`
	// DisconnectsPerSecond is the rate at which a device goes offline and a random offline one connects.
	DisconnectsPerSecond float64 `json:"disconnects_per_s,omitempty"`
	// IdleRelease is that setting of every roamkv node, or 0 for its default. Other stores ignore it.
	IdleRelease Seconds `json:"idle_release_s,omitempty"`
	// Balancer selects the node of each connection. LeastConnections ignores MoveBackFraction.
	Balancer Balancer `json:"balancer,omitempty"`
	// RealProbe makes the balancer check each node's probe during the traffic, and obey it as deploy/haproxy/haproxy.cfg does.
	RealProbe bool `json:"real_probe,omitempty"`
	// SeparateTakeoverCalls makes a takeover's acquire, read and write three calls.
	SeparateTakeoverCalls bool `json:"separate_takeover_calls,omitempty"`
	// RequestIDFraction is the share of increments that have a request id and are repeated.
	RequestIDFraction float64 `json:"request_id_fraction"`
	// ContendedLockFraction is the share of locks that a second holder tries to take.
	ContendedLockFraction float64 `json:"contended_lock_fraction"`
	// GoroutinePerDevice runs the operations of each connection one at a time.
	GoroutinePerDevice bool `json:"goroutine_per_device,omitempty"`
	// PacedAccepts makes each node wait for the store's capacity before it accepts a connection.
	PacedAccepts bool `json:"paced_accepts,omitempty"`
	// CallDeadline, if positive, is the deadline of each call of the traffic. For a
	// network client, of any store, it begins when the client's queue has space.
	CallDeadline        Seconds `json:"call_deadline_s,omitempty"`
	RetryWithoutBackoff bool    `json:"retry_without_backoff,omitempty"`
	// ClosedLoopCallers are spread over the nodes, in addition to OpsPerSecond.
	// Each starts an operation as soon as its previous one has ended.
	ClosedLoopCallers int `json:"closed_loop_callers,omitempty"`
	// LeaseReads is that setting of every roamkv node. Other stores ignore it.
	LeaseReads bool `json:"lease_reads,omitempty"`
	// HostMessagesPerSecond is the rate of each node's own network traffic, which does not use the store.
	HostMessagesPerSecond float64 `json:"host_messages_per_s,omitempty"`
}

// ByteRange bounds a log-uniform distribution of sizes.
type ByteRange struct {
	Min int `json:"min"`
	Max int `json:"max"`
}

// WriteMix holds the relative weights of the kinds of writes.
type WriteMix struct {
	Update    float64 `json:"update"`
	Increment float64 `json:"increment"`
	Lock      float64 `json:"lock"`
}

// HotKeys describes records that the first Nodes nodes all use by key.
type HotKeys struct {
	Count         int     `json:"count"`
	Nodes         int     `json:"nodes"`
	OpsPerSecond  float64 `json:"ops_per_s"`
	WriteFraction float64 `json:"write_fraction"`
	// Holder, if set, is the node that acquires the records before the traffic,
	// so that an event can name their owner.
	Holder *int `json:"holder,omitempty"`
}

// ReadFile reads and validates the workload file at path.
func ReadFile(path string) (*Workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	workload, err := Parse(file)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return workload, nil
}

// Parse reads and validates a workload, and fills in its defaults.
func Parse(input io.Reader) (*Workload, error) {
	text, err := textfile.Decode(input)
	if err != nil {
		return nil, err
	}
	if err := checkRequiredFields(text); err != nil {
		return nil, addLineNumber(err, text)
	}
	workload := &Workload{
		Seed: 1, NodesPerZone: 1, ValueBytes: ByteRange{Min: 1024, Max: 1024},
		WriteFraction: 0.5, ReconnectSpread: 1, RejoinDelay: 3, RequestIDFraction: 0.01, ContendedLockFraction: 0.02,
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(workload); err != nil {
		return nil, addLineNumber(err, text)
	}
	if err := checkIgnoredValues(text); err != nil {
		return nil, err
	}
	if workload.WriteMix == nil {
		workload.WriteMix = &WriteMix{Update: 0.4, Increment: 0.5, Lock: 0.1}
	}
	workload.PrepareSelections()
	if err := workload.validate(); err != nil {
		return nil, err
	}
	return workload, nil
}

func checkRequiredFields(text []byte) error {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(text, &fields); err != nil {
		return err
	}
	for _, name := range []string{"name", "nodes", "records", "duration_s", "ops_per_s"} {
		if fields[name] == nil {
			return fmt.Errorf("the required field %q is missing", name)
		}
	}
	return nil
}

func addLineNumber(err error, text []byte) error {
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: invalid JSON: %w", findLine(text, syntaxError.Offset), err)
	}
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if typeError.Field == "" {
			return fmt.Errorf("expected a JSON object, found %s", typeError.Value)
		}
		return fmt.Errorf("line %d: field %q: expected %s, found %s",
			findLine(text, typeError.Offset), typeError.Field, typeError.Type.Kind(), typeError.Value)
	}
	return err
}

// CountAllNodes returns the number of nodes, including those that events add.
func (w *Workload) CountAllNodes() int {
	count := w.Nodes
	for _, event := range w.Events {
		count += event.Count
	}
	return count
}

// CountStableNodes returns the number of nodes, from node 0, with which the cluster is created.
func (w *Workload) CountStableNodes() int { return cmp.Or(w.StableNodes, w.Nodes) }

// IsEphemeral reports whether node stores nothing.
func (w *Workload) IsEphemeral(node int) bool { return w.StableNodes > 0 && node >= w.StableNodes }

// CountDeviceNodes returns the number of nodes that have devices at the start. They follow StableNodes, and take the devices in turn.
func (w *Workload) CountDeviceNodes() int { return w.Nodes - w.StableNodes }

// CountZones returns the number of zones before any event adds nodes.
func (w *Workload) CountZones() int { return (w.Nodes + w.NodesPerZone - 1) / w.NodesPerZone }

// GetZone returns the name of the zone of node.
func (w *Workload) GetZone(node int) string { return "zone-" + strconv.Itoa(node/w.NodesPerZone) }

// GetRemoteRate returns the operations per second that are issued where their
// device is not connected.
func (w *Workload) GetRemoteRate() float64 {
	return min(w.OpsPerSecond*w.RemoteOpFraction, w.OpsPerSecond-w.MovesPerSecond-w.DisconnectsPerSecond)
}

// GetLocalRate returns the operations per second that use an existing handle:
// the part of ops_per_s that is not a takeover, remote, a deletion or a creation.
func (w *Workload) GetLocalRate() float64 {
	return max(0, w.OpsPerSecond-w.MovesPerSecond-w.DisconnectsPerSecond-w.GetRemoteRate()-2*w.ChurnPerSecond)
}

// GetPeakStormRate returns the takeovers per second of the fastest reconnect storm.
func (w *Workload) GetPeakStormRate() float64 {
	var peak float64
	for _, event := range w.Events {
		if event.Action == ReconnectStorm && event.Duration > 0 {
			peak = max(peak, event.DeviceFraction*float64(w.Records)/float64(event.Duration))
		}
	}
	return peak
}
