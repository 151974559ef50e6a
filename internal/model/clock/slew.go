package clock

import (
	"sync/atomic"
	"time"
)

// RawReadInterval is for how long a SlewFilter extrapolates one reading of the raw clock.
// Its result is within twice this of the raw clock at any rate that Linux permits.
const RawReadInterval = 500 * time.Microsecond

// SlewFilter removes a time daemon's corrections from the monotonic clock (M2).
//
// Linux applies every slew to CLOCK_MONOTONIC too: 10% through adjtimex's tick, 12.5%
// through its offset, and 50% with a PPS source. No margin of a lease can cover that on two
// machines. CLOCK_MONOTONIC_RAW is exempt, but Go needs a system call for it, which is too
// slow for a local read. So the filter reads it once per RawReadInterval, and uses the
// slewed clock only in between. See journal/design/clock-rates.md.
//
// It is safe for concurrent use, and takes no lock.
type SlewFilter struct {
	// ReadRaw reads a monotonic clock that no daemon can slew.
	ReadRaw func() time.Duration
	latest  atomic.Pointer[rawReading]
}

type rawReading struct {
	// raw was read after slewed.
	slewed, raw time.Duration
	// floor is at least every result that the previous reading gave.
	floor time.Duration
}

// Apply returns a reading of the system's clocks with its slew moved from Monotonic to Slew.
func (f *SlewFilter) Apply(slewed Instant) Instant {
	monotonic := f.estimateRaw(slewed.Monotonic)
	return Instant{Monotonic: monotonic, Wall: slewed.Wall, Slew: slewed.Monotonic - monotonic}
}

func (f *SlewFilter) estimateRaw(slewed time.Duration) time.Duration {
	for {
		latest := f.latest.Load()
		if latest != nil && slewed-latest.slewed < RawReadInterval {
			// Another goroutine may have stored a later reading than the caller's.
			return max(latest.raw+max(slewed-latest.slewed, 0), latest.floor)
		}
		next := &rawReading{slewed: slewed, raw: f.ReadRaw()}
		if next.floor = next.raw; latest != nil {
			next.floor = latest.raw + RawReadInterval
		}
		f.latest.CompareAndSwap(latest, next)
	}
}
