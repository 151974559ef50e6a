package membership

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// timeLeader implements clustertime.Leader.
type timeLeader struct{ leader *leader }

func (t timeLeader) GetNow() clock.Instant              { return t.leader.layer.now }
func (t timeLeader) IsWallClockSynchronized() bool      { return t.leader.layer.isWallClockSynchronized() }
func (t timeLeader) GetEstimate() *clustertime.Estimate { return &t.leader.layer.member.time }
func (t timeLeader) GetMap() *clustermap.Map            { return t.leader.getMap() }
func (t timeLeader) GetCommit() *clustertime.Commit     { return &t.leader.coordinator.state.Committed }
func (t timeLeader) GetLeaseDuration() time.Duration    { return t.leader.getLeaseDuration() }

func (t timeLeader) GetCoordinators() []clustermap.Coordinator {
	return t.leader.coordinator.state.Coordinators.Current
}

func (t timeLeader) GetSample(member clustermap.Incarnation) *clustertime.Sample {
	return &t.leader.leases.members[member].time
}

func (d *leader) newTimeSource() *clustertime.Source {
	config := &d.layer.config
	return clustertime.NewSource(clustertime.SourceConfig{
		Name: config.Name, Term: d.leases.term, Logger: d.layer.logger,
		RenewalsPerLease: renewalsPerLease, MaxSampleDelay: maxLeaseScale * config.LeaseDuration,
		MaxContactDuration: time.Duration(float64(config.ContactTimeout) * (1 + config.MaxClockDrift)),
	}, timeLeader{d})
}

func (d *leader) proposeTime() {
	if commit := d.time.PlanCommit(); commit != nil {
		d.propose(&command{Kind: timeCommand, Commit: *commit})
	}
}
