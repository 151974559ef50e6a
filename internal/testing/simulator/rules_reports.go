package simulator

import (
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// reportRules checks how a holder learns of a takeover (H19, H20).
type reportRules struct {
	*process
	// heldSequences has the last sequence under which each handle was current.
	heldSequences map[keyToken]uint64
	// unreported has, for each record that has arrived, the member that is due a report of its token.
	unreported map[keySequence]clustermap.Incarnation
	// loadedHolders has the process to which all replies to a load have the token attached, or 0.
	loadedHolders map[keySequence]clustermap.Incarnation
	// headerHolders has the same for the headers of a load, which alone complete that of a kept copy (R22).
	headerHolders map[keySequence]clustermap.Incarnation
	// reportedAt has the monotonic time of each record's last report of an attached token.
	reportedAt map[keySequence]time.Duration
	// handedOverAt has the monotonic time since which each handle awaits a report.
	handedOverAt map[keyToken]time.Duration
}

func newReportRules(p *process) *reportRules {
	return &reportRules{
		process: p, heldSequences: map[keyToken]uint64{}, unreported: map[keySequence]clustermap.Incarnation{},
		loadedHolders: map[keySequence]clustermap.Incarnation{}, headerHolders: map[keySequence]clustermap.Incarnation{},
		reportedAt: map[keySequence]time.Duration{}, handedOverAt: map[keyToken]time.Duration{},
	}
}

func (r *reportRules) checkStep(s *step) {
	for _, owned := range s.before.owned {
		if released := r.cluster.invariants.releasedSequences; !owned.IsIdle && !s.after.hasSequence(owned.Key, owned.Sequence) {
			released[owned.Key] = max(released[owned.Key], owned.Sequence)
		}
	}
	if handover, isHandover := s.getHandled().(*lookup.Handover); isHandover && !s.before.hasSequence(handover.Key, handover.Sequence) {
		holder := (&recordVersion{Copy: handover.Copy}).getHolder()
		if member := s.after.installed.FindMemberByProcess(holder); member != nil && member.Incarnation != s.after.self {
			r.unreported[keySequence{handover.Key, handover.Sequence}] = member.Incarnation
		}
	}
	r.recordLoad(s)
	r.checkRepeats(s)
	r.checkReceivedReport(s)
	r.checkEarlyResumes(s)
	for _, report := range listSent[*owner.TokenReport](s) {
		delete(r.unreported, keySequence{report.Key, report.Sequence})
		if report.Token > r.getCommittedSequence(report.Key) {
			r.failRule("H19", "reported the token %#x of %q before its commit", report.Token, report.Key)
		}
	}
	for _, owned := range s.after.owned {
		r.heldSequences[keyToken{owned.Key, owned.Token}] = owned.Sequence
		if holder := r.unreported[keySequence{owned.Key, owned.Sequence}]; owned.IsIdle && s.after.installed.IsMember(holder) {
			r.failRule("H19", "has not reported the token of %q to incarnation %d", owned.Key, holder)
		}
	}
	for _, handle := range r.handles {
		held := keyToken{handle.Key(), handle.Token()}
		if handle.LossReason() == clientapi.TakenOver && r.getCommittedSequence(held.key) <= r.heldSequences[held] {
			r.failRule("H20", "ended %+v by a takeover that has not committed", held)
		}
	}
}

// recordLoad expects a report with the first commit of a record that was loaded with a member's token.
// This process needs none if that commit gives it a handle, whose release may start in the same step.
func (r *reportRules) recordLoad(s *step) {
	switch message := s.getReceived().(type) {
	case *lookup.Answer:
		if message.Entries != "" {
			r.loadedHolders[keySequence{message.Key, message.Sequence}] = 0
		}
	case *replication.LoadReply:
		id, holder, holders := keySequence{message.Key, message.Sequence}, (&recordVersion{Copy: message.Copy}).getHolder(), r.loadedHolders
		if message.OmitsValue {
			if owned, _ := s.before.findOwned(id.key); !owned.IsLoading || owned.Sequence != id.sequence {
				break // It answers a fence (R2) or a reload (R18).
			}
			holders = r.headerHolders
		}
		if storeIfAbsent(holders, id, holder) != holder {
			holders[id] = 0
		}
	}
	for _, owned := range s.after.owned {
		id := keySequence{owned.Key, owned.Sequence}
		holder, hasValue := r.loadedHolders[id]
		if !hasValue {
			holder = r.headerHolders[id]
		}
		if owned.Committed.Version.Sequence != owned.Sequence || holder == 0 {
			continue
		}
		committedHolder, _ := versioned.DecodeHolder(owned.Committed.Holder)
		lacksHandle := owned.Token == 0 && owned.IsIdle && clustermap.Incarnation(committedHolder) == holder
		if member := s.after.installed.FindMemberByProcess(holder); member != nil && (member.Incarnation != s.after.self || lacksHandle) && !s.installsMap() {
			r.unreported[id] = member.Incarnation
		}
		r.loadedHolders[id] = 0
	}
}

// checkRepeats asserts that an owner repeats a report for as long as the token is attached to another member.
func (r *reportRules) checkRepeats(s *step) {
	findHolder := func(id keySequence) *clustermap.Member {
		owned, _ := s.after.findOwned(id.key)
		if holder, _ := versioned.DecodeHolder(owned.Committed.Holder); owned.Sequence == id.sequence && owned.Token == 0 && holder != 0 {
			return s.after.installed.FindMemberByProcess(clustermap.Incarnation(holder))
		}
		return nil
	}
	for sent, report := range listSent[*owner.TokenReport](s) {
		if id := (keySequence{report.Key, report.Sequence}); findHolder(id) != nil && findHolder(id).Incarnation == sent.getRecipient() {
			r.reportedAt[id] = s.now.Monotonic
		}
	}
	overdueCount := 0
	for id, reportedAt := range r.reportedAt {
		if findHolder(id) == nil || s.installsMap() {
			delete(r.reportedAt, id)
		} else if s.isDataTick && s.now.Monotonic > reportedAt+r.cluster.settings.config.Ownership.MaxRetryInterval+tickInterval {
			overdueCount++
		}
	}
	if overdueCount > 0 {
		r.failRule("H19", "has not repeated %d reports", overdueCount)
	}
}

// checkReceivedReport asserts that the report of a higher or an ended token ends an unverified handle.
func (r *reportRules) checkReceivedReport(s *step) {
	report, isReport := s.getHandled().(*owner.TokenReport)
	if !isReport {
		return
	}
	owned, _ := s.before.findOwned(report.Key)
	for _, handle := range r.handles {
		isEnded := report.Token > handle.Token() || report.Token == handle.Token() && report.EndReason != clientapi.NotLost
		if handle.Key() == report.Key && isEnded && owned.Token != handle.Token() && handle.LossReason() == clientapi.NotLost {
			r.failRule("H19", "keeps its unverified handle %#x after %+v", handle.Token(), *report)
		}
	}
}

// checkEarlyResumes asserts that a handle whose record was handed over first awaits a report (H20).
func (r *reportRules) checkEarlyResumes(s *step) {
	if s.installsMap() {
		clear(r.handedOverAt)
		return
	}
	if report, isReport := s.getReceived().(*owner.TokenReport); isReport {
		maps.DeleteFunc(r.handedOverAt, func(held keyToken, _ time.Duration) bool { return held.key == report.Key })
	}
	for _, handover := range listSent[*lookup.Handover](s) {
		if owned, _ := s.before.findOwned(handover.Key); owned.Token != 0 {
			r.handedOverAt[keyToken{owned.Key, owned.Token}] = s.now.Monotonic
		}
	}
	for _, request := range listSent[*lookup.Request](s) {
		handedOverAt, isAwaiting := r.handedOverAt[keyToken{request.Key, request.Condition.Token}]
		isClients := slices.ContainsFunc(slices.Concat(r.attempts, s.completed), func(a *attempt) bool {
			return a.operation.key == request.Key && a.operation.condition == request.Condition
		})
		if isAwaiting && !isClients && s.now.Monotonic < handedOverAt+r.cluster.settings.config.Ownership.RetryInterval {
			r.failRule("H20", "resumes %#x of %q without awaiting a report", request.Condition.Token, request.Key)
		}
	}
}

// getCommittedSequence returns the highest sequence under which key may have committed.
// A commit is invisible if its record leaves in the same step.
func (r *reportRules) getCommittedSequence(key string) uint64 {
	v := r.cluster.invariants
	return max(v.commits[key].Version.Sequence, v.releasedSequences[key])
}
