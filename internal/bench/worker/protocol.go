package worker

import (
	"time"

	"github.com/roamkv/roamkv/internal/bench/target"
)

// A worker reads one Config and then Commands from its standard input, and
// writes Messages to its standard output, all as JSON. It exits when its input
// ends, so it does not outlive its runner.

// Config describes one worker process.
type Config struct {
	Plan *target.Plan
	Node int
	// StartNumber counts the node's earlier processes.
	StartNumber  int
	SchedulePath string
	HistoryPath  string
	// ProfilePrefix, if set, is the start of the paths of the CPU and heap profiles.
	ProfilePrefix string
	// ClockOffset converts this machine's monotonic clock to the cluster clock.
	ClockOffset time.Duration
	// From and Until bound the part of the schedule that this process runs.
	From, Until time.Duration
}

// Action is the type of a Command.
type Action string

// The actions. A worker runs them concurrently, and answers each when it is done.
const (
	// Join waits until the store is ready.
	Join Action = "join"
	// Load writes the node's share of the offline records, and then connects and writes its initial devices.
	Load Action = "load"
	// WaitForRelease waits until the offline records have left the node's memory.
	WaitForRelease Action = "wait_for_release"
	// Run generates the traffic, which begins at Start on the cluster clock.
	Run Action = "run"
	// Drain leaves the cluster and stops the traffic.
	Drain Action = "drain"
	// Stop ends the traffic and the injected faults early. Run then ends within seconds.
	Stop Action = "stop"
	// ReadKeys makes the final read of the keys from FirstKey to before EndKey.
	ReadKeys Action = "read_keys"
	// GetHomes returns Message.Homes.
	GetHomes Action = "get_homes"
	// SelectNode says that this node has the role of the event with EventIndex.
	SelectNode Action = "select_node"
)

// Command is a request from the runner.
type Command struct {
	Action           Action
	Start            time.Duration `json:",omitempty"`
	EventIndex       int           `json:",omitempty"`
	FirstKey, EndKey uint32        `json:",omitempty"`
}

// Message is either the answer to a command or a sample.
type Message struct {
	Done Action `json:",omitempty"`
	// Error says why a Drain has failed. Any other failure ends the process.
	Error  string       `json:",omitempty"`
	Homes  target.Homes `json:",omitempty"`
	Sample *Sample      `json:",omitempty"`
}

// SampleInterval is the time between samples, and the resolution of the timeline.
const SampleInterval = 100 * time.Millisecond

// Sample is the state of a worker. Its counts are cumulative.
type Sample struct {
	// At is a reading of the cluster clock.
	At            time.Duration
	CPU           time.Duration
	ResidentBytes int64
	// LoadedKeys and ReadKeys are the progress of Load and ReadKeys.
	LoadedKeys, ReadKeys int64
	Health               target.Health
	// ReadyAt is when the store first became ready, or 0.
	ReadyAt  time.Duration    `json:",omitempty"`
	Counters *target.Counters `json:",omitempty"`
	// Takeovers has those that ended since it was last sent.
	Takeovers TakeoverSummaries `json:",omitempty"`
}
