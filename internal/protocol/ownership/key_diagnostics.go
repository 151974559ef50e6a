package ownership

import (
	"errors"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

const (
	// minFlappingCount acquires within a minute are more than a few reconnects explain.
	minFlappingCount = 5
	// slowRequestDuration exceeds the recovery from a crash.
	slowRequestDuration = time.Second
	// keyLogInterval is the least time between two log records of one kind.
	keyLogInterval = 10 * time.Second
)

// keyDiagnostics lets an operator find the keys at fault among millions.
type keyDiagnostics struct {
	// acquires are counted at the home, the only node that sees all of a key's.
	acquires, failures               keyCounter
	flappingLog, failureLog, slowLog logLimiter
}

// ProblemKeys are the keys that are acquired again and again, and those whose requests fail.
type ProblemKeys struct{ Flapping, Failing []FrequentKey }

// ListProblemKeys returns up to limit keys of each kind.
func (l *Layer) ListProblemKeys(limit int) ProblemKeys {
	d, now := &l.diagnostics, l.host.Now().Monotonic
	return ProblemKeys{d.acquires.listMostFrequent(minFlappingCount, limit, now), d.failures.listMostFrequent(1, limit, now)}
}

// countLookup ignores conditional acquires, which continue a session.
func (h *home) countLookup(message *lookup) {
	if message.Purpose != purposeAcquire || message.Condition.Token != 0 {
		return
	}
	d, now := &h.diagnostics, h.now.Monotonic
	if count := d.acquires.add(message.Key, nil, now); count >= minFlappingCount && d.flappingLog.allowRecord(now) {
		h.config.Logger.Warn("a record is acquired repeatedly", "key", message.Key, "count", count)
	}
}

// diagnoseTask runs as t completes with err.
func (l *Layer) diagnoseTask(t *task, err error) {
	d, request, now := &l.diagnostics, t.request, l.now.Monotonic
	switch failure, duration := findFailure(request, err), now-t.submittedAt; {
	case request.isInternal:
	case failure != nil:
		if d.failures.add(request.Key, failure, now); d.failureLog.allowRecord(now) {
			l.config.Logger.Warn("a request failed", "key", request.Key, "error", failure)
		}
	case duration >= slowRequestDuration && d.slowLog.allowRecord(now):
		l.config.Logger.Warn("a request was slow", "key", request.Key, "duration", duration)
	}
}

// findFailure ignores the refusals that correct programs expect: fencing and failed conditions.
func findFailure(request *Request, err error) error {
	if err != nil {
		if errors.Is(err, clientapi.ErrFenced) || errors.Is(err, clientapi.ErrStaleGeneration) {
			return nil
		}
		return err
	}
	for index := range request.Results {
		switch result := &request.Results[index]; result.Failure {
		case record.NoFailure, record.FailureMismatch, record.FailureRevisionMismatch, record.FailureLocked, record.FailureLockNotHeld:
		default:
			return result.Err()
		}
	}
	return nil
}

type logLimiter struct{ nextAt time.Duration }

func (l *logLimiter) allowRecord(now time.Duration) bool {
	isAllowed := now >= l.nextAt
	if isAllowed {
		l.nextAt = now + keyLogInterval
	}
	return isAllowed
}
