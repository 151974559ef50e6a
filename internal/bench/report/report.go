// Package report defines the benchmark's report and builds it from
// measurements.
//
// An event's window runs from its start until 2 s after its duration. By its
// scheduled time, an operation belongs to the latest open window, or else to
// Restarts in the 2 s after a node's restart, or else to [Steady]. A recovery that
// outlasts its window therefore shows in Steady.
//
// An operation has stalled if it takes over 250 ms. One that has not succeeded
// 15 s after the traffic ends has failed, and its latency is [Never].
//
// CPU and memory include the load generators, the exit watchers and a peer's
// servers. An MB is 2^20 bytes. A peer's redundancy, expulsions and lookups are 0.
package report

import (
	"encoding/json"
	"math"
	"os"
	"strconv"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// Figure is a measurement that may be infinite, which JSON shows as null.
type Figure float64

// Never is the time that something took if it never happened.
var Never = Figure(math.Inf(1))

// MarshalJSON implements json.Marshaler.
func (f Figure) MarshalJSON() ([]byte, error) {
	if f == Never {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(f)*1e6)/1e6, 'f', -1, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (f *Figure) UnmarshalJSON(text []byte) error {
	*f = Never
	return json.Unmarshal(text, (*float64)(f))
}

// Report is the result of one run.
type Report struct {
	Name          string             `json:"name"`
	Target        string             `json:"target"`
	TargetOptions map[string]string  `json:"target_options,omitempty"`
	Interface     string             `json:"interface"`
	Durability    string             `json:"durability"`
	Machines      int                `json:"machines"`
	Workload      *workload.Workload `json:"workload"`

	// MachineSpeeds is set in a run on several machines.
	MachineSpeeds []MachineSpeed `json:"machine_speeds,omitempty"`

	// Aborted says why the run ended early. If that was during the traffic, the figures cover the
	// time before AbortedAtSeconds, and Events omits the later events.
	Aborted          string `json:"aborted,omitempty"`
	AbortedAtSeconds Figure `json:"aborted_at_s,omitempty"`

	// CheckedOps includes retries, the initial load and the final reads.
	CheckedOps        int64                       `json:"checked_ops"`
	Violations        int64                       `json:"violations"`
	ViolationsByClass map[history.Violation]int64 `json:"violations_by_class,omitempty"`
	ViolationExamples []string                    `json:"violation_examples,omitempty"`
	// UnreadableRecords counts the records without a final read.
	UnreadableRecords int64 `json:"unreadable_records"`
	// UnservedCalls lists the types of call that were tried on at least 10 records and never succeeded.
	UnservedCalls []string `json:"unserved_calls,omitempty"`
	// EvidenceDirectory has the evidence of a failed check: the report, the logs, and
	// every call on up to 1,000 of the affected records.
	EvidenceDirectory string `json:"evidence_directory,omitempty"`
	// UnfinishedOps and SupersededOps are the sums of FailedOps and SupersededOps over all windows.
	UnfinishedOps int64 `json:"unfinished_ops"`
	SupersededOps int64 `json:"superseded_ops"`
	// LostHandles were fenced without a takeover, deletion, drain or kill.
	LostHandles       int64         `json:"lost_handles"`
	LostHandlesByNode map[int]int64 `json:"lost_handles_by_node,omitempty"`
	// MissingHistories lists the nodes whose calls could not be checked or timed. The check
	// cannot see their acknowledged writes, duplicates, busy locks or refusals.
	MissingHistories []int `json:"missing_histories,omitempty"`
	// UnknownWrites counts the writes whose outcome the client never learned.
	UnknownWrites int64 `json:"unknown_writes"`
	// CallErrors counts the calls that returned any error but a fenced token or generation.
	CallErrors int64 `json:"call_errors"`
	// UntimedOps were in flight on a node when it was killed or cut off. They are still checked.
	UntimedOps int64 `json:"untimed_ops"`
	// StaleWrites counts the writes through replaced handles.
	StaleWrites int64 `json:"stale_writes"`
	// StaleWritesAccepted preceded the takeover, unless they are violations.
	StaleWritesAccepted int64 `json:"stale_writes_accepted"`

	Expulsions int `json:"expulsions"`
	// FalseExpulsions are of nodes without a fault, or with a pause of at most 250 ms.
	// They include SetupExpulsions, but not SlowOwnerExpulsions.
	FalseExpulsions int `json:"false_expulsions"`
	SetupExpulsions int `json:"false_expulsions_before_traffic"`
	// SlowOwnerExpulsions are of nodes, with or without a fault, that were too slow to hand their records over.
	SlowOwnerExpulsions int `json:"slow_owner_expulsions"`
	// MaxHops, Lookups and LookupRetries come from the nodes' counters.
	MaxHops       int    `json:"max_hops"`
	Lookups       uint64 `json:"lookups"`
	LookupRetries uint64 `json:"lookup_retries"`
	// DiskMBPerNode is measured after the traffic. PeakRSSMB is the largest sample of any process.
	DiskMBPerNode Figure `json:"disk_mb_per_node"`
	PeakRSSMB     Figure `json:"peak_rss_mb"`

	// Balancer is nil unless the workload has real_probe.
	Balancer *Balancer `json:"balancer,omitempty"`

	Steady Steady `json:"steady"`
	// Restarts covers the 2 s after each restart of a node, outside the windows of events.
	Restarts Traffic    `json:"restarts,omitzero"`
	Hot      Hot        `json:"hot"`
	Events   []Event    `json:"events"`
	Timeline []Interval `json:"timeline"`
}

// WriteFile writes the report as JSON.
func (r *Report) WriteFile(path string) error {
	encoded, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o600)
}

// MachineSpeed describes one machine that runs nodes.
type MachineSpeed struct {
	Index int   `json:"machine_index"`
	Nodes []int `json:"nodes"`
	Cores int   `json:"cores"`
	// SHA256MBPerSecond is measured on all cores together, before the cluster starts.
	SHA256MBPerSecond Figure `json:"sha256_mb_per_s"`
	// BusyCores and StolenCores are means over the traffic, as in Steady.
	BusyCores   Figure `json:"busy_cores"`
	StolenCores Figure `json:"stolen_cores"`
}

// Latency is a distribution in microseconds.
type Latency struct {
	Count int64  `json:"count"`
	P50   Figure `json:"p50"`
	P99   Figure `json:"p99"`
	P999  Figure `json:"p999"`
	Max   Figure `json:"max"`
}

// ByClass has one value for each class of operation. All excludes Unlock, and
// Lock is a part of Write and Remote.
type ByClass[Value any] struct {
	All      Value `json:"all"`
	Read     Value `json:"read"`
	Write    Value `json:"write"`
	Takeover Value `json:"takeover"`
	Remote   Value `json:"remote"`
	Create   Value `json:"create"`
	Hot      Value `json:"hot"`
	Lock     Value `json:"lock"`
	Unlock   Value `json:"unlock"`
	// Connected is the part of Read and Write that was scheduled after its connection's takeover had ended.
	Connected Value `json:"connected"`
	// OfflineTakeover is the part of Takeover that is the first of one of the workload's offline records.
	OfflineTakeover Value `json:"offline_takeover"`
}

// Latencies has one distribution for each class of operation.
type Latencies = ByClass[Latency]

// Traffic describes the operations that were scheduled in one window.
type Traffic struct {
	// The offered rates count the scheduled operations. The others count those of them
	// that completed by 1 s after the end of the traffic.
	OfferedOpsPerSecond   Figure `json:"offered_ops_per_s"`
	OpsPerSecond          Figure `json:"ops_per_s"`
	OfferedMovesPerSecond Figure `json:"offered_moves_per_s"`
	MovesPerSecond        Figure `json:"moves_per_s"`
	// ConnectedOpsPerSecond is the part of OpsPerSecond in ByClass.Connected.
	ConnectedOpsPerSecond Figure `json:"connected_ops_per_s"`
	// LocalFraction is the share that an existing handle served at the first attempt, without hot keys.
	LocalFraction Figure `json:"local_fraction"`
	FailedOps     int64  `json:"failed_ops"`
	// SupersededOps were refused because the device had left. They are not completed,
	// and count in latencies only if they stalled.
	SupersededOps int64 `json:"superseded_ops"`
	// Retries includes an embedded acquire's repeated lookups.
	Retries int64 `json:"retries"`
	// OneAttemptTakeoverFraction is the share of takeovers without any retry.
	OneAttemptTakeoverFraction Figure `json:"one_attempt_takeover_fraction"`
	// Latency runs from the scheduled time, so it includes retries and up to 1 ms in the
	// generator. ServiceTime runs from the first call.
	Latency     Latencies      `json:"latency_us"`
	ServiceTime Latencies      `json:"service_time_us"`
	StalledOps  ByClass[int64] `json:"stalled_ops"`
	// MeanTakeover divides the mean latency of the takeovers that were not superseded. SlowestTakeovers
	// has the slowest one of each of the ten slowest nodes. Both omit the last 2 s of a killed node.
	MeanTakeover     Stages     `json:"mean_takeover_us"`
	SlowestTakeovers []Takeover `json:"slowest_takeovers,omitempty"`
}

// Steady describes the time outside the windows of events and restarts.
type Steady struct {
	Seconds         Figure `json:"duration_s"`
	OpsPerCPUSecond Figure `json:"ops_per_cpu_s"`
	CoresPerNode    Figure `json:"cores_per_node"`
	// BusyCoresPerMachine is the mean over the machines that run nodes. It includes the kernel and all
	// other programs. StolenCoresPerMachine is what their hypervisors withheld. Both are 0 on macOS.
	BusyCoresPerMachine   Figure `json:"busy_cores_per_machine"`
	StolenCoresPerMachine Figure `json:"stolen_cores_per_machine"`
	// The figures of the leader and the voters include those processes' own load.
	LeaderCores   Figure `json:"leader_cores"`
	CoresPerVoter Figure `json:"cores_per_voter"`
	RSSMBPerVoter Figure `json:"rss_mb_per_voter"`
	RSSMBPerNode  Figure `json:"rss_mb_per_node"`
	Traffic
}

// Hot describes the hot keys over the whole run.
type Hot struct {
	OfferedOps   int64 `json:"offered_ops"`
	CompletedOps int64 `json:"completed_ops"`
	// MovesPerSecond counts the moves that no acquire asked for.
	MovesPerSecond Figure `json:"moves_per_s"`
	// OfferedByNode and CompletedByNode show whether any node starved.
	OfferedByNode   []int64 `json:"offered_ops_by_node"`
	CompletedByNode []int64 `json:"completed_ops_by_node"`
}

// Event describes the effects of one event.
type Event struct {
	// Index is that in the workload's events.
	Index            int             `json:"index"`
	Action           workload.Action `json:"action"`
	Nodes            []int           `json:"nodes,omitempty"`
	AtSeconds        Figure          `json:"at_s"`
	WindowEndSeconds Figure          `json:"window_end_s"`
	// HitsLeader and HitsVoter say whether one of Nodes had that role. They are false for
	// the nodes of an externally killed machine, which loses its samples.
	HitsLeader bool `json:"hits_leader"`
	HitsVoter  bool `json:"hits_voter"`
	// DisplacedDevices were on a node that was killed or drained, or paused or cut off for
	// over a second. They schedule nothing until they reconnect elsewhere.
	DisplacedDevices int `json:"displaced_devices"`
	// ResumeSeconds ends when the last of them has a write acknowledged. After a fault
	// of every node, it includes the workload's rejoin delay. With devices_write, it and its
	// quantiles cover the devices that waited, and include the event's duration.
	ResumeSeconds Figure `json:"resume_s"`
	// MaxStallSeconds is the latency of the slowest operation in the window.
	MaxStallSeconds Figure `json:"max_stall_s"`
	// ResumeP50Seconds and ResumeP99Seconds are quantiles of the times whose maximum is ResumeSeconds.
	ResumeP50Seconds Figure `json:"resume_p50_s"`
	ResumeP99Seconds Figure `json:"resume_p99_s"`
	// SlowestNodes are the ten nodes on which a displaced device resumed last, the latest first.
	SlowestNodes []NodeResumption `json:"slowest_nodes,omitempty"`
	// StalledFraction is the share of all records that stalled, with displaced devices except
	// in a drain. If that gives more, it is extrapolated from the writes of the worst 250 ms.
	StalledFraction Figure `json:"stalled_fraction"`
	// StalledLookupFraction is the share that stalled of the other records that were taken
	// over, created or used by key in the worst 250 ms.
	StalledLookupFraction Figure `json:"stalled_lookup_fraction"`
	// UnaffectedP99 covers the records whose owner and home had no fault, without hot keys.
	// In a storm, it covers those that did not move.
	UnaffectedP99 Figure `json:"unaffected_p99_us"`
	// LowStealUnaffectedP99 is the same for the callers on machines whose hypervisor withheld under a fifth of their time
	// during the traffic. It and ByMachine are set in a run on several machines.
	LowStealUnaffectedP99 Figure          `json:"low_steal_unaffected_p99_us,omitempty"`
	ByMachine             []MachineEffect `json:"by_machine,omitempty"`
	// RedundancyRestoredSeconds ends when every partition has three live copies again, for
	// which the run waits up to 30 s. Of several kills of all machines, only the last has one.
	RedundancyRestoredSeconds Figure `json:"redundancy_restored_s"`
	// HealthySeconds ends when the status of every stable node is healthy, lists no draining member, and stays so until
	// the next fault. Only a workload with stable_nodes has it.
	HealthySeconds *Figure `json:"healthy_s,omitempty"`
	// TakeoversPerSecond counts those that ended during the event's duration.
	TakeoversPerSecond Figure `json:"takeovers_per_s"`
	// GoodputPerSecond does the same for all operations that succeeded.
	GoodputPerSecond Figure `json:"goodput_ops_per_s"`
	// ConnectedGoodputPerSecond and ConnectedP99 cover the operations in ByClass.Connected during the same time,
	// or until ResumeSeconds if that is longer, whatever their window.
	ConnectedGoodputPerSecond Figure `json:"connected_goodput_ops_per_s"`
	ConnectedP99              Figure `json:"connected_p99_us"`
	// ReadySeconds is the longest time from the restart of one of Nodes until it was ready, or 0 without a restart.
	ReadySeconds Figure `json:"ready_s"`
	// BacklogDrainedSeconds counts from the end of the event's duration until at most 100 ms
	// of the load is outstanding. It is Never if part of the backlog never succeeded.
	BacklogDrainedSeconds Figure `json:"backlog_drained_s"`
	// LatencyNormalSeconds counts from the same time until two consecutive seconds have a normal p99,
	// which is at most twice that before the first event.
	LatencyNormalSeconds Figure `json:"latency_normal_s"`
	// Unowned is nil unless the event targets nodes.
	Unowned *Unowned `json:"unowned,omitempty"`
	Traffic
}

// NodeResumption describes the displaced devices whose first acknowledged write was on one node.
type NodeResumption struct {
	Node          int    `json:"node"`
	Devices       int64  `json:"devices"`
	ResumeSeconds Figure `json:"resume_s"`
}

// MachineEffect has the figures of an Event for the callers on one machine.
type MachineEffect struct {
	Index          int    `json:"machine_index"`
	ResumedDevices int64  `json:"resumed_devices"`
	ResumeSeconds  Figure `json:"resume_s"`
	UnaffectedP99  Figure `json:"unaffected_p99_us"`
}

// Unowned describes the records that the nodes of an event did not own.
type Unowned struct {
	// NormalSeconds counts from the start of the event until both of their p99s stay normal.
	NormalSeconds       Figure   `json:"normal_s"`
	BaselineP99         Figure   `json:"baseline_p99_us"`
	BaselineTakeoverP99 Figure   `json:"baseline_takeover_p99_us"`
	P99BySecond         []Figure `json:"p99_us_by_second"`
	TakeoverP99BySecond []Figure `json:"takeover_p99_us_by_second"`
}

// Interval is 100 ms of the run. Offered operations, failures and latencies
// belong to it by their scheduled time, and the other rates by their end.
type Interval struct {
	AtSeconds             Figure `json:"at_s"`
	OfferedOpsPerSecond   Figure `json:"offered_ops_per_s"`
	OpsPerSecond          Figure `json:"ops_per_s"`
	MovesPerSecond        Figure `json:"moves_per_s"`
	FailedOps             int64  `json:"failed_ops"`
	P50                   Figure `json:"p50_us"`
	P99                   Figure `json:"p99_us"`
	Max                   Figure `json:"max_us"`
	TakeoverP99           Figure `json:"takeover_p99_us"`
	ConnectedOpsPerSecond Figure `json:"connected_ops_per_s"`
	ConnectedP99          Figure `json:"connected_p99_us"`
	BacklogOps            int64  `json:"backlog_ops"`
	Cores                 Figure `json:"cores"`
	BusyCoresPerMachine   Figure `json:"busy_cores_per_machine"`
	RSSMBPerNode          Figure `json:"rss_mb_per_node"`
	Nodes                 int    `json:"nodes"`
	IsDegraded            bool   `json:"degraded"`
}
