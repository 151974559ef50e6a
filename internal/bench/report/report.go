// Package report defines the benchmark's report and builds it from
// measurements. docs/benchmark.md defines every figure.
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

	CheckedOps        int64                       `json:"checked_ops"`
	Violations        int64                       `json:"violations"`
	ViolationsByClass map[history.Violation]int64 `json:"violations_by_class,omitempty"`
	ViolationExamples []string                    `json:"violation_examples,omitempty"`
	UnreadableRecords int64                       `json:"unreadable_records"`
	// UnservedCalls lists the types of call that never succeeded.
	UnservedCalls []string `json:"unserved_calls,omitempty"`
	// EvidenceDirectory is where this machine kept the evidence of a failed check.
	EvidenceDirectory string `json:"evidence_directory,omitempty"`
	// UnfinishedOps and SupersededOps are sums over all windows.
	UnfinishedOps int64 `json:"unfinished_ops"`
	SupersededOps int64 `json:"superseded_ops"`
	LostHandles   int64 `json:"lost_handles"`
	// MissingHistories lists the nodes whose calls could not be checked or timed.
	MissingHistories []int `json:"missing_histories,omitempty"`
	UnknownWrites    int64 `json:"unknown_writes"`
	// CallErrors counts the calls that returned any error but a fenced token or generation.
	CallErrors  int64 `json:"call_errors"`
	UntimedOps  int64 `json:"untimed_ops"`
	StaleWrites int64 `json:"stale_writes"`
	// StaleWritesAccepted preceded the takeover, unless they are violations.
	StaleWritesAccepted int64 `json:"stale_writes_accepted"`

	Expulsions      int    `json:"expulsions"`
	FalseExpulsions int    `json:"false_expulsions"`
	SetupExpulsions int    `json:"false_expulsions_before_traffic"`
	MaxHops         int    `json:"max_hops"`
	Lookups         uint64 `json:"lookups"`
	LookupRetries   uint64 `json:"lookup_retries"`
	DiskMBPerNode   Figure `json:"disk_mb_per_node"`
	PeakRSSMB       Figure `json:"peak_rss_mb"`

	Steady   Steady     `json:"steady"`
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
}

// Latencies has one distribution for each class of operation.
type Latencies = ByClass[Latency]

// Traffic describes the operations that were scheduled in one window.
type Traffic struct {
	OfferedOpsPerSecond   Figure `json:"offered_ops_per_s"`
	OpsPerSecond          Figure `json:"ops_per_s"`
	OfferedMovesPerSecond Figure `json:"offered_moves_per_s"`
	MovesPerSecond        Figure `json:"moves_per_s"`
	LocalFraction         Figure `json:"local_fraction"`
	FailedOps             int64  `json:"failed_ops"`
	SupersededOps         int64  `json:"superseded_ops"`
	Retries               int64  `json:"retries"`
	// OneAttemptTakeoverFraction is the share of takeovers without any retry.
	OneAttemptTakeoverFraction Figure         `json:"one_attempt_takeover_fraction"`
	Latency                    Latencies      `json:"latency_us"`
	ServiceTime                Latencies      `json:"service_time_us"`
	StalledOps                 ByClass[int64] `json:"stalled_ops"`
}

// Steady describes the time outside the windows of events.
type Steady struct {
	Seconds         Figure `json:"duration_s"`
	OpsPerCPUSecond Figure `json:"ops_per_cpu_s"`
	CoresPerNode    Figure `json:"cores_per_node"`
	LeaderCores     Figure `json:"leader_cores"`
	CoresPerVoter   Figure `json:"cores_per_voter"`
	RSSMBPerVoter   Figure `json:"rss_mb_per_voter"`
	RSSMBPerNode    Figure `json:"rss_mb_per_node"`
	Traffic
}

// Hot describes the hot keys over the whole run.
type Hot struct {
	OfferedOps     int64  `json:"offered_ops"`
	CompletedOps   int64  `json:"completed_ops"`
	MovesPerSecond Figure `json:"moves_per_s"`
	// OfferedByNode and CompletedByNode show whether any node starved.
	OfferedByNode   []int64 `json:"offered_ops_by_node"`
	CompletedByNode []int64 `json:"completed_ops_by_node"`
}

// Event describes the effects of one event.
type Event struct {
	Action                    workload.Action `json:"action"`
	Nodes                     []int           `json:"nodes,omitempty"`
	AtSeconds                 Figure          `json:"at_s"`
	WindowEndSeconds          Figure          `json:"window_end_s"`
	HitsLeader                bool            `json:"hits_leader"`
	HitsVoter                 bool            `json:"hits_voter"`
	DisplacedDevices          int             `json:"displaced_devices"`
	ResumeSeconds             Figure          `json:"resume_s"`
	MaxStallSeconds           Figure          `json:"max_stall_s"`
	StalledFraction           Figure          `json:"stalled_fraction"`
	StalledLookupFraction     Figure          `json:"stalled_lookup_fraction"`
	UnaffectedP99             Figure          `json:"unaffected_p99_us"`
	RedundancyRestoredSeconds Figure          `json:"redundancy_restored_s"`
	// TakeoversPerSecond counts those that ended during the event's duration.
	TakeoversPerSecond Figure `json:"takeovers_per_s"`
	// GoodputPerSecond does the same for all operations that succeeded.
	GoodputPerSecond Figure `json:"goodput_ops_per_s"`
	// BacklogDrainedSeconds and LatencyNormalSeconds count from the end of the event's duration.
	BacklogDrainedSeconds Figure `json:"backlog_drained_s"`
	LatencyNormalSeconds  Figure `json:"latency_normal_s"`
	// Unowned is nil unless the event targets nodes.
	Unowned *Unowned `json:"unowned,omitempty"`
	Traffic
}

// Unowned describes the records that the nodes of an event did not own.
type Unowned struct {
	// NormalSeconds counts from the start of the event.
	NormalSeconds       Figure   `json:"normal_s"`
	BaselineP99         Figure   `json:"baseline_p99_us"`
	BaselineTakeoverP99 Figure   `json:"baseline_takeover_p99_us"`
	P99BySecond         []Figure `json:"p99_us_by_second"`
	TakeoverP99BySecond []Figure `json:"takeover_p99_us_by_second"`
}

// Interval is 100 ms of the run. Offered operations, failures and latencies
// belong to it by their scheduled time, and the other rates by their end.
type Interval struct {
	AtSeconds           Figure `json:"at_s"`
	OfferedOpsPerSecond Figure `json:"offered_ops_per_s"`
	OpsPerSecond        Figure `json:"ops_per_s"`
	MovesPerSecond      Figure `json:"moves_per_s"`
	FailedOps           int64  `json:"failed_ops"`
	P50                 Figure `json:"p50_us"`
	P99                 Figure `json:"p99_us"`
	Max                 Figure `json:"max_us"`
	TakeoverP99         Figure `json:"takeover_p99_us"`
	BacklogOps          int64  `json:"backlog_ops"`
	Cores               Figure `json:"cores"`
	RSSMBPerNode        Figure `json:"rss_mb_per_node"`
	Nodes               int    `json:"nodes"`
	IsDegraded          bool   `json:"degraded"`
}
