package runner

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/roamkv/roamkv/internal/bench/measure"
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// monitor collects the samples of this machine's processes. It is safe for concurrent use.
type monitor struct {
	load  *workload.Workload
	clock worker.Clock

	mutex  sync.Mutex
	totals *measure.Totals
	// start is the cluster time at which the traffic begins, or 0 until that is known.
	start    time.Duration
	isClosed bool
	state    monitorState
	// lastDepartures has the latest cluster time at which each node's process
	// started or was seen to have been expelled.
	lastDepartures map[int]time.Duration
	// healthByNode has the latest sample of each node's current process.
	healthByNode map[int]target.Health
}

func newMonitor(load *workload.Workload, clock worker.Clock) *monitor {
	return &monitor{
		load: load, clock: clock, totals: measure.NewTotals(load),
		lastDepartures: make(map[int]time.Duration), healthByNode: make(map[int]target.Health),
	}
}

// monitorState sums up the latest samples.
type monitorState struct {
	loadedKeys, readKeys int64
	// health is the view with the highest epoch.
	health target.Health
}

// addProcess returns the receiver of the samples of a process that starts now.
func (m *monitor) addProcess(node int) func(worker.Sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	meter := measure.NewProcessMeter(m.load, m.totals, node, m.convertTime(m.clock.Now()))
	m.lastDepartures[node] = m.clock.Now()
	delete(m.healthByNode, node)
	var previous worker.Sample
	return func(sample worker.Sample) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.state.loadedKeys += sample.LoadedKeys - previous.LoadedKeys
		m.state.readKeys += sample.ReadKeys - previous.ReadKeys
		if sample.Health.Epoch > m.state.health.Epoch {
			m.state.health = sample.Health
		}
		if was := previous.Health.Incarnation; was != 0 && was != sample.Health.Incarnation {
			m.lastDepartures[node] = m.clock.Now()
		}
		previous, m.healthByNode[node] = sample, sample.Health
		if !m.isClosed {
			if sample.At = m.convertTime(sample.At); sample.ReadyAt != 0 {
				sample.ReadyAt = m.convertTime(sample.ReadyAt)
			}
			meter.AddSample(sample)
		}
	}
}

// convertTime returns the time since the start of the traffic, which is negative before it.
func (m *monitor) convertTime(at time.Duration) time.Duration {
	if m.start == 0 {
		return -time.Second
	}
	return at - m.start
}

func (m *monitor) setStart(start time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.start = start
}

func (m *monitor) getState() monitorState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *monitor) getLastDeparture(node int) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lastDepartures[node]
}

func (m *monitor) getHealth(node int) target.Health {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.healthByNode[node]
}

// close ends the measurement and returns its totals.
func (m *monitor) close() *measure.Totals {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
	return m.totals
}

// sampleServers samples the processes of a store that runs outside the workers, until ctx ends.
func (m *monitor) sampleServers(ctx context.Context, deployment target.Deployment, start time.Duration) {
	receivers := make(map[int]func(worker.Sample))
	for next := start - worker.SampleInterval; m.clock.SleepUntil(ctx, next) == nil; next += worker.SampleInterval {
		for _, pid := range deployment.ListServerProcesses() {
			server, err := procfs.NewProc(pid)
			if err != nil {
				continue // it has been killed
			}
			stat, err := server.Stat()
			if err != nil {
				continue
			}
			if receivers[pid] == nil {
				receivers[pid] = m.addProcess(measure.Server)
			}
			// Children count too: a server may fork to write a snapshot.
			const tick = 10 * time.Millisecond
			cpu := time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * tick
			receivers[pid](worker.Sample{At: m.clock.Now(), CPU: cpu, ResidentBytes: int64(stat.ResidentMemory())})
		}
	}
}
