package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/admin"
)

const (
	firstRetryDelay    = 20 * time.Millisecond
	maxRetryDelay      = time.Second
	attemptsPerTimeout = 4
)

// Connection is the node through which records are read or written.
type Connection struct {
	Client *admin.Client
	// Timeout is how long one page or batch may fail before the transfer does.
	Timeout time.Duration
	// OnTimeout, if not nil, gets that error instead, and the transfer keeps trying.
	OnTimeout func(error)
}

// Progress is told that doneCount of totalCount units of a phase are complete.
// Calls do not overlap.
type Progress func(phase string, doneCount, totalCount int64)

func ignoreProgress(string, int64, int64) {}

// retryCall repeats call, with back-off, while its error is retryable and the
// timeout has not passed.
func (c Connection) retryCall(ctx context.Context, call func(context.Context) error) error {
	for {
		err := c.retryUntilTimeout(ctx, call)
		if c.OnTimeout == nil || !isRetryable(err) || ctx.Err() != nil {
			return err
		}
		c.OnTimeout(err)
	}
}

func (c Connection) retryUntilTimeout(ctx context.Context, call func(context.Context) error) error {
	deadline := time.Now().Add(c.Timeout)
	callContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var lastErr error
	for delay := firstRetryDelay; callContext.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		err := c.attemptCall(ctx, time.Until(deadline), call)
		if !isRetryable(err) {
			return err
		}
		// The error of an attempt that the timeout cut short says less than the one before.
		if lastErr == nil || time.Now().Before(deadline) {
			lastErr = err
		}
		_ = sleep(callContext, delay) // The loop ends after an error.
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if lastErr == nil {
		lastErr = callContext.Err()
	}
	return fmt.Errorf("still failing after the timeout of %v: %w", c.Timeout, lastErr)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (c Connection) readTerms(ctx context.Context) (terms admin.Terms, err error) {
	err = c.retryCall(ctx, func(ctx context.Context) (err error) {
		terms, err = c.Client.GetTerms(ctx)
		return err
	})
	return terms, err
}

func hasCode(err error, code admin.Code) bool {
	reply, found := errors.AsType[*admin.Error](err)
	return found && reply.Code == code
}

func isRetryable(err error) bool {
	reply, found := errors.AsType[*admin.Error](err)
	return found && reply.IsRetryable()
}

// attemptCall leaves time for another node, if there is one, in case this one is paused.
// It exceeds timeout only while its request or reply is being transferred, since a retry would be as slow.
func (c Connection) attemptCall(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	stallTimeout := c.Timeout / attemptsPerTimeout
	if c.Client.CountAddresses() > 1 {
		timeout = min(timeout, stallTimeout)
	}
	ctx, cancel := admin.WithProgressTimeout(ctx, timeout, stallTimeout)
	defer cancel()
	return call(ctx)
}

// checkNode returns the terms, and tries each address only once, so that a wrong address or
// password fails at once.
func (c Connection) checkNode(ctx context.Context) (terms admin.Terms, err error) {
	for range c.Client.CountAddresses() {
		err = c.attemptCall(ctx, c.Timeout, func(ctx context.Context) (err error) {
			terms, err = c.Client.GetTerms(ctx)
			return err
		})
		if !isRetryable(err) {
			break
		}
	}
	return terms, err
}
