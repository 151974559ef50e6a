package health

import "time"

// Each relapse multiplies a hold by holdRelapseFactor, up to maxHoldFactor times the first.
const holdRelapseFactor, maxHoldFactor = 4, 16

// hold keeps a member demoted after its last fault signal. It may be prompt only
// because it has less to do, so without the back-off it would alternate (D6, B10).
type hold struct{ endsAt, duration time.Duration }

func (h *hold) isActive(now time.Duration) bool { return now < h.endsAt }

// begin lengthens the hold if the last one ended less than the longest hold ago.
func (h *hold) begin(minDuration, now time.Duration) {
	maxDuration := maxHoldFactor * minDuration
	if now > h.endsAt+maxDuration {
		h.duration = 0
	}
	h.duration = min(max(minDuration, holdRelapseFactor*h.duration), maxDuration)
	h.prolong(now)
}

func (h *hold) prolong(now time.Duration) { h.endsAt = max(h.endsAt, now+h.duration) }
