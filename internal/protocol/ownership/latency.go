package ownership

import "github.com/roamkv/roamkv/internal/model/clientapi"

// recordLatency uses the time of the current event, so it reads no clock.
func (l *Layer) recordLatency(t *task) {
	duration := l.now.Monotonic - t.submittedAt
	switch request := t.request; {
	case request.Action == clientapi.Acquire:
		l.stats.AcquireLatency.AddDuration(duration)
	case request.Action == clientapi.Execute && len(request.Operations) > 0:
		l.stats.ExecuteLatency.AddDuration(duration)
	}
}
