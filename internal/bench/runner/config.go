package runner

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"runtime"
	"strconv"
	"time"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// Config describes a run on one machine. Fields without a comment on their zero
// value are required.
type Config struct {
	Workload                          *workload.Workload
	Target                            target.Target
	TargetName, Interface, Durability string
	// TargetOptions may be nil.
	TargetOptions map[string]string
	// WorkerCommand starts a process that calls worker.Serve.
	WorkerCommand []string
	Progress      Progress

	// DataDirectory and HistoryDirectory are where the run creates its own
	// subdirectories. If empty, they are os.TempDir() and DataDirectory.
	DataDirectory, HistoryDirectory string
	// LogDirectory, if set, keeps the logs of the workers.
	LogDirectory string
	// ProfileDirectory, if set, receives a CPU and a heap profile of each worker.
	ProfileDirectory string
	// WorkerThreads is the GOMAXPROCS of workers. If 0, they share the cores evenly.
	WorkerThreads int
	// UnsetsWorkerThreads leaves GOMAXPROCS to the runtime of each worker instead.
	UnsetsWorkerThreads bool
	// Timeout limits each phase other than the traffic.
	Timeout time.Duration

	// Machines lists the host:port of every machine. If empty, the run is
	// local, and the remaining fields are not used.
	Machines     []string
	MachineIndex int
	// IsFirstMachineDedicated keeps nodes off the first machine, so that an
	// external event can kill every node.
	IsFirstMachineDedicated bool
	// ListenHost is the host on which to listen. If empty, it is that in Machines.
	ListenHost           string
	CredentialsDirectory string
	// ClockUncertainty bounds the difference between the machines' clocks after
	// they have measured their offsets.
	ClockUncertainty time.Duration
	// SilenceTimeout is how long a machine may give no answer before it counts as lost. If 0, it is 30 s.
	SilenceTimeout time.Duration
	// StartAt, if set, is when the traffic begins.
	StartAt time.Time
	// IsResumed makes a machine that an external event killed rejoin the run.
	IsResumed bool
}

// Progress receives the state of a run. Its methods are called from one goroutine.
type Progress interface {
	// BeginPhase ends the previous phase. total is 0 if it is unknown.
	BeginPhase(description string, total int64)
	SetCompleted(count int64)
}

// Validate reports contradictory options.
func (c *Config) Validate() error {
	switch {
	case c.WorkerThreads < 0:
		return fmt.Errorf("--gomaxprocs is %d, expected at least 0", c.WorkerThreads)
	case c.WorkerThreads > 0 && c.UnsetsWorkerThreads:
		return errors.New("--gomaxprocs cannot be combined with --unset-gomaxprocs")
	case c.Timeout <= 0 || c.ClockUncertainty < 0:
		return fmt.Errorf("--timeout is %v and --clock-uncertainty is %v, expected positive durations", c.Timeout, c.ClockUncertainty)
	case c.MachineIndex < 0 || c.MachineIndex >= max(1, len(c.Machines)):
		return fmt.Errorf("--machine-index is %d, but --machines has %d addresses", c.MachineIndex, len(c.Machines))
	case c.IsResumed && c.MachineIndex == 0:
		return errors.New("--resume needs a --machine-index above 0, because the first machine coordinates the run")
	case c.IsFirstMachineDedicated && len(c.Machines) < 2:
		return fmt.Errorf("--machines has %d addresses, but --dedicated-first-machine needs at least 2", len(c.Machines))
	case len(c.Machines) > 0 && (c.CredentialsDirectory == "" || c.DataDirectory == ""):
		return errors.New("--machines needs --credentials-dir and --data-dir")
	}
	machines, err := parseMachines(c.Machines)
	plan := target.Plan{Workload: c.Workload, Machines: machines, FirstNodeMachine: c.getFirstNodeMachine()}
	for machine := plan.FirstNodeMachine; machine < len(machines); machine++ {
		if len(plan.ListNodes(machine)) == 0 {
			return fmt.Errorf("--machines has %d addresses, but the workload's %d nodes in %d zones leave machine %d without a node",
				len(machines), c.Workload.Nodes, c.Workload.CountZones(), machine)
		}
	}
	return err
}

func (c *Config) getFirstNodeMachine() int {
	if c.IsFirstMachineDedicated {
		return 1
	}
	return 0
}

func parseMachines(addresses []string) ([]target.Machine, error) {
	machines := make([]target.Machine, len(addresses))
	for index, address := range addresses {
		host, portText, splitErr := net.SplitHostPort(address)
		port, parseErr := strconv.ParseUint(portText, 10, 16)
		if splitErr != nil || parseErr != nil || host == "" || port == 0 {
			return nil, fmt.Errorf("--machines has %q, expected host:port", address)
		}
		machines[index] = target.Machine{Host: host, Port: int(port)}
	}
	return machines, nil
}

// formatWorkerThreads returns the workers' value of GOMAXPROCS. An empty one counts as unset.
func (c *Config) formatWorkerThreads(localNodeCount int) string {
	if c.UnsetsWorkerThreads {
		return ""
	}
	return strconv.Itoa(cmp.Or(c.WorkerThreads, max(1, runtime.GOMAXPROCS(0)/localNodeCount)))
}
