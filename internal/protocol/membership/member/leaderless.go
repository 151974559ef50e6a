package member

import "github.com/roamkv/roamkv/internal/model/wire"

// Writes go on without a leader, but only a leader renews the marks that show a disk to be old.
// So each member remembers a long time without one, and tells the next (R25).

// LeaderlessEpoch is that of the last map under which most members ran for Config.MaxLeaderlessTime without a lease, or 0.
type LeaderlessEpoch uint64

// Code implements wire.Codable.
func (e *LeaderlessEpoch) Code(c *wire.Codec) { wire.Uint(c, e) }

// RestoreLeaderlessEpoch takes the value in the Log.
func (m *Member) RestoreLeaderlessEpoch(epoch LeaderlessEpoch) { m.leaderlessEpoch = epoch }

// recordLeaderlessTime follows a poll that most members have answered.
func (m *Member) recordLeaderlessTime() {
	state, current := &m.state, m.maps.current
	isLong := state.grantedAt != 0 && state.contactAt.Monotonic-state.grantedAt >= m.Config.MaxLeaderlessTime
	if epoch := LeaderlessEpoch(current.Epoch); isLong && epoch != m.leaderlessEpoch && !m.Config.IsEphemeral && current.GetFormatVersion() >= wire.Format7 {
		m.leaderlessEpoch = epoch
		m.AppendRecord(LeaderlessRecord, &m.leaderlessEpoch)
	}
}
