package ownership

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file withdraws the token of an acquire that failed after its write was sent (H21, H22).
//
// Only the acquire's process knows whether its caller got the token. To any other owner
// the token is provisional for as long as the record stores what it has replaced.

// maxReplacedTokens bounds a chain of provisional tokens.
const maxReplacedTokens = 8

var errProvisionalToken = fmt.Errorf("%w: the outcome of the record's latest acquire is not known yet", clientapi.ErrUnavailable)

// replacedToken is the state that a provisional token has replaced.
type replacedToken struct {
	State      tokenState
	Holder     uint64
	Generation uint64
	// IsFinal is set once a client may have seen that State was replaced.
	IsFinal bool
	// HasMissedExpiry is set if the record has expired since, which State may have to report (N3).
	HasMissedExpiry bool
}

func (r *replacedToken) Code(c *wire.Codec) {
	r.State.Code(c)
	r.State.codeFormat4(c)
	wire.Uint(c, &r.Holder)
	wire.Uint(c, &r.Generation)
	wire.Bool(c, &r.IsFinal)
	wire.Bool(c, &r.HasMissedExpiry)
}

// removeLimit makes any owner detach the token once it is restored (H9).
func (r *replacedToken) removeLimit() {
	process, _ := decodeAttachment(r.Holder)
	r.Holder = uint64(process)
}

// undoReplacement returns what remains of r and its successor if that is withdrawn. A final
// replacement stays, but takes over the grace period and the events of r (H22).
func (r *replacedToken) undoReplacement(successor replacedToken, formatVersion uint32) replacedToken {
	if !r.IsFinal {
		if r.State.isLive() {
			r.State.SuspendedIdleTimeout = cmp.Or(successor.State.SuspendedIdleTimeout, r.State.SuspendedIdleTimeout)
		}
		return *r
	}
	state, options := &successor.State, r.State.Options
	if options.ReportsExpiry && formatVersion >= expiryTokenFormatVersion {
		state.ExpiryToken = r.State.getExpiryToken()
	}
	options.ReportsExpiry = options.ReportsExpiry || state.Options.ReportsExpiry
	state.Options, state.InheritedToken = options, cmp.Or(r.State.getHolderToken(), state.Token)
	if r.State.isLive() {
		successor.Holder, state.GraceDeadline = r.Holder, r.State.GraceDeadline
	}
	successor.HasMissedExpiry = r.HasMissedExpiry
	successor.removeLimit()
	return successor
}

// listTokens returns the replaced tokens, oldest first, and then the latest one.
func (s *state) listTokens() []replacedToken {
	m := s.getMetadata()
	return append(m.Replaced, replacedToken{State: m.Token, Holder: s.holder, Generation: m.Generation})
}

// saveToken precedes the acquire that replaces the latest token.
func (p *pipeline) saveToken() {
	tokens := p.latest.listTokens()
	p.latest.getMetadata().Replaced, p.entry.hasReplacedTokens = tokens[max(0, len(tokens)-maxReplacedTokens):], true
}

// confirmToken follows any proof that the latest token will not be withdrawn. It needs no write of its own.
func (s *state) confirmToken() { s.getMetadata().Replaced = nil }

// confirmDeliveredToken is confirmToken for the token of h, unless its reply may still be lost (H23).
func (p *pipeline) confirmDeliveredToken(h *Handle) {
	p.entry.hasReplacedTokens = p.latest.confirmTokenUnless(h.isUndelivered.Load())
}

// confirmTokenUnless only makes the replacements final if isUndelivered, but keeps no chain
// that could delay the next acquire (H21).
func (s *state) confirmTokenUnless(isUndelivered bool) (keepsChain bool) {
	if keepsChain = isUndelivered && len(s.getMetadata().Replaced) < maxReplacedTokens-1; keepsChain {
		s.finalizeReplacements()
	} else {
		s.confirmToken()
	}
	return keepsChain
}

// finalizeReplacements rules out that a replaced token becomes valid again (H22).
func (s *state) finalizeReplacements() {
	replaced := s.getMetadata().Replaced
	for index := range replaced {
		replaced[index].IsFinal = true
	}
}

// noteExpiry precedes reportExpiry, so that an expiry has one event even after a withdrawal.
func (s *state) noteExpiry() {
	m := s.getMetadata()
	for index := range m.Replaced {
		if r := &m.Replaced[index]; m.Token.Options.ReportsExpiry {
			r.State.Options.ReportsExpiry = false
		} else {
			r.HasMissedExpiry = true
		}
	}
}

// mayAcceptLater reports whether a withdrawal could remove the cause for which an acquire is refused.
func (s *state) mayAcceptLater(condition clientapi.Condition, generation uint64) bool {
	if s.checkAcquire(condition, generation).Cause == refusedForToken {
		generation = 0
	}
	return slices.ContainsFunc(s.getMetadata().Replaced, func(r replacedToken) bool {
		return !r.IsFinal && r.State.checkAcquire(r.Generation, condition, generation).Cause == notRefused
	})
}

// refuseAcquire returns the error of an acquire that the latest state refuses. If a withdrawal
// could change that, it waits for a present or paused process, and overrules any other (H22).
func (l *Layer) refuseAcquire(p *pipeline, request *Request, refused refusal) error {
	if refused.Cause != refusedForRepeat && p.latest.mayAcceptLater(request.Condition, request.Generation) {
		if l.mayHolderWithdraw(p) {
			return errProvisionalToken
		}
		p.latest.finalizeReplacements()
		p.markChanged()
	}
	return refused.makeError(request)
}

// mayHolderWithdraw reports whether the process of the latest token can be expected to decide on it.
// A paused one is awaited only if that could save a session.
func (l *Layer) mayHolderWithdraw(p *pipeline) bool {
	hasSession := slices.ContainsFunc(p.latest.getMetadata().Replaced, func(r replacedToken) bool { return r.State.isLive() })
	return l.isHolderPresent(p) || hasSession && l.mayHolderBePaused(p)
}

func (l *Layer) isHolderPresent(p *pipeline) bool {
	process, _ := decodeAttachment(p.latest.holder)
	return l.clusterMap.FindMemberByProcess(process) != nil
}

// mayHolderBePaused reports whether the absence of the attached token's process is still short,
// and not known to be an exit.
func (l *Layer) mayHolderBePaused(p *pipeline) bool {
	if process, _ := decodeAttachment(p.latest.holder); l.host.GetTimeline().HasExited(process) {
		return false
	}
	absence := l.host.GetTimeline().GetConfirmedTime() - l.getGraceStart(p)
	return isAttached(p.latest.holder) && absence < l.config.DeferredTransferTimeout.Milliseconds()
}

// mustAwaitWithdrawals reports whether an acquire would drop the oldest replaced token, which
// may be the real holder's, although the latest token's process is about to shorten the chain (H21).
func (l *Layer) mustAwaitWithdrawals(p *pipeline, request *Request) bool {
	m := p.latest.getMetadata()
	return len(m.Replaced) == maxReplacedTokens && request.Condition.Token != m.Token.Token && l.mayHolderWithdraw(p)
}

// mustWithdraw reports whether the latest token is that of a failed acquire of this process.
func (l *Layer) mustWithdraw(p *pipeline) bool {
	if len(l.process.unreturned) == 0 || p.latest.holder == 0 || p.hasHolder() {
		return false
	}
	m := p.latest.getMetadata()
	return len(m.Replaced) > 0 && l.process.unreturned[queuedDetachment{p.entry.key, detachment{Token: m.Token.Token, IsUnreturned: true}}]
}

// WithdrawHandle ends the handle of an acquire whose reply has not reached its client (H23).
// If that handle has ended already, its token is still withdrawn, since its successor may be too.
func (l *Layer) WithdrawHandle(key string, token uint64) {
	if !l.beginCall() {
		return
	}
	if e := l.findEntry(key); e != nil && e.hasHandle(token) {
		l.revokeHandle(e, clientapi.Released)
	}
	l.process.WithdrawHandle(key, token)
	l.admitWaitingWork()
}

// detachToken runs a call of the detach queue, which may be a repetition (H18, H21).
func (l *Layer) detachToken(p *pipeline, d detachment) {
	tokens, index := p.findLiveToken(d.Token)
	if p.entry.handle != nil && (!d.IsUndelivered || index == 0 || index == len(tokens)-1) {
		return
	}
	keepsReplaced := d.KeepsReplaced && index > 0 && len(tokens) < maxReplacedTokens
	if d.IsUndelivered && index > 0 || keepsReplaced {
		// The token has had a handle, so clients may have seen its predecessors replaced (H22).
		for earlier := range index {
			tokens[earlier].IsFinal = true
		}
		d.IsUnreturned = d.IsUndelivered
	}
	switch {
	case index < 0, tokens[index].State.isWithdrawn() && tokens[index].State.Token == d.Token:
		return
	case !d.IsUnreturned && (index == 0 || keepsReplaced) && !isAttached(tokens[index].Holder):
		return
	case keepsReplaced:
		tokens[index].removeLimit()
	case !d.IsUnreturned:
		tokens = tokens[index:]
		tokens[0].removeLimit()
	case index == 0:
		// The predecessor is unknown, as in format 3.
		tokens[0].State.Options.ReportsLoss = false
		tokens[0].removeLimit()
	default:
		tokens = slices.Replace(tokens, index-1, index+1, tokens[index-1].undoReplacement(tokens[index], l.clusterMap.GetFormatVersion()))
	}
	l.setTokens(p, tokens)
	if d.IsUnreturned {
		l.revertIdleTimeout(p)
	}
}

// releaseReplacedToken follows the refusal of a release. A withdrawal must then neither
// restore token, nor cause its event unless it was abandoned (H22).
func (l *Layer) releaseReplacedToken(p *pipeline, token uint64, isAbandoned bool) {
	if tokens, index := p.findLiveToken(token); index >= 0 {
		released := &tokens[index]
		released.IsFinal, released.State.Options.ReportsLoss = true, released.State.Options.ReportsLoss && isAbandoned
		l.setTokens(p, tokens[index:])
	}
}

// findLiveToken returns listTokens, and the index of the live one whose holder had token.
// That is -1 while the record has a delivered handle here, since nothing can be withdrawn.
func (p *pipeline) findLiveToken(token uint64) (tokens []replacedToken, index int) {
	if h := p.entry.handle; h != nil && !h.isUndelivered.Load() {
		return nil, -1
	}
	tokens = p.latest.listTokens()
	return tokens, slices.IndexFunc(tokens, func(r replacedToken) bool { return r.State.isLive() && r.State.getHolderToken() == token })
}

// setTokens is the inverse of listTokens.
func (l *Layer) setTokens(p *pipeline, tokens []replacedToken) {
	m, last := p.latest.getMetadata(), tokens[len(tokens)-1]
	m.Replaced, m.Generation, p.latest.holder = tokens[:len(tokens)-1], last.Generation, last.Holder
	l.stopIdleTimeout(p)
	if l.setToken(p, last.State); last.HasMissedExpiry {
		l.reportExpiry(p)
	}
	l.applyExpiry(p)
}
