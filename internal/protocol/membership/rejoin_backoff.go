package membership

import (
	"maps"
	"time"
)

const (
	// maxBackoffFactor limits a rejoin back-off, in multiples of RejoinBackoff.
	maxBackoffFactor = 16
	// backoffMemoryFactor is how long the leader remembers a back-off after its
	// end, in the same unit.
	backoffMemoryFactor = 64
)

// rejoinBackoff delays the rejoin of a node that has resigned, or that never renewed, in case
// its links keep failing (M8). Its times are in lease table time.
type rejoinBackoff struct {
	duration, endsAt time.Duration
}

// delayRejoin keeps an expelled node out, for twice as long as the last time.
func (d *leader) delayRejoin(name string) {
	now, base := d.getTableTime(), d.layer.config.RejoinBackoff
	maps.DeleteFunc(d.backoffs, func(_ string, past rejoinBackoff) bool { return now-past.endsAt > backoffMemoryFactor*base })
	duration := min(max(base, 2*d.backoffs[name].duration), maxBackoffFactor*base)
	d.backoffs[name] = rejoinBackoff{duration: duration, endsAt: now + duration}
}
