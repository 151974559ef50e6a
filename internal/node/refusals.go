package node

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// maxRefusalRate, per second, costs about a hundredth of a core.
const maxRefusalRate = 5000

// refusalPacer keeps callers from spinning on the refusals that take no time: those
// of a node that drains, is closed or has reached a limit (B7).
type refusalPacer struct{ limiter *rate.Limiter }

func newRefusalPacer() refusalPacer {
	return refusalPacer{rate.NewLimiter(maxRefusalRate, maxRefusalRate)}
}

// wait delays a refusal beyond maxRefusalRate, for at most timeout.
func (p refusalPacer) wait(ctx context.Context, timeout time.Duration) {
	if timeout <= 0 || ctx.Err() != nil || p.limiter.Allow() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// Wait fails at once if the delay would pass the deadline.
	if p.limiter.Wait(ctx) != nil {
		<-ctx.Done()
	}
}
