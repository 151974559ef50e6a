package member

import (
	"time"

	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// This file keeps the relation between a coordinator's boot clock and cluster time, as v0.4.0 does, until the commits have it (T6).

// maxBootOriginError is the change of the origin from which it is stored again.
const maxBootOriginError = clustertime.MaxClockOffset / 4

// SetBootOrigin takes the stored BootOriginRecord, which may be zero.
func (m *Member) SetBootOrigin(origin clustertime.Format5BootRecord) { m.bootOrigin = origin }

func (m *Member) usesBootOrigin() bool {
	return m.coordinator != nil && m.maps.current.GetFormatVersion() < clustertime.ClockStateFormatVersion
}

// updateBootOrigin follows the adoption of grant.
func (m *Member) updateBootOrigin(grant *clustertime.Grant) {
	now := m.Now.WithClusterTime(m.GetTimeReference())
	if !m.usesBootOrigin() || grant.Time == 0 || !now.IsSynchronized() {
		return
	}
	bootID, uptime := m.readUptime()
	origin := clustertime.Format5BootRecord{BootID: bootID, Time: now.Cluster - uptime, Correction: grant.Format5Correction}
	change := max((origin.Time - m.bootOrigin.Time).Abs(), (origin.Correction - m.bootOrigin.Correction).Abs())
	if bootID != 0 && (bootID != m.bootOrigin.BootID || change >= maxBootOriginError) {
		m.bootOrigin = origin
		m.AppendRecord(BootOriginRecord, &origin)
	}
}

// ReadFormat5Boot returns cluster time at m.Now by the boot clock. It is zero after a reboot, and in later formats.
func (m *Member) ReadFormat5Boot() clustertime.Format5BootRecord {
	if m.usesBootOrigin() && m.bootOrigin.BootID != 0 {
		if bootID, uptime := m.readUptime(); bootID == m.bootOrigin.BootID {
			present := m.bootOrigin
			present.Time += uptime
			return present
		}
	}
	return clustertime.Format5BootRecord{}
}

// readUptime returns the boot clock at m.Now. bootID is 0 if the host has none.
func (m *Member) readUptime() (bootID uint64, uptime time.Duration) {
	boot := m.ReadBoot()
	return boot.ID, m.Now.Wall - boot.WallTime
}
