package owner

import (
	"cmp"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// This file checks and commits acquires (H2 to H5).

// MaxClientIDBytes is the size limit of Condition.ClientID.
const MaxClientIDBytes = 128

// ErrZeroToken is the answer to a client whose condition names the token 0.
var ErrZeroToken = fmt.Errorf("%w: 0 is never a record's token", clientapi.ErrFenced)

// makeRefusalError returns the error of an acquire that was refused.
func makeRefusalError(r lookup.Refusal, acquire *Acquire) error {
	if r.Cause == lookup.RefusedForLateness {
		return errLateAcquire
	}
	if r.Cause == lookup.RefusedForRepeat {
		return fmt.Errorf("%w: attempt %d has run already; repeat the acquire with a higher attempt number", clientapi.ErrOutcomeUnknown, acquire.Condition.Attempt)
	}
	if r.Cause == lookup.RefusedForToken {
		return &fencedError{token: acquire.Condition.Token, reason: r.Reason}
	}
	return fmt.Errorf("%w: the record was acquired with a generation above %d", clientapi.ErrStaleGeneration, acquire.Generation)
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

// checkTransfer decides on the committed state, so that a refusal disturbs no
// handle and waits for no write (H3, H4).
func (shard *Shard) checkTransfer(e *entry, message *lookup.Transfer) lookup.Refusal {
	if message.Purpose == lookup.PurposeMove {
		if e.handle != nil || !e.isOfferedTo(message.Attempt.Origin) {
			return lookup.Refusal{Cause: lookup.RefusedForContention}
		}
		return lookup.Refusal{}
	}
	committed := e.getCommittedMetadata()
	refused := committed.CheckAcquire(message.Condition, message.Generation)
	if committed.IsRevocable {
		return lookup.Refusal{} // The next owner decides, since the refusal might not be final (H21).
	}
	if refused.Cause == lookup.NotRefused && shard.isLateTransfer(committed, message) {
		return lookup.Refusal{Cause: lookup.RefusedForLateness}
	}
	if refused.Cause == lookup.RefusedForToken && committed.Token.Token < message.Condition.Token && !shard.verifyTokenIsUnissued(e, message.Condition.Token) {
		return lookup.Refusal{Cause: lookup.RefusedWithoutLease}
	}
	return refused
}

// verifyTokenIsUnissued reports whether token, which is above that of e, cannot be a successor's (H4).
// In place of trusting its lease, the node starts a confirmation, which decides the acquire's next attempt.
func (shard *Shard) verifyTokenIsUnissued(e *entry, token uint64) bool {
	if hasLease := shard.host.HasLease(shard.host.Now()); !hasLease || !shard.config.ConfirmReads {
		return hasLease
	}
	if contended := e.startContention(shard.now.Monotonic); contended.unissuedToken == token {
		contended.unissuedToken = 0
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
func (shard *Shard) executeAcquire(p *pipeline, t *task) error {
	request, acquire := t.request, t.request.AsAcquire()
	p.acquirer = nil
	if refused := p.latest.getMetadata().CheckAcquire(acquire.Condition, acquire.Generation); refused.Cause != lookup.NotRefused {
		return makeRefusalError(refused, acquire)
	}
	if shard.isLateAcquire(p, t) {
		return errLateAcquire
	}
	token := session.Token{Token: p.entry.sequence, Options: acquire.Options}
	token.Options.GracePeriod = cmp.Or(token.Options.GracePeriod, shard.config.GracePeriod)
	if shard.clusterMap.GetFormatVersion() >= finalFormatVersion {
		token.ArrivedAt = shard.convertToClusterTime(t.getArrivalTime())
	}
	if acquire.resumed != nil {
		token = *p.latest.getToken()
		token.GraceDeadline, token.SuspendedIdleTimeout = 0, 0
	} else if acquire.Condition.ClientID != "" {
		token.Retried = acquire.Condition
	}

	if result := shard.applyChangesOfAcquire(p, acquire); result != lookup.StatusApplied || hasFailure(acquire.Results) {
		return convertStatus(result, request, &shard.config)
	}
	t.inDoubt = true
	if acquire.resumed == nil {
		t.newToken, t.inherited = token.Token, shard.sessions.inheritEvents(p, &token, acquire.Condition)
	}
	metadata := p.latest.getMetadata()
	metadata.Generation = max(metadata.Generation, acquire.Generation)
	p.acquirer, p.isAttaching = t, true
	shard.sessions.attachToken(p, token)
	shard.sessions.applyExpiry(p)
	return nil
}

// finishAcquire gives e the handle of an acquire whose token has committed.
func (t *handleTable) finishAcquire(e *entry, acquire *Acquire, inherited string) {
	switch resumed := acquire.resumed; {
	case resumed == nil:
		if replaced := t.unverified.findKey(e.key); replaced != nil {
			t.process.endReplacedHandle(replaced, clientapi.TakenOver, e.pipeline.latest.getToken().GetDeliveredToken())
		}
		if acquire.Handle = acquire.HandleBuffer; acquire.Handle == nil {
			acquire.Handle = new(Handle)
		}
		*acquire.Handle = Handle{key: e.key, token: e.sequence, connectionID: acquire.ConnectionID, onLost: acquire.OnLost, onChange: acquire.OnChange}
		acquire.Handle.setFlag(awaitsFirstWriteFlag, record.AreReadOnly(acquire.Operations))
		acquire.Handle.setFlag(undeliveredFlag, acquire.AwaitsDelivery)
		acquire.Handle.unproven = newUnprovenToken(acquire, inherited)
		acquire.Handle.setFlag(armedInheritanceFlag, e.inheritance == session.ArmedInheritance)
		t.attachHandle(e, acquire.Handle)
	case t.unverified.isPending(resumed):
		t.unverified.remove(resumed)
		t.attachHandle(e, resumed.Handle)
		t.stats.ResumedHandles++
		resumed.notifyOfChange()
	}
	if !session.IsAttached(e.pipeline.latest.holder) {
		t.revokeHandle(e, clientapi.Released)
	}
}
