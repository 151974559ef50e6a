package member

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// RequestNewTerms asks the leader for the terms that follow ending. The caller repeats it until the map has them.
func (m *Member) RequestNewTerms(ending []clustermap.HomeTermID) {
	if m.Now = m.Host.Now(); m.discovery.leader.Term != 0 && m.Now.Monotonic >= m.nextTermRequestAt {
		m.nextTermRequestAt = m.Now.Monotonic + m.Config.RetryInterval()
		m.Host.Send(m.discovery.leader.Address, &messages.TermRequest{Terms: ending})
	}
}

// RequestSettings sends request to the leader. The caller repeats it until the map
// shows the change.
func (m *Member) RequestSettings(request messages.SettingsRequest) {
	if m.discovery.leader.Term != 0 {
		m.Host.Send(m.discovery.leader.Address, &request)
	}
}
