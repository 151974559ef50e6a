package member

import (
	"time"

	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// maxBootOriginError is the change of the origin from which it is stored again.
const maxBootOriginError = clustertime.MaxClockOffset / 4

// Format5BootClock keeps the relation between a coordinator's boot clock and cluster time, as v0.4.0 does, until the commits have it (T6).
type Format5BootClock struct {
	member *Member
	// Origin is the latest BootOriginRecord, or zero.
	Origin clustertime.Format5BootRecord
}

func (b *Format5BootClock) isEnabled() bool {
	return b.member.coordinator != nil && b.member.maps.current.GetFormatVersion() < clustertime.ClockStateFormatVersion
}

func (b *Format5BootClock) hasOrigin() bool { return b.isEnabled() && b.Origin.BootID != 0 }

// updateOrigin follows the adoption of grant.
func (b *Format5BootClock) updateOrigin(grant *clustertime.Grant) {
	if !b.isEnabled() || grant.Time == 0 {
		return
	}
	now := b.member.Now.WithClusterTime(b.member.GetTimeReference())
	bootID, uptime := b.readUptime()
	next := clustertime.Format5BootRecord{BootID: bootID, Time: now.Cluster - uptime, Correction: grant.Format5Correction}
	change := max((next.Time - b.Origin.Time).Abs(), (next.Correction - b.Origin.Correction).Abs())
	if now.IsSynchronized() && bootID != 0 && (bootID != b.Origin.BootID || change >= maxBootOriginError) {
		b.Origin = next
		b.member.AppendRecord(BootOriginRecord, &next)
	}
}

// ReadTime returns cluster time at Member.Now by the boot clock. It is zero after a reboot, and in later formats.
func (b *Format5BootClock) ReadTime() clustertime.Format5BootRecord {
	if b.hasOrigin() {
		if bootID, uptime := b.readUptime(); bootID == b.Origin.BootID {
			present := b.Origin
			present.Time += uptime
			return present
		}
	}
	return clustertime.Format5BootRecord{}
}

// readUptime returns the boot clock at Member.Now. bootID is 0 if the host has none.
func (b *Format5BootClock) readUptime() (bootID uint64, uptime time.Duration) {
	boot := b.member.ReadBoot()
	return boot.ID, b.member.Now.Wall - boot.WallTime
}
