package node

import (
	"context"
	"math/rand/v2"
	"time"
)

// A refusal costs a few microseconds. But a hundred thousand goroutines that each
// retry ten times a second leave no CPU for the requests that were admitted, and
// the overload then never ends. See journal/overload.md.
const (
	// maxPromptRefusals is the number of refusals per second that return at once.
	maxPromptRefusals = 5000
	// maxRefusalDelay limits the wait of the others, which is at least half of it.
	maxRefusalDelay = 4 * time.Second
)

// delayRefusal blocks a caller whose request was refused on submission, if very
// many others were too. It returns early if ctx ends or the node closes.
func (n *Node) delayRefusal(ctx context.Context) {
	if n.promptRefusals.Allow() {
		return
	}
	timer := time.NewTimer(maxRefusalDelay/2 + rand.N(maxRefusalDelay/2))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	case <-n.closed:
	}
}
