package owner

import (
	"errors"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// This file makes a process send the proof of each of its tokens that a record may know as unproven (H25).

// maxReplyDelay is how long the reply of an acquire can stay unsent after its handle has ended.
const maxReplyDelay = 15 * time.Second

var errDiscardTooEarly = errors.New("the record needs the proof of a later token before it can finish this discard")

// unprovenToken is the part of a Handle whose acquire has stored its token as unproven.
type unprovenToken struct {
	// inherited is for lookup.Detachment.Inherited.
	inherited string
	// abortReply is Acquire.AbortReply, or nil once it has been called.
	abortReply func(*Handle)
}

// deliveredUnprovenToken is shared by the handles that are never discarded.
var deliveredUnprovenToken = new(unprovenToken)

func newUnprovenToken(acquire *Acquire, inherited string) *unprovenToken {
	switch {
	case inherited == "":
		return nil
	case !acquire.AwaitsDelivery:
		return deliveredUnprovenToken
	}
	return &unprovenToken{inherited: inherited, abortReply: acquire.AbortReply}
}

type keyToken struct {
	key   string
	token uint64
}

// unsentReplies has the handles with an unproven token that have ended before their reply was sent.
type unsentReplies struct {
	byToken map[keyToken]*Handle
	// all also has those that have been taken since the last tick.
	all []unsentReply
}

type unsentReply struct {
	*Handle
	// abortAt is monotonic, and 0 until the next tick.
	abortAt time.Duration
}

// addIfUnsent follows the end of h.
func (u *unsentReplies) addIfUnsent(h *Handle) {
	if h.unproven == nil || !h.IsUndelivered() {
		return
	}
	if u.byToken == nil {
		u.byToken = map[keyToken]*Handle{}
	}
	u.byToken[keyToken{h.key, h.token}], u.all = h, append(u.all, unsentReply{Handle: h})
}

// takeInherited removes the handle with token, and returns the Inherited of its discard.
func (u *unsentReplies) takeInherited(key string, token uint64) string {
	h := u.byToken[keyToken{key, token}]
	if h == nil {
		return ""
	}
	delete(u.byToken, keyToken{key, token})
	return h.unproven.inherited
}

// endReplacedHandle ends h, whose token has been replaced or has ended. deliveredToken is that of the record, or 0 if it is unknown.
func (p *Process) endReplacedHandle(h *unverifiedHandle, reason clientapi.LossReason, deliveredToken uint64) {
	if p.unverified.End(h.key, h.token, reason) && h.unproven != nil && h.token > deliveredToken && !h.IsUndelivered() {
		p.queueDetachment(h.key, lookup.Detachment{Token: h.token})
	}
}

// pausedDiscard is a discard that has failed with errDiscardTooEarly.
type pausedDiscard struct {
	queuedDetachment
	dueAt time.Duration
}

// queueDueProofs queues the proofs of the replies that have been sent, and the discards that are due again.
func (p *Process) queueDueProofs(now time.Duration) {
	for len(p.pausedDiscards) > 0 && p.pausedDiscards[0].dueAt <= now {
		p.detachQueue = append(p.detachQueue, collections.TakeFirst(&p.pausedDiscards).queuedDetachment)
	}
	unsent := &p.unverified.unsent
	for index := range unsent.all {
		switch reply := &unsent.all[index]; {
		case unsent.byToken[keyToken{reply.key, reply.token}] == nil:
			reply.Handle = nil
		case !reply.IsUndelivered():
			unsent.takeInherited(reply.key, reply.token)
			p.queueDetachment(reply.key, lookup.Detachment{Token: reply.token})
			reply.Handle = nil
		case reply.abortAt == 0:
			reply.abortAt = now + maxReplyDelay
		case now >= reply.abortAt && reply.unproven.abortReply != nil:
			reply.unproven.abortReply(reply.Handle)
			reply.unproven.abortReply = nil
		}
	}
	unsent.all = slices.DeleteFunc(unsent.all, func(reply unsentReply) bool { return reply.Handle == nil })
}
