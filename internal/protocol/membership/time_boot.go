package membership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file measures an outage of all nodes with the clocks of hosts that have not rebooted (T6).
// Nobody can step such a boot clock, but it stands still while a hypervisor pauses its host.

// maxBootTimeError is the change of a stored bootTime from which it is stored again.
const maxBootTimeError = MaxClockOffset / 4

// bootTime is a cluster time that is valid during one boot of a host, or zero.
type bootTime struct {
	BootID uint64
	Time   time.Duration
	// Correction is the TimeCorrection that Time includes.
	Correction time.Duration
}

func (b *bootTime) Code(c *wire.Codec) {
	wire.Uint(c, &b.BootID)
	wire.Int(c, &b.Time)
	wire.Int(c, &b.Correction)
}

func (l *Layer) readBootClock() (bootID uint64, uptime time.Duration) {
	if l.config.ReadBootClock == nil {
		return 0, 0
	}
	return l.config.ReadBootClock()
}

// updateBootOrigin stores the cluster time at which a coordinator's boot clock was 0.
func (l *Layer) updateBootOrigin(clusterTime, correction time.Duration) {
	if l.coordinator == nil || l.maps.current.GetFormatVersion() < storedTimeFormatVersion {
		return
	}
	bootID, uptime := l.readBootClock()
	origin := bootTime{bootID, clusterTime - uptime, correction}
	change := max((origin.Time - l.bootOrigin.Time).Abs(), (correction - l.bootOrigin.Correction).Abs())
	if bootID != 0 && (bootID != l.bootOrigin.BootID || change >= maxBootTimeError) {
		l.storeBootOrigin(origin)
	}
}

func (l *Layer) storeBootOrigin(next bootTime) {
	if next != l.bootOrigin {
		l.bootOrigin = next
		l.storeTimeRecord(bootOriginRecord, &next)
	}
}

// estimateTimeFromBoot returns the present cluster time by the boot clock, or zero after a reboot.
func (l *Layer) estimateTimeFromBoot() bootTime {
	bootID, uptime := l.readBootClock()
	if bootID == 0 || bootID != l.bootOrigin.BootID {
		return bootTime{}
	}
	return bootTime{bootID, l.bootOrigin.Time + uptime, l.bootOrigin.Correction}
}

// bootEstimates summarizes the present cluster time by the Raft voters' boot clocks.
// It is zero unless most of them have an estimate.
type bootEstimates struct {
	// reachedByMost is the highest time that the estimates of most Raft voters have reached.
	reachedByMost, highest time.Duration
	hasSeveralHosts        bool
}

// collectBootEstimates omits those before earliest, whose clocks have stood still or missed a step forward.
func (d *leader) collectBootEstimates(raftVoters coordinatorList, earliest time.Duration) bootEstimates {
	var times []time.Duration
	bootIDs := map[uint64]bool{}
	addEstimate := func(estimate bootTime, age time.Duration) {
		// A missed correction forward is not added, since it may repair a late start that the estimate also missed.
		missedCorrection := min(0, d.coordinator.state.TimeCorrection-estimate.Correction)
		if present := estimate.Time + age + missedCorrection; estimate.BootID != 0 && present >= earliest-MaxClockOffset {
			times, bootIDs[estimate.BootID] = append(times, present), true
		}
	}
	addEstimate(d.layer.estimateTimeFromBoot(), 0)
	for _, member := range d.getMap().Members {
		sample := &d.leases.members[member.Incarnation].time
		if member.Name != d.layer.config.Name && raftVoters.findByName(member.Name) != nil && d.isAccuratePollAnswer(sample) {
			addEstimate(sample.Boot, d.layer.now.Monotonic-sample.receivedAt)
		}
	}
	if 2*len(times) <= len(raftVoters) {
		return bootEstimates{}
	}
	slices.Sort(times)
	return bootEstimates{times[len(times)-1-len(raftVoters)/2], slices.Max(times), len(bootIDs) > 1}
}
