package leader

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// timeLeader implements clustertime.Leader.
type timeLeader struct{ leader *Leader }

func (t timeLeader) GetNow() clock.Instant { return t.leader.member.Now }

func (t timeLeader) IsWallClockSynchronized() bool { return t.leader.member.IsWallClockSynchronized() }

func (t timeLeader) ReadBoot() clustertime.Boot { return t.leader.member.ReadBoot() }

func (t timeLeader) ReadFormat5Boot() clustertime.Format5BootRecord {
	return t.leader.member.BootClock.ReadTime()
}

func (t timeLeader) GetEstimate() *clustertime.Estimate { return t.leader.member.GetTimeEstimate() }

func (t timeLeader) GetMap() *clustermap.Map { return t.leader.getMap() }

func (t timeLeader) GetCommit() *clustertime.Commit { return &t.leader.coordinator.State.Committed }

func (t timeLeader) GetLeaseDuration() time.Duration { return t.leader.getLeaseDuration() }

func (t timeLeader) GetCoordinators() []clustermap.Coordinator {
	return t.leader.coordinator.State.Coordinators.Current
}

func (t timeLeader) GetSample(member clustermap.Incarnation) *clustertime.Sample {
	return &t.leader.leases.members[member].time
}

func (l *Leader) newTimeSource() *clustertime.Source {
	config := &l.member.Config
	return clustertime.NewSource(clustertime.SourceConfig{
		Name: config.Name, Term: l.leases.term, Logger: l.member.Logger,
		RenewalsPerLease: member.RenewalsPerLease, MaxSampleDelay: member.MaxLeaseScale * config.LeaseDuration,
		MaxContactDuration: time.Duration(float64(config.ContactTimeout) * (1 + config.MaxClockDrift)),
	}, timeLeader{l})
}

func (l *Leader) proposeTime() {
	if commit := l.time.PlanCommit(); commit != nil && !l.awaitsFeedReset(commit) {
		l.Propose(&messages.Command{Kind: messages.TimeCommand, Commit: *commit})
	}
}
