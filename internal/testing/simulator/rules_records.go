package simulator

import (
	"cmp"
	"errors"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// This file checks the token and the events in successive versions of a record.

// recordVersion is a copy that a voter has stored.
type recordVersion struct {
	versioned.Copy
	// metadata is decoded on first use.
	metadata *owner.Metadata
}

// findVersion returns nil unless a voter whose reads work has stored version.
func (v *invariants) findVersion(key string, version versioned.Version) *recordVersion {
	return v.versions[replication.KeyVersion{Key: key, Version: version}]
}

func getRecord(copied *versioned.Copy) record.Record { return record.Record(copied.Value) }

func (r *recordVersion) getMetadata() *owner.Metadata {
	if r.metadata == nil {
		r.metadata = owner.DecodeMetadata(r.Metadata)
	}
	return r.metadata
}

// getLiveToken returns the token if it is attached or detached, or else 0.
func (r *recordVersion) getLiveToken() uint64 {
	if token := &r.getMetadata().Token; token.EndReason == clientapi.NotLost {
		return token.Token
	}
	return 0
}

// getHolder returns the process to which the token is attached, or 0.
func (r *recordVersion) getHolder() clustermap.Incarnation {
	holder, _ := versioned.DecodeHolder(r.Holder)
	return clustermap.Incarnation(holder)
}

func (r *recordVersion) listEventIDs() (ids []clientapi.EventID) {
	for _, event := range r.getMetadata().Events.List {
		ids = append(ids, event.ID)
	}
	return ids
}

// checkCommit runs after the step in which p committed next. previous may be nil.
func (h *history) checkCommit(p *process, key string, previous, next *recordVersion) {
	token, contents := &next.getMetadata().Token, getRecord(&next.Copy)
	if contents.IdleTimeout() != 0 && (contents.IdleExpiresAt() == 0) != (next.getHolder() != 0) {
		p.failRule("H9", "committed %q with the holder %d and the idle expiry %d", key, next.getHolder(), contents.IdleExpiresAt())
	}
	if len(next.listEventIDs()) > 0 && next.Holder == 0 {
		p.failRule("H11", "committed an event of %q that its header does not show", key)
	}
	if len(next.listEventIDs()) > 0 && next.getHolder() == 0 && versioned.DecodeEventOwner(next.Holder) == 0 {
		p.failRule("N11", "committed the events of %q without naming their owner", key)
	}
	if next.Tombstone && next.Log.Data != "" && next.Deadline < (wallOrigin+p.cluster.settings.config.Ownership.RetryWindow/2).Milliseconds() {
		p.failRule("O14", "committed a tombstone of %q that may be purged before its request log expires", key)
	}
	checkTombstoneDeadline(p, key, next)
	checkLimit(p, key, next)
	for _, acquire := range h.operations[key] {
		switch {
		case acquire.condition.ClientID == "":
		case acquire.condition == token.Retried && errors.Is(acquire.err, clientapi.ErrUnavailable):
			p.failRule("H3", "committed the token of %v, which was reported as not applied", acquire)
		case acquire.condition != token.Retried && acquire.result.token != 0 && acquire.result.token == next.getLiveToken():
			p.failRule("H5", "committed the token of %v with the retry fields %+v", acquire, token.Retried)
		}
	}
	if token.Options.ReportsExpiry && token.ExpiryToken == 0 {
		h.lastExpiryRequests[key] = token.Token
	}
	if previous != nil {
		expected := previous.listEventIDs()
		if before := &previous.getMetadata().Token; before.Token == token.Token && before.Options.ReportsExpiry && !token.Options.ReportsExpiry && !h.mayDropExpiryRequest(key, previous, next) {
			expiryToken := cmp.Or(before.ExpiryToken, before.Token)
			own := clientapi.EventID{Kind: clientapi.RecordExpired, Token: expiryToken}
			hasOwnEvent := slices.Contains(next.listEventIDs(), own) || h.acknowledged[clientapi.Event{Key: key, ID: own}]
			if inherited := before.Inherited.ExpiryToken; inherited != 0 && !hasOwnEvent {
				expiryToken = inherited // The token may have been discarded since the previous commit (H21).
			}
			expected = append(expected, clientapi.EventID{Kind: clientapi.RecordExpired, Token: expiryToken})
		}
		h.checkEvents(p, key, expected, next.listEventIDs())
		checkEventWrite(p, key, previous, next)
		h.checkExpiry(p, key, previous, next)
		h.checkDetach(p, key, previous, next)
	}
}

// mayDropExpiryRequest reports whether a proof between previous and next may have removed the request that a discarded token
// has taken over (H25). That needs a client to have a token above every one that has asked for an expiry event.
func (h *history) mayDropExpiryRequest(key string, previous, next *recordVersion) bool {
	before, after := &previous.getMetadata().Token, &next.getMetadata().Token
	if before.LossToken == 0 || before.Unproven == after.Unproven && before.DeliveredToken == after.DeliveredToken {
		return false
	}
	var lastDeliveredToken uint64
	for _, o := range h.operations[key] {
		for _, a := range o.attempts {
			if handle := a.request.GetHandle(); handle != nil && !o.isUndelivered && handle.Token() <= before.Token {
				lastDeliveredToken = max(lastDeliveredToken, handle.Token())
			}
		}
	}
	return lastDeliveredToken > max(before.ExpiryToken, h.lastExpiryRequests[key])
}

// checkTombstoneDeadline asserts that the cutoff of a purge will cover the batches that ran on key (O19).
func checkTombstoneDeadline(p *process, key string, committed *recordVersion) {
	// In a cluster that is being upgraded, the write may precede the format.
	if !committed.Tombstone {
		return
	}
	metadata, window := committed.getMetadata(), p.cluster.settings.config.Ownership.BatchWindow.Milliseconds()
	newest := metadata.Floor
	for _, batch := range metadata.Batches {
		newest = max(newest, batch.CreatedAt)
	}
	if deadline := max(committed.Deadline, p.step.after.getPartition(key).PurgeCutoff); newest != 0 && deadline < newest+window {
		p.failRule("O19", "committed a tombstone of %q with the deadline %d and a batch of %d", key, deadline, newest)
	}
}

// checkLimit asserts that the limit of a token with a handle covers the idle timeout (H14).
func checkLimit(p *process, key string, committed *recordVersion) {
	owned, _ := p.step.after.findOwned(key)
	idleTimeout, limit := getRecord(&committed.Copy).IdleTimeout(), versioned.DecodeHolderLimit(committed.Holder)
	if owned.Token != 0 && idleTimeout != 0 && limit > idleTimeout+p.cluster.settings.config.Ownership.IdleDelay.Milliseconds() {
		p.failRule("H14", "committed %q with the idle timeout %d and the limit %d", key, idleTimeout, limit)
	}
}

// checkEvents asserts that each expected event is stored or acknowledged (H11, N3).
func (h *history) checkEvents(p *process, key string, expected, stored []clientapi.EventID) {
	// A longer list may have reached its limit in between.
	const maxCheckedEventCount = 6
	for _, id := range expected {
		if max(len(expected), len(stored)) <= maxCheckedEventCount && !slices.Contains(stored, id) && !h.acknowledged[clientapi.Event{Key: key, ID: id}] {
			p.failRule("H11", "committed %q without the event %+v, which no client has acknowledged", key, id)
		}
	}
}

func (h *history) checkExpiry(p *process, key string, previous, next *recordVersion) {
	token, before, after := &next.getMetadata().Token, getRecord(&previous.Copy), getRecord(&next.Copy)
	if token.Token == 0 || token.Token != previous.getMetadata().Token.Token {
		return
	}
	h.checkIdleTimeout(p, key, previous, next)
	if !before.Exists() || after.Exists() || slices.ContainsFunc(h.operations[key], func(o *operation) bool { return o.action == actionDelete }) {
		return
	}
	if token.Options.ReportsExpiry {
		p.failRule("N3", "committed the expiry of %q without its event", key)
	}
	if owned, _ := p.step.after.findOwned(key); owned.Token != 0 && !slices.Contains(p.step.notifiedKeys, key) {
		p.failRule("N1", "committed the expiry of %q without a notice", key)
	}
}

// checkEventTimers asserts that the tick of an idle owner leaves no event overdue (N5).
func (v *invariants) checkEventTimers(p *process) {
	s, interval := &p.step, v.cluster.settings.config.Ownership.EventRetryInterval
	isBusy := func(owned owner.OwnedRecord) bool { return !owned.IsIdle }
	if !s.isDataTick || v.time.getDeadlineError() > interval/2 || slices.ContainsFunc(s.after.owned, isBusy) {
		return
	}
	for _, owned := range s.after.owned {
		if owned.Committed.Holder == 0 || owned.Committed.Version.Sequence != owned.Sequence {
			continue
		}
		committed := v.findVersion(owned.Key, owned.Committed.Version)
		if committed == nil {
			continue
		}
		token, events, now := &committed.getMetadata().Token, &committed.getMetadata().Events, s.now.UnixMilli()
		hasNearLoss := token.Options.ReportsLoss && token.GraceDeadline != 0 && 0 < token.Options.GracePeriod && token.Options.GracePeriod <= interval/2
		_, hintAt := versioned.DecodeHolder(committed.Holder)
		if len(events.List) > 0 && hintAt != 0 && events.DueAt <= now || hasNearLoss && token.GraceDeadline <= now {
			p.failRule("N5", "is idle, although an event of %q is due", owned.Key)
		}
	}
}
