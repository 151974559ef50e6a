package measure

import (
	"time"

	"github.com/roamkv/roamkv/internal/bench/worker"
)

// Machine describes one machine that runs nodes.
type Machine struct {
	Index, CoreCount int
	// HashedBytesPerSecond is the speed of SHA-256 on all cores together, before the cluster started.
	HashedBytesPerSecond float64
	// BusyCPU and StolenCPU cover SampledTime, during the traffic.
	BusyCPU, StolenCPU, SampledTime time.Duration
}

// MachineMeter adds the CPU time of one whole machine to Totals. Unlike that of
// its processes, it includes interrupts and the kernel's threads.
type MachineMeter struct {
	totals *Totals
	// nextIndex is the first interval of the timeline that lacks this machine, or -1 before the first sample.
	nextIndex    int
	busy, stolen time.Duration
}

// NewMachineMeter returns a meter that adds to totals.
func NewMachineMeter(totals *Totals) *MachineMeter {
	return &MachineMeter{totals: totals, nextIndex: -1}
}

// AddSample adds the cumulative times that the cores were busy, and that a hypervisor
// withheld them, at a time that counts from the start of the traffic.
func (m *MachineMeter) AddSample(at, busy, stolen time.Duration) {
	endIndex := int(at.Round(worker.SampleInterval) / worker.SampleInterval)
	if endIndex <= m.nextIndex {
		return
	}
	intervalCount := time.Duration(endIndex - m.nextIndex)
	share := Interval{MachineCPU: (busy - m.busy) / intervalCount, StolenCPU: (stolen - m.stolen) / intervalCount, MachineCount: 1}
	for index := m.nextIndex; index >= 0 && index < endIndex; index++ {
		growTo(&m.totals.Timeline, index).AddResources(&share)
	}
	// Until the machines merge their totals, there is only this one.
	if machines := m.totals.Machines; len(machines) > 0 && m.nextIndex >= 0 {
		machines[0].BusyCPU += busy - m.busy
		machines[0].StolenCPU += stolen - m.stolen
		machines[0].SampledTime += intervalCount * worker.SampleInterval
	}
	m.nextIndex, m.busy, m.stolen = endIndex, busy, stolen
}
