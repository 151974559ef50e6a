package runner

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/bench/exchange"
	"github.com/roamkv/roamkv/internal/bench/measure"
)

// awaitLateMachines completes the parts that are missing, for as long as their machines answer within silenceTimeout.
// An overloaded machine ends its traffic late, and must not count as one that an external event has destroyed.
func awaitLateMachines[Value any](ctx context.Context, e *exchange.Exchange, name string, parts []exchange.Contribution[Value], silenceTimeout time.Duration) {
	read := func(machine int, name string, value any) error {
		ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
		defer cancel()
		return e.ReadValue(ctx, machine, name, value)
	}
	var group sync.WaitGroup
	for index := range parts {
		group.Go(func() {
			part := &parts[index]
			for errors.Is(part.Err, context.DeadlineExceeded) && ctx.Err() == nil && read(part.Machine, failureItem, new(*measure.Failure)) == nil {
				part.Err = read(part.Machine, name, &part.Value)
			}
		})
	}
	group.Wait()
}
