package owner

import (
	"errors"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/support/keycount"
)

const (
	// slowRequestDuration exceeds the recovery from a crash.
	slowRequestDuration = time.Second
)

// keyDiagnostics lets an operator find the keys at fault among millions.
type keyDiagnostics struct {
	failures            keycount.Counter
	failureLog, slowLog keycount.LogLimiter
}

// ProblemKeys are the keys that are acquired again and again, and those whose requests fail.
type ProblemKeys struct{ Flapping, Failing []keycount.FrequentKey }

// ListProblemKeys returns up to limit keys of each kind.
func (shard *Shard) ListProblemKeys(limit int) ProblemKeys {
	d, now := &shard.tasks.diagnostics, shard.host.Now().Monotonic
	return ProblemKeys{shard.home.ListFlappingKeys(limit, now), d.failures.ListMostFrequent(1, limit, now)}
}

// diagnose runs as t completes with err.
func (tasks *taskTable) diagnose(t *task, err error) {
	d, request, now := &tasks.diagnostics, t.request, tasks.now.Monotonic
	switch failure, duration := findFailure(request, err), now-t.submittedAt; {
	case request.isInternal:
	case failure != nil:
		tasks.recordFailure(request.Key, failure)
	case duration >= slowRequestDuration && d.slowLog.AllowRecord(now):
		tasks.config.Logger.Warn("a request was slow", "key", request.Key, "duration", duration)
	}
}

func (tasks *taskTable) recordFailure(key string, failure error) {
	d, now := &tasks.diagnostics, tasks.now.Monotonic
	if d.failures.Add(key, failure, now); d.failureLog.AllowRecord(now) {
		tasks.config.Logger.Warn("a request failed", "key", key, "error", failure)
	}
}

// findFailure ignores the refusals that correct programs expect: fencing, failed conditions and limits on results.
func findFailure(request *Request, err error) error {
	if err != nil {
		if _, isRepeated := errors.AsType[*ResultSizeError](err); isRepeated || errors.Is(err, clientapi.ErrFenced) || errors.Is(err, clientapi.ErrStaleGeneration) {
			return nil
		}
		return err
	}
	for index := range request.GetResults() {
		switch result := &request.GetResults()[index]; result.Failure {
		case record.NoFailure, record.FailureMismatch, record.FailureRevisionMismatch, record.FailureLocked, record.FailureLockNotHeld, record.FailureSuperseded:
		default:
			return result.Err()
		}
	}
	return nil
}
