package ownership

import (
	"encoding/binary"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// This file makes the refusal of a live token final for its request id (O15). A node
// without the handle refuses the token, but the node with the handle may still hold an
// earlier attempt of the request.
//
// A refusal is an entry of the request log. Its id combines the request id and the token,
// so that the id stays usable under other tokens. Its fingerprint holds the token.

func combineWithToken(id idDigest, token uint64) idDigest {
	binary.LittleEndian.PutUint64(id[:], binary.LittleEndian.Uint64(id[:])^token)
	return id
}

// getRefusedToken returns 0 unless r is a refusal.
func (r *loggedRequest) getRefusedToken() uint64 {
	if r.outcome != "" || r.getUndoKind() != notUndo {
		return 0
	}
	return uint64(r.fingerprint.shape)<<32 | uint64(r.fingerprint.arguments)
}

// countRefusal follows the addition or removal of logged, which has changed the log's length by addedBytes.
func (r *requestLog) countRefusal(logged *loggedRequest, addedBytes int) {
	if logged.getRefusedToken() != 0 {
		r.refusalBytes += addedBytes
	}
}

func (r *requestLog) hasRefusal(id idDigest, token uint64) bool {
	_, _, found := r.findRequest(combineWithToken(id, token))
	return found
}

// getByKeyMarker returns the id of a second refusal, which shows that the refusal of id was that of a repeat by key.
func getByKeyMarker(id idDigest) idDigest { return combineWithToken(id, clientapi.RepeatOnlyToken) }

// getRefusalStatus is for a step whose id has a refusal. A current handle is fenced only if its token was refused for that id.
func (r *requestLog) getRefusalStatus(id idDigest, s *step) status {
	if s.usesHandle && !s.isFenced && r.hasRefusal(getByKeyMarker(id), s.token) {
		return statusRefusedByKey
	}
	return statusFenced
}

// mayAcceptToken reports whether token is live, or could be again after a withdrawal (H22).
func (s *state) mayAcceptToken(token uint64) bool {
	condition := clientapi.Condition{Token: token}
	return token != 0 && (s.checkAcquire(condition, 0).Cause == notRefused || s.mayAcceptLater(condition, 0))
}

func (l *Layer) refuseFencedRequest(p *pipeline, id idDigest, token uint64) status {
	if token == clientapi.RepeatOnlyToken {
		return l.refuseUnderAllTokens(p, id)
	}
	return l.refuseUnderToken(p, token, id)
}

// refuseUnderToken logs the refusal of all ids or none, if token is live. Refusals may outlast
// Config.RetryWindow, so they are limited like the ids that an outage retains.
func (l *Layer) refuseUnderToken(p *pipeline, token uint64, ids ...idDigest) status {
	if !p.latest.mayAcceptToken(token) {
		return statusFenced
	}
	if r := p.entry.requests; !r.isEmpty() && (uint64(r.refusalBytes) >= l.getMaxRetainedLogBytes() || len(r.data) >= l.getMaxLogBytes(p, p.latest.record)) {
		return statusRequestLogFull
	}
	for _, id := range ids {
		l.logRefusal(p, loggedRequest{id: combineWithToken(id, token), fingerprint: fingerprint{uint32(token >> 32), uint32(token)}})
	}
	p.markChanged()
	return statusFenced
}

// refuseUnderAllTokens refuses a repeat that does not name the token of its first attempt.
func (l *Layer) refuseUnderAllTokens(p *pipeline, id idDigest) status {
	tokens := []uint64{p.latest.getToken().Token}
	for _, replaced := range p.latest.getMetadata().Replaced {
		tokens = append(tokens, replaced.State.Token)
	}
	for _, token := range tokens {
		if p.entry.requests.hasRefusal(id, token) {
			continue
		}
		if result := l.refuseUnderToken(p, token, id, getByKeyMarker(id)); result != statusFenced {
			return result
		}
	}
	return statusFenced
}

var errUnloggedRefusal = fmt.Errorf("%w: this call requires a queue cursor or a token, and an owner of an earlier release cannot refuse its request id for good",
	clientapi.ErrUnavailable)

// mayHaveRunInEarlierRelease reports whether f may have run at a node without refuseUnderAllTokens.
// After an unanswered attempt, owner may only have replayed the outcomes of another node.
func (l *Layer) mayHaveRunInEarlierRelease(f *forward, owner clustermap.Incarnation) bool {
	member := l.clusterMap.FindMember(owner)
	return f.lacksLabels && (f.hasUnansweredAttempt || member == nil || member.MaxFormatVersion < record.LabelFormatVersion)
}

func (l *Layer) logRefusal(p *pipeline, refused loggedRequest) {
	refused.expiresAt = l.addMilliseconds(l.config.RetryWindow)
	p.entry.startRequestLog().appendRequest(refused)
}
