package member

import (
	"time"
)

// GetIdleTime returns for how long Tick has nothing to do unless a message or a
// call arrives. It is 0 unless the node is a plain member that is waiting for
// its next renewal, and whose leader answers.
func (m *Member) GetIdleTime() time.Duration {
	state, now := &m.state, m.Now.Monotonic
	isAnswered := state.incarnation != 0 && now-state.directContactAt < state.leaseDuration/RenewalsPerLease*3/2
	if !isAnswered || m.coordinator != nil || m.maps.fetch.source != "" || len(m.removals) > 0 || m.departure.draining {
		return 0
	}
	return max(state.nextRequestAt-now, 0)
}
