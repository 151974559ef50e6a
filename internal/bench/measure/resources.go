package measure

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// expulsionDelay is how long after its fault a node may still learn that it was expelled.
const expulsionDelay = 10 * time.Second

// Server is the node of a process that is not a worker.
const Server = -1

// ProcessMeter adds the samples of one process to Totals.
type ProcessMeter struct {
	load      *workload.Workload
	totals    *Totals
	node      int
	startedAt time.Duration

	previous worker.Sample
	counters *target.Counters
	// nextIndex is the first interval of the timeline that lacks this process.
	nextIndex int
}

// NewProcessMeter returns a meter for a process of node, or for a Server, whose
// samples begin at the given time.
func NewProcessMeter(load *workload.Workload, totals *Totals, node int, at time.Duration) *ProcessMeter {
	return &ProcessMeter{load: load, totals: totals, node: node, startedAt: at, nextIndex: int(max(at, 0) / worker.SampleInterval)}
}

// AddSample adds the next sample, whose times must count from the start of the
// traffic. Samples from before the start only set the baseline.
func (m *ProcessMeter) AddSample(sample worker.Sample) {
	if was := m.previous.Health.Incarnation; was != 0 && sample.Health.Incarnation != was {
		m.addExpulsion(was, sample.At)
	}
	for _, incarnation := range sample.Health.SlowOwners {
		m.totals.Cluster.SlowOwners[incarnation] = true
	}
	if sample.ReadyAt != 0 && m.previous.ReadyAt == 0 {
		m.addReadiness(sample.ReadyAt)
	}
	m.previous.Health, m.previous.ReadyAt = sample.Health, sample.ReadyAt
	m.totals.Cluster.PeakResidentBytes = max(m.totals.Cluster.PeakResidentBytes, sample.ResidentBytes)
	m.markEvents(sample.Health, sample.At)
	if sample.Counters != nil {
		m.addCounters(sample.Counters, sample.At)
	}
	m.totals.Takeovers.Merge(sample.Takeovers)
	endIndex := int(sample.At.Round(worker.SampleInterval) / worker.SampleInterval)
	if endIndex <= 0 {
		m.previous.CPU = sample.CPU
	}
	if endIndex <= m.nextIndex {
		return
	}
	// A paused or starved process misses samples, so one may cover several intervals.
	share := Interval{
		CPU: (sample.CPU - m.previous.CPU) / time.Duration(endIndex-m.nextIndex), ResidentBytes: sample.ResidentBytes,
	}
	if m.node != Server {
		share.WorkerCount = 1
	}
	if sample.Health.IsLeader {
		share.LeaderCPU = share.CPU
	}
	share.IsUnhealthy = sample.Health.IsUnhealthy
	if sample.Health.IsVoter {
		share.VoterCPU, share.VoterResidentBytes, share.VoterCount = share.CPU, share.ResidentBytes, 1
	}
	for ; m.nextIndex < endIndex; m.nextIndex++ {
		if m.nextIndex == endIndex-1 {
			share.Epoch, share.IsDegraded = sample.Health.Epoch, sample.Health.IsDegraded
		}
		growTo(&m.totals.Timeline, m.nextIndex).Merge(&share)
	}
	m.previous.CPU = sample.CPU
}

// markEvents records the roles of this node in the events that hit it just after at.
func (m *ProcessMeter) markEvents(health target.Health, at time.Duration) {
	for index := range m.load.Events {
		event := &m.load.Events[index]
		if lead := event.At.Duration() - at; lead >= 0 && lead <= 2*worker.SampleInterval && event.HasNode(m.node) {
			totals := &m.totals.Events[index]
			totals.HitsLeader, totals.HitsVoter = totals.HitsLeader || health.IsLeader, totals.HitsVoter || health.IsVoter
		}
	}
}

func (m *ProcessMeter) addCounters(counters *target.Counters, at time.Duration) {
	cluster := &m.totals.Cluster
	cluster.MaxHops = max(cluster.MaxHops, counters.MaxHops)
	if m.counters != nil && at > 0 {
		cluster.Lookups += counters.Lookups - m.counters.Lookups
		cluster.LookupRetries += counters.LookupRetries - m.counters.LookupRetries
		cluster.ImplicitMoves += counters.ImplicitMoves - m.counters.ImplicitMoves
	}
	m.counters = counters
}

// addReadiness adds the time that this process took to become ready to the event that restarted its node, if any.
func (m *ProcessMeter) addReadiness(at time.Duration) {
	latest := -1
	for index := range m.load.Events {
		event := &m.load.Events[index]
		if event.StopsProcess() && event.HasNode(m.node) && event.GetEnd() <= m.startedAt && (latest < 0 || event.At > m.load.Events[latest].At) {
			latest = index
		}
	}
	if latest >= 0 {
		totals := &m.totals.Events[latest]
		totals.ReadyCount, totals.MaxReadyTime = totals.ReadyCount+1, max(totals.MaxReadyTime, at-m.startedAt)
	}
}

func (m *ProcessMeter) addExpulsion(incarnation uint64, at time.Duration) {
	isJustified := slices.ContainsFunc(m.load.Events, func(event workload.Event) bool {
		isDraining := event.Action == workload.Drain && m.startedAt <= event.At.Duration()
		isDue := event.At.Duration() <= at && (isDraining || at-expulsionDelay < event.GetEnd())
		// A killed process cannot report, and its successor has had no fault.
		return isDue && event.HasNode(m.node) && event.JustifiesExpulsion() && event.Action != workload.Kill
	})
	m.totals.Cluster.Expulsions = append(m.totals.Cluster.Expulsions, Expulsion{Incarnation: incarnation, HasFault: isJustified, IsBeforeTraffic: at < 0})
}
