// Package session has the rules for a record's token, its grace period, its idle timeout
// and its events (docs/protocol/handles.md). They are functions of a State and a time.
// The record's owner applies and commits their results.
//
// A token goes through these states (H1):
//
//	        acquire            H16, H18
//	(any) ----------> attached -------> detached
//	                     |     <-------    |
//	             release |        H6       | release, grace deadline, idle expiry
//	                     +----> ended <----+
//
// The process to which it is attached is in the Holder of the copy's header, where voters can see it.
// All times are cluster times in Unix milliseconds, unless they are called monotonic.
package session

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// State is what a record stores about its sessions.
type State struct {
	// Generation is the highest generation with which the record was acquired.
	Generation uint64
	Token      Token
	Events     PendingEvents
	// IsRevocable is set if the decoded copy had a replaced token that its writer could have restored (H21).
	IsRevocable bool
}

// Token is the state of a record's last token.
type Token struct {
	// Token is 0 if the record was never acquired.
	Token uint64
	// GraceDeadline is 0 unless the token is detached.
	GraceDeadline int64
	// ArrivedAt is when the acquire had reached its node at the latest. It is 0 before format 6 (H24).
	ArrivedAt int64
	// EndReason is NotLost until the token has ended.
	EndReason clientapi.LossReason
	// Retried is the condition of the acquire that created Token, if that may be retried (H5).
	Retried clientapi.Condition
	Options clientapi.TokenOptions
	// LossToken is 0 unless Token was discarded. It is then the one whose loss event it has taken over, or else Token (H21).
	LossToken uint64
	// ExpiryToken, if not 0, is the earlier token from which Token has taken over ReportsExpiry.
	ExpiryToken uint64
	// Inherited has the events of earlier tokens until Token is known to be delivered or discarded (H22).
	Inherited RequestedEvents
	// Unproven is Token or an earlier one. While it is set, DeliveredToken is the newest that is known as delivered, or 0 (H25).
	Unproven       Unproven
	DeliveredToken uint64
	// DiscardedExpiryToken, while Unproven is set, is the newest discarded token that asked for an expiry event, or 0.
	// Its request applies again if a proof drops the inherited one (H25).
	DiscardedExpiryToken uint64
	// ShadowedLosses is the encoded lossChain of format 5, or "".
	ShadowedLosses string
	// SuspendedIdleTimeout, in milliseconds, applies again once the token has a handle (Q1).
	SuspendedIdleTimeout int64
}

// IsLive reports whether the token is attached or detached.
func (t *Token) IsLive() bool { return t.Token != 0 && t.EndReason == clientapi.NotLost }

// WithEnd returns what remains of the token after its end (H10). A request for an expiry event outlasts it (N3).
func (t *Token) WithEnd(reason clientapi.LossReason) Token {
	ended := Token{Token: t.Token, EndReason: reason}
	ended.setExpiryToken(t.GetArmedEvents().ExpiryToken)
	return ended
}

// checkCondition returns NotLost if condition holds, and otherwise why its token
// is no longer valid (H3, H5).
func (t *Token) checkCondition(condition clientapi.Condition) clientapi.LossReason {
	isRetry := condition.ClientID != "" && condition.ClientID == t.Retried.ClientID &&
		condition.Token == t.Retried.Token && condition.Attempt > t.Retried.Attempt
	switch {
	case condition.Token == t.Token || isRetry:
		return t.EndReason
	case condition.Token < t.Token:
		return clientapi.TakenOver
	}
	// The record has been purged or restored from a backup.
	return clientapi.Expired
}

// CheckAcquire evaluates the condition and the generation of an acquire.
func (s *State) CheckAcquire(condition clientapi.Condition, generation uint64) lookup.Refusal {
	if condition.ClientID != "" && condition == s.Token.Retried {
		return lookup.Refusal{Cause: lookup.RefusedForRepeat}
	}
	if condition.Token != 0 {
		if reason := s.Token.checkCondition(condition); reason != clientapi.NotLost {
			return lookup.Refusal{Cause: lookup.RefusedForToken, Reason: reason}
		}
	}
	if generation != 0 && generation < s.Generation {
		return lookup.Refusal{Cause: lookup.RefusedForGeneration}
	}
	return lookup.Refusal{}
}

// maxArrivalLead is how far, in milliseconds, another node's estimate of cluster time can be ahead.
const maxArrivalLead = 5000

// IsAcquiredAfter reports whether the live token is that of an acquire that arrived after cutoff, if that is not 0 (H24).
// A higher generation states the order exactly, and overrules the times.
func (s *State) IsAcquiredAfter(cutoff int64, generation uint64, now int64) bool {
	// A time far in the future was stored before cluster time was stepped back (T8).
	isLater := cutoff < s.Token.ArrivedAt && s.Token.ArrivedAt <= now+maxArrivalLead
	return cutoff != 0 && isLater && s.Token.IsLive() && generation <= s.Generation
}
