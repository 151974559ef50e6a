package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/admin"
)

const (
	firstRetryDelay = 20 * time.Millisecond
	maxRetryDelay   = time.Second
)

// Connection is the node through which records are read or written.
type Connection struct {
	Client *admin.Client
	// Timeout is how long one page or batch may fail before the transfer does.
	Timeout time.Duration
}

// Progress is told that doneCount of totalCount units of a phase are complete.
// Calls do not overlap.
type Progress func(phase string, doneCount, totalCount int64)

// retryCall repeats call, with back-off, while its error is retryable and the
// timeout has not passed.
func (c Connection) retryCall(ctx context.Context, call func(context.Context) error) error {
	callContext, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	var lastErr error
	for delay := firstRetryDelay; callContext.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		err := call(callContext)
		if !isRetryable(err) {
			return err
		}
		// The error of an attempt that the timeout cut short says less than the one before.
		if lastErr == nil || callContext.Err() == nil {
			lastErr = err
		}
		select {
		case <-time.After(delay):
		case <-callContext.Done():
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if lastErr == nil {
		lastErr = callContext.Err()
	}
	return fmt.Errorf("still failing after the timeout of %v: %w", c.Timeout, lastErr)
}

func isRetryable(err error) bool {
	reply, found := errors.AsType[*admin.Error](err)
	return found && (reply.Code == admin.CodeUnavailable || reply.Code == admin.CodeOutcomeUnknown)
}

// checkNode returns the terms without retrying, so that a wrong address or
// password fails at once.
func (c Connection) checkNode(ctx context.Context) (admin.Terms, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return c.Client.GetTerms(ctx)
}
