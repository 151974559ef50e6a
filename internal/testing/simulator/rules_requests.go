package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/readbarrier"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// requestRules checks how a process treats its own clients' requests and handles.
type requestRules struct {
	*process
	// membershipSeenAt is the monotonic time of the last lease, or reply of a voter or a holder (H8).
	membershipSeenAt time.Duration
	// acquireCounts counts each shard's lookups of consecutive submissions, between which no slot became free (B2).
	acquireCounts map[int]int
}

func newRequestRules(p *process) *requestRules {
	return &requestRules{process: p, acquireCounts: map[int]int{}}
}

func (r *requestRules) checkStep(s *step) {
	replyKinds := []wire.Kind{replication.KindWriteReply, replication.KindConfirmReply, ownerlog.KindAppendReply, readbarrier.KindExchange}
	if s.received != nil && slices.Contains(replyKinds, s.received.getKind()) || s.installsMap() || r.core.HasLease() {
		r.membershipSeenAt = s.now.Monotonic
	}
	if s.submitted == nil {
		clear(r.acquireCounts)
	} else {
		r.checkSubmission(s, s.submitted.operation)
	}
	for _, request := range listSent[*lookup.Request](s) {
		if batch := &request.Batch; len(batch.Calls) > 0 && batch.CreatedAt == 0 {
			r.failRule("O19", "forwarded a batch of %q without a creation time", request.Key)
		}
	}
	for _, completed := range s.completed {
		r.checkIDTime(completed)
		r.checkFailure(s, completed)
	}
	if _, isReply := s.getHandled().(*replication.WriteReply); isReply {
		r.checkCommittedWrites(s)
	}
	r.checkHandles(s)
}

func (r *requestRules) checkSubmission(s *step, o *operation) {
	config := &r.cluster.settings.config.Ownership
	for _, request := range listSent[*lookup.Request](s) {
		// A submission can send the resume that precedes it, which has its own window.
		mayBeResume := request.Condition.Token != 0 && (request.Condition != o.condition || r.holdsKey(o.key))
		if request.Key == o.key && request.Purpose == lookup.PurposeAcquire && o.action == actionAcquire && !mayBeResume {
			r.countAcquire(s.after.installed.HashKey(o.key))
		}
	}

	owned, _ := s.before.findOwned(o.key)
	if !owned.IsIdle || s.now.Monotonic-r.membershipSeenAt <= config.RetryInterval {
		return
	}
	sendsWrite := slices.ContainsFunc(s.sent, func(sent *packet) bool {
		write, isWrite := sent.message.(*replication.WriteRequest)
		return isWrite && write.Key == o.key && parseRecord(getRecord(&write.Copy)).observed.value == o.getValue()
	})
	logsWrite := slices.ContainsFunc(s.logged, func(entry sentEntry) bool {
		logged := r.cluster.invariants.findVersion(entry.Key, entry.Copy.Version)
		return entry.Key == o.key && logged != nil && parseRecord(getRecord(&logged.Copy)).observed.value == o.getValue()
	})
	if sendsWrite || logsWrite {
		r.failRule("H8", "sent %v without a lease or a confirmation", o)
	}
}

func (r *requestRules) countAcquire(partition clustermap.PartitionID) {
	shard := sharding.Assignment{Index: sharding.FindIndex(partition, r.core.CountShards()), Count: r.core.CountShards()}
	config := r.cluster.settings.config.Ownership.ForShard(shard)
	limit := config.MaxLookups * config.MaxWindowGrowth
	if r.acquireCounts[shard.Index]++; r.acquireCounts[shard.Index] > limit {
		r.failRule("B2", "has %d acquires in flight in shard %d, expected at most %d", r.acquireCounts[shard.Index], shard.Index, limit)
	}
}

// checkIDTime asserts that no request id runs while it is too far ahead (O22).
func (r *requestRules) checkIDTime(completed *attempt) {
	c, o := r.cluster, completed.operation
	latest := wallOrigin + c.now + c.invariants.time.highestError + c.settings.config.Ownership.RetryWindow/4 + time.Millisecond
	if o.hasID && completed.err == nil && o.idTime.UnixNano() > int64(latest) {
		r.failRule("O22", "ran %v, whose id is of %v", o, o.idTime)
	}
}

func (r *requestRules) checkFailure(s *step, completed *attempt) {
	o, err := completed.operation, completed.request.Err
	after, isOwned := s.after.findOwned(o.key)
	_, followsLoad := s.getHandled().(*replication.LoadReply)
	switch {
	case err == nil:
		if committed := r.cluster.invariants.findVersion(o.key, after.Committed.Version); o.hasFailingWrite && committed != nil && committed.getLiveToken() == after.Sequence {
			r.failRule("H2", "committed a token despite the failure of %v", o)
		}
	case o.action == actionRelease && !errors.Is(err, clientapi.ErrFenced):
		r.checkFailedRelease(completed)
	case o.action != actionAcquire:
	case errors.Is(err, clientapi.ErrFenced) || errors.Is(err, clientapi.ErrStaleGeneration):
		if followsLoad && isOwned && after.Committed.Version.Sequence == 0 {
			r.failRule("H4", "refused %v before the write-back", o)
		}
	}
}

// checkFailedRelease asserts that the handle has ended, and that the outcome is unknown
// if the release ended it (H10).
func (r *requestRules) checkFailedRelease(release *attempt) {
	o, h := release.operation, release.history
	hasOtherCause := h.detached[keyToken{o.key, o.token}] || slices.ContainsFunc(h.operations[o.key], func(other *operation) bool {
		return other != o && other.action == actionRelease && other.token == o.token
	})
	for _, handle := range r.handles {
		switch reason := handle.LossReason(); {
		case handle.Key() != o.key || handle.Token() != o.token:
		case reason == clientapi.NotLost:
			r.failRule("H10", "keeps the handle after %v failed", o)
		case reason == clientapi.Released && o.outcome == outcomeNotApplied && errors.Is(o.err, clientapi.ErrUnavailable) && !hasOtherCause:
			r.failRule("H10", "reported %v as not applied, although it ended the handle", o)
		}
	}
}

// checkCommittedWrites checks the local writes that a reply has committed (N1, B6).
func (r *requestRules) checkCommittedWrites(s *step) {
	var writtenKeys []string
	for _, completed := range s.completed {
		o := completed.operation
		if completed.request.Err != nil || !o.result.isApplied || o.hasID || o.action >= actionAcquire {
			continue
		}
		if owned, _ := s.after.findOwned(o.key); o.token == 0 && owned.Token != 0 && !slices.Contains(s.notifiedKeys, o.key) {
			r.failRule("N1", "committed %v without a notice", o)
		}
		if o.turn != clientapi.NoTurn {
			continue
		}
		if r.cluster.settings.config.Ownership.MaxBytesPerCommit == 1 && slices.Contains(writtenKeys, o.key) {
			r.failRule("B6", "committed %v in a commit that was full", o)
		}
		writtenKeys = append(writtenKeys, o.key)
	}
}

// checkReclaim asserts that a handle which has become current without a write has the last commit of its record (H27).
func (r *requestRules) checkReclaim(owned owner.OwnedRecord) {
	r.cluster.counters["reclaimed handles"]++
	if last := r.cluster.invariants.commits[owned.Key].Version; owned.Committed.Version != last {
		r.failRule("H27", "reclaimed %+v of %q, whose last commit is %+v", owned.Committed.Version, owned.Key, last)
	}
}

// checkHandles asserts that a resume notifies its handle (N2), and that a draining node has none after its period (H6).
func (r *requestRules) checkHandles(s *step) {
	for _, owned := range s.after.owned {
		if owned.Token == 0 || owned.Token == owned.Sequence {
			continue
		}
		switch before, _ := s.before.findOwned(owned.Key); {
		case before.Token == owned.Token:
		case owned.Committed.Version.Sequence != owned.Sequence:
			r.checkReclaim(owned)
		case !slices.Contains(s.notifiedKeys, owned.Key):
			r.failRule("N2", "resumed %#x of %q without a notice", owned.Token, owned.Key)
		}
	}
	if s.after.self != 0 || !r.core.IsDraining() || !s.isDataTick || s.now.Monotonic < r.drainEndsAt+tickInterval {
		return
	}
	for _, handle := range r.handles {
		if handle.LossReason() == clientapi.NotLost {
			r.failRule("H6", "drains and is no member, but keeps %#x of %q", handle.Token(), handle.Key())
		}
	}
}
