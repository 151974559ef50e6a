package transport

import (
	"time"

	"golang.org/x/time/rate"
)

// segmentBytes is how much a connection transfers at a time under a bandwidth
// limit, so that connections share the limit as they would share a link.
const segmentBytes = 1460

type bandwidthLimit struct{ inbound, outbound *rate.Limiter }

// SetBandwidthLimit injects a slow link: all established connections together
// transfer at most bytesPerSecond in each direction. Zero removes the limit.
func (t *Transport) SetBandwidthLimit(bytesPerSecond float64) {
	if bytesPerSecond == 0 {
		t.bandwidthLimit.Store(nil)
		return
	}
	// The burst makes up for sleeps that end up to 10 ms late.
	limit, burstBytes := rate.Limit(bytesPerSecond), segmentBytes+int(bytesPerSecond/100)
	t.bandwidthLimit.Store(&bandwidthLimit{rate.NewLimiter(limit, burstBytes), rate.NewLimiter(limit, burstBytes)})
}

func waitForBandwidth(limiter *rate.Limiter, byteCount int) {
	time.Sleep(limiter.ReserveN(time.Now(), byteCount).Delay())
}

func getFirstSegment(buffer []byte) []byte { return buffer[:min(len(buffer), segmentBytes)] }
