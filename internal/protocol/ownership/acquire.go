package ownership

import (
	"cmp"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file checks and commits acquires (H2 to H5).

// MaxClientIDBytes is the size limit of Condition.ClientID.
const MaxClientIDBytes = 128

// ErrZeroToken is the answer to a client whose condition names the token 0.
var ErrZeroToken = fmt.Errorf("%w: 0 is never a record's token", clientapi.ErrFenced)

// makeRefusalError returns the error of an acquire that was refused.
func makeRefusalError(r lookup.Refusal, request *Request) error {
	if r.Cause == lookup.RefusedForLateness {
		return errLateAcquire
	}
	if r.Cause == lookup.RefusedForRepeat {
		return fmt.Errorf("%w: attempt %d has run already; repeat the acquire with a higher attempt number", clientapi.ErrOutcomeUnknown, request.Condition.Attempt)
	}
	if r.Cause == lookup.RefusedForToken {
		return &fencedError{token: request.Condition.Token, reason: r.Reason}
	}
	return fmt.Errorf("%w: the record was acquired with a generation above %d", clientapi.ErrStaleGeneration, request.Generation)
}

// fencedError is ErrFenced with the reason for which the token has ended.
type fencedError struct {
	token  uint64
	reason clientapi.LossReason
}

func (e *fencedError) Error() string {
	return fmt.Sprintf("%v: token %d is no longer valid (%v)", clientapi.ErrFenced, e.token, e.reason)
}

func (e *fencedError) Unwrap() error { return clientapi.ErrFenced }

// checkAcquire evaluates the condition and the generation of an acquire on s.
func (s *state) checkAcquire(condition clientapi.Condition, generation uint64) lookup.Refusal {
	return s.getToken().checkAcquire(s.getMetadata().Generation, condition, generation)
}

func (s *tokenState) checkAcquire(storedGeneration uint64, condition clientapi.Condition, generation uint64) lookup.Refusal {
	if condition.ClientID != "" && condition == s.Retried {
		return lookup.Refusal{Cause: lookup.RefusedForRepeat}
	}
	if condition.Token != 0 {
		if reason := s.checkCondition(condition); reason != clientapi.NotLost {
			return lookup.Refusal{Cause: lookup.RefusedForToken, Reason: reason}
		}
	}
	if generation != 0 && generation < storedGeneration {
		return lookup.Refusal{Cause: lookup.RefusedForGeneration}
	}
	return lookup.Refusal{}
}

// checkTransfer decides on the committed state, so that a refusal disturbs no
// handle and waits for no write (H3, H4).
func (l *Layer) checkTransfer(e *entry, message *lookup.Transfer) lookup.Refusal {
	if message.Purpose == lookup.PurposeMove {
		if e.handle != nil || !e.isOfferedTo(message.Attempt.Origin) {
			return lookup.Refusal{Cause: lookup.RefusedForContention}
		}
		return lookup.Refusal{}
	}
	committed := newState(new(e.getCommitted()))
	refused := committed.checkAcquire(message.Condition, message.Generation)
	if committed.getMetadata().isRevocable {
		return lookup.Refusal{} // The next owner decides, since the refusal might not be final (H21).
	}
	if refused.Cause == lookup.NotRefused && l.isLateTransfer(&committed, message) {
		return lookup.Refusal{Cause: lookup.RefusedForLateness}
	}
	if refused.Cause == lookup.RefusedForToken && committed.getToken().Token < message.Condition.Token && !l.disproveToken(e, message.Condition.Token) {
		return lookup.Refusal{Cause: lookup.RefusedWithoutLease}
	}
	return refused
}

// disproveToken reports whether token, which is above that of e, cannot be a successor's (H4).
// In place of trusting its lease, the node starts a confirmation, which decides the acquire's next attempt.
func (l *Layer) disproveToken(e *entry, token uint64) bool {
	if hasLease := l.host.HasLease(l.host.Now()); !hasLease || !l.config.ConfirmReads {
		return hasLease
	}
	if contended := e.startContention(l.now.Monotonic); contended.disprovedToken == token {
		contended.disprovedToken = 0
		return true
	}
	p := e.pipeline
	if p.unconfirmedToken = token; len(p.unconfirmed) == 0 {
		p.unconfirmed = append(p.unconfirmed, job{})
	}
	return false
}

// executeAcquire puts the token, the generation and the operations of an acquire
// into one write, which after a load is also the write-back (H2, R4).
func (l *Layer) executeAcquire(p *pipeline, t *task) error {
	request := t.request
	p.acquirer = nil
	if refused := p.latest.checkAcquire(request.Condition, request.Generation); refused.Cause != lookup.NotRefused {
		return makeRefusalError(refused, request)
	}
	if l.isLateAcquire(p, t) {
		return errLateAcquire
	}
	token := tokenState{Token: p.entry.sequence, Options: request.Options}
	token.Options.GracePeriod = cmp.Or(token.Options.GracePeriod, l.config.GracePeriod)
	if l.clusterMap.GetFormatVersion() >= finalFormatVersion {
		token.ArrivedAt = l.convertToClusterTime(t.getArrivalTime())
	}
	if request.resumed != nil {
		token = *p.latest.getToken()
		token.GraceDeadline, token.SuspendedIdleTimeout = 0, 0
	} else if request.Condition.ClientID != "" {
		token.Retried = request.Condition
	}

	if result := l.applyChangesOfAcquire(p, request); result != lookup.StatusApplied || hasFailure(request.Results) {
		return convertStatus(result, request, &l.config)
	}
	t.inDoubt = true
	if request.resumed == nil {
		previous := p.latest.getToken()
		if request.Condition.Token == previous.Token {
			previous.confirmDelivery()
		}
		t.newToken, token.Inherited = token.Token, previous.getSuccessorEvents(p.isTokenUndelivered)
	}
	metadata := p.latest.getMetadata()
	metadata.Generation = max(metadata.Generation, request.Generation)
	p.acquirer, p.isAttaching = t, true
	l.attachToken(p, token)
	l.applyExpiry(p)
	return nil
}

// finishAcquire gives e the handle of an acquire whose token has committed.
func (l *Layer) finishAcquire(e *entry, request *Request) {
	switch resumed := request.resumed; {
	case resumed == nil:
		if replaced := l.unverified.byKey[e.key]; replaced != nil {
			l.unverified.End(e.key, replaced.token, clientapi.TakenOver)
		}
		if request.Handle = request.HandleBuffer; request.Handle == nil {
			request.Handle = new(Handle)
		}
		*request.Handle = Handle{key: e.key, token: e.sequence, connectionID: request.ConnectionID, onLost: request.OnLost, onChange: request.OnChange}
		request.Handle.awaitsFirstWrite = record.AreReadOnly(request.Operations)
		request.Handle.isUndelivered.Store(request.AwaitsDelivery)
		request.Handle.hasArmedInheritance = e.inheritance == armedInheritance
		l.attachHandle(e, request.Handle)
	case l.unverified.isPending(resumed):
		l.unverified.remove(resumed)
		l.attachHandle(e, resumed.Handle)
		l.stats.ResumedHandles++
		resumed.notifyOfChange()
	}
	if !isAttached(e.pipeline.latest.holder) {
		l.revokeHandle(e, clientapi.Released)
	}
}
