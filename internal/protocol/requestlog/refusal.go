package requestlog

import (
	"encoding/binary"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/versioned"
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

// HasRefusal reports whether AddRefusal has been called for the id and the token of request.
func (r *Log) HasRefusal(request *Request) bool {
	_, _, isFound := r.findRequest(combineWithToken(request.digest, request.Token))
	return isFound
}

// AddRefusal logs that request was fenced, although its token is live.
func (r *Log) AddRefusal(context *Context, request *Request) {
	token := request.Token
	r.appendRequest(loggedRequest{
		id: combineWithToken(request.digest, token), fingerprint: fingerprint{uint32(token >> 32), uint32(token)}, expiresAt: context.getExpiry(),
	})
}

// IsAbandoned reports whether AbandonUpdate has been called for the id of request and revision.
func (r *Log) IsAbandoned(request *Request, revision versioned.Version) bool {
	_, _, isFound := r.findRequest(combineWithRevision(request.digest, revision))
	return isFound
}

// AbandonUpdate logs that the closure of an Update with the id of request has failed on revision.
func (r *Log) AbandonUpdate(context *Context, request *Request, revision versioned.Version) {
	r.appendRequest(loggedRequest{id: combineWithRevision(request.digest, revision), expiresAt: context.getExpiry()})
}

func combineWithRevision(id idDigest, revision versioned.Version) idDigest {
	return computeIDDigest(fmt.Sprintf("%x %d %d", id, revision.Sequence, revision.Counter))
}
