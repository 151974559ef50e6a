package ownership

import (
	"encoding/binary"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file makes the refusal of a live token final for its request id (O15). A node
// without the handle refuses the token, but the node with the handle may still hold an
// earlier attempt of the request.
//
// A refusal is an entry of the request log. Its id combines the request id and the token,
// so that the id stays usable under other tokens. Its fingerprint holds the token, for the
// previous release. Once the refusal has been dropped, the request floor refuses the id (O22).

func combineWithToken(id idDigest, token uint64) idDigest {
	binary.LittleEndian.PutUint64(id[:], binary.LittleEndian.Uint64(id[:])^token)
	return id
}

func (r *requestLog) hasRefusal(id idDigest, token uint64) bool {
	_, _, found := r.findRequest(combineWithToken(id, token))
	return found
}

// mayAcceptToken reports whether token is live.
func (s *state) mayAcceptToken(token uint64) bool {
	return token != 0 && s.checkAcquire(clientapi.Condition{Token: token}, 0).Cause == lookup.NotRefused
}

// refuseFencedRequest logs the refusal of id, if token is live.
func (l *Layer) refuseFencedRequest(p *pipeline, id idDigest, token uint64) status {
	if !p.latest.mayAcceptToken(token) {
		return statusFenced
	}
	if r := p.entry.requests; !r.isEmpty() && len(r.data) >= l.getMaxLogBytes(p, p.latest.record) {
		return statusRequestLogFull
	}
	l.logRefusal(p, loggedRequest{id: combineWithToken(id, token), fingerprint: fingerprint{uint32(token >> 32), uint32(token)}})
	p.markChanged()
	return statusFenced
}

func (l *Layer) logRefusal(p *pipeline, refused loggedRequest) {
	refused.expiresAt = l.addMilliseconds(l.config.RetryWindow)
	p.entry.startRequestLog().appendRequest(refused)
}
