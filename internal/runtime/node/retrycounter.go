package node

import (
	"context"

	"github.com/roamkv/roamkv/internal/protocol/ownership"
)

type retryCounterKey struct{}

// WithRetryCounter returns a context with which Execute adds the number of
// repeated lookups to counter. The benchmark uses it through the public API.
func WithRetryCounter(ctx context.Context, counter *int) context.Context {
	return context.WithValue(ctx, retryCounterKey{}, counter)
}

func countRetries(ctx context.Context, request *ownership.Request) {
	if request.AttemptCount <= 1 {
		return
	}
	if counter, ok := ctx.Value(retryCounterKey{}).(*int); ok {
		*counter += request.AttemptCount - 1
	}
}
