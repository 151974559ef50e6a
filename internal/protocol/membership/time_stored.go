package membership

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file keeps the time that members use without a leader (T5) for a full restart (T6).

const (
	// storedTimeFormatVersion is the first format with a storedTimeRecord, a bootOriginRecord and a ClockLead.
	storedTimeFormatVersion = 5
	// minCoordinatorLogIdleTime keeps a storedTimeRecord from delaying the writes of an election on a slow disk.
	minCoordinatorLogIdleTime = 3 * time.Second
)

// storedTime is a member's latest stored estimate from a period without grants, or zero.
type storedTime struct {
	// GrantedTime is the time of the last grant before that period.
	GrantedTime, Estimate time.Duration
}

func (s *storedTime) Code(c *wire.Codec) {
	wire.Int(c, &s.GrantedTime)
	wire.Int(c, &s.Estimate)
}

// tickStoredTime stores the estimate as often as a leader would commit the time, while no grants arrive.
func (l *Layer) tickStoredTime() {
	e := &l.member.time
	if l.now.Monotonic < l.GetGrantDeadline() || !l.log.isSynced() || l.maps.current.GetFormatVersion() < storedTimeFormatVersion {
		return
	}
	if l.coordinator != nil && l.log.startedAt != e.storedAt && l.now.Monotonic-l.log.startedAt < minCoordinatorLogIdleTime {
		return
	}
	estimate := e.extrapolate(l.now)
	if estimate != 0 && (e.grantedTime != l.storedTime.GrantedTime || estimate >= l.storedTime.Estimate+timeCommitInterval) {
		l.storeTime(storedTime{e.grantedTime, estimate})
		e.storedAt = l.now.Monotonic
	}
}

func (l *Layer) storeTime(next storedTime) {
	if next != l.storedTime {
		l.storedTime = next
		l.storeTimeRecord(storedTimeRecord, &next)
	}
}

// storeTimeRecord follows the change of the Layer's field that body describes.
func (l *Layer) storeTimeRecord(kind recordKind, body wire.Codable) {
	// A node that has restarted may not have the map that shows the format yet.
	if l.log.appendCount >= l.config.MaxLogEntries || l.maps.current.GetFormatVersion() < storedTimeFormatVersion {
		l.rewriteLog()
	} else {
		l.appendRecord(kind, body)
	}
}

// findLatestStoredTime returns the highest of the committed time and the members' stored estimates that
// continue it. An estimate from any other period is either lower, or precedes a step back (T8).
func (d *leader) findLatestStoredTime() time.Duration {
	committed := d.coordinator.state.CommittedTime
	latest := committed
	addCandidate := func(stored storedTime) {
		if (stored.GrantedTime - committed).Abs() <= maxUncommittedTime+d.getMaxSampleDelay() {
			latest = max(latest, stored.Estimate)
		}
	}
	addCandidate(d.layer.storedTime)
	for _, member := range d.getMap().Members {
		addCandidate(d.leases.members[member.Incarnation].time.Stored)
	}
	return latest
}
