package membership

import "time"

// GetIdleTime returns for how long Tick has nothing to do unless a message or a
// call arrives. It is 0 unless the node is a plain member that is waiting for
// its next renewal, and whose leader answers.
func (l *Layer) GetIdleTime() time.Duration {
	m, now := &l.member, l.now.Monotonic
	isAnswered := m.incarnation != 0 && now-m.directContactAt < m.leaseDuration/renewalsPerLease*3/2
	if !isAnswered || l.coordinator != nil || l.maps.fetch.source != "" || len(l.removals) > 0 || l.departure.draining {
		return 0
	}
	return max(m.nextRequestAt-now, 0)
}
