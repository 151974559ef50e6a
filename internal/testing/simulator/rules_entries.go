package simulator

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// entryRules checks which writes an owner logs, and in which form (L2, L12), and its other write-backs (R18).
type entryRules struct {
	*logOwnerRules
	// hasEntries has the grants with entries, and isLoaded the loads that no write has followed.
	hasEntries, isLoaded map[keySequence]bool
	// loadNumbers has the latest configuration number of each load whose write-back is direct.
	loadNumbers map[keySequence]uint64
	// presumedFlushes has the write-backs without a reload that the next batch must show to be logged.
	presumedFlushes []keySequence
	// batchMaps has the maps under which the open batch may have taken its entries.
	batchMaps []*clustermap.Map
	// hasLackedLease is set if it may have taken some without a lease.
	hasLackedLease bool
	// idleStep is the last step after which no shard had an open batch.
	idleStep int
}

func newEntryRules(owner *logOwnerRules) *entryRules {
	return &entryRules{owner, map[keySequence]bool{}, map[keySequence]bool{}, map[keySequence]uint64{}, nil, nil, false, 0}
}

// checkStep follows that of logOwnerRules.
func (r *entryRules) checkStep(s *step) {
	if grant, isAnswer := s.getReceived().(*lookup.Answer); isAnswer && grant.Entries != "" {
		r.hasEntries[keySequence{grant.Key, grant.Sequence}] = true
	}
	for _, load := range listSent[*replication.LoadRequest](s) {
		// Any other request is a reload, or the fence of any write (R2).
		id, loaded := keySequence{load.Key, load.Sequence}, r.cluster.invariants.loadedSequences
		loaded[load.Key] = max(loaded[load.Key], load.Sequence)
		if _, isDirect := r.loadNumbers[id]; isDirect || s.isPartOfLoad(load) {
			storeIfAbsent(r.isLoaded, id, true)
			r.loadNumbers[id] = load.ConfigNumber
		}
	}
	r.batchMaps = slices.Compact(append(r.batchMaps, s.before.installed, s.after.installed))
	r.hasLackedLease = r.hasLackedLease || !r.core.HasLease()
	for index := range s.logged {
		entry := &s.logged[index]
		if id := (keySequence{entry.Key, entry.Copy.Version.Sequence}); r.isLoaded[id] {
			if r.isLoaded[id] = false; r.hasEntries[id] {
				r.failRule("L12", "logged the write-back of the recovered record %q", entry.Key)
			} else if !entry.Patch.IsZero() {
				r.failRule("L2", "logged a patch of the loaded record %q", entry.Key)
			}
		}
		delete(r.loadNumbers, keySequence{entry.Key, entry.Copy.Version.Sequence})
		r.presumedFlushes = slices.DeleteFunc(r.presumedFlushes, func(id keySequence) bool { return id == keySequence{entry.Key, entry.Copy.Version.Sequence} })
		if !entry.isRepeat {
			r.checkLimits(entry)
		}
	}
	for request, write := range listSent[*replication.WriteRequest](s) {
		r.checkLoadNumber(s, write)
		if sent := (replication.KeyVersion{Key: write.Key, Version: write.Copy.Version}); r.cluster.settings.memoryDurability && !write.Options.NeedsSync {
			// A tick retransmits before it logs the blocked writes. quorumRules does not count the replies to that request.
			precedesEntry := r.cluster.appends.earlyRequests[sent] && s.hasFirstEntryAfter(request, sent)
			if r.cluster.appends.isLogged(sent) && !precedesEntry {
				r.failRule("L4", "sent the logged write %+v without NeedsSync", sent)
			}
			r.cluster.appends.earlyRequests[sent] = true
		}
		if id := (keySequence{write.Key, write.Copy.Version.Sequence}); r.isLoaded[id] {
			r.isLoaded[id], r.cluster.appends.writeBacks[replication.KeyVersion{Key: write.Key, Version: write.Copy.Version}] = false, r.hasEntries[id]
		}
	}
	if !r.isBatchTimerArmed {
		r.batchMaps, r.hasLackedLease, r.idleStep = nil, !r.core.HasLease(), s.index
	}
	// Membership learns of an expulsion a tick before the data layers. If its map also lacks the log, recordAppends skips the batch.
	if s.after.self != s.before.self || len(r.presumedFlushes) > 0 && r.core.Status().Self != s.after.self {
		r.presumedFlushes = nil
	} else if len(r.presumedFlushes) > 0 && !r.isBatchTimerArmed {
		r.failRule("R18", "wrote %+v back directly under a number under which it had not read it", r.presumedFlushes[0])
	}
}

// checkLoadNumber asserts that a write-back is sent only under a number under which the record was read (R18).
func (r *entryRules) checkLoadNumber(s *step, write *replication.WriteRequest) {
	owned, _ := s.after.findOwned(write.Key)
	number, isDirect := r.loadNumbers[keySequence{write.Key, owned.Sequence}]
	isWriteBack := write.Copy.Version.Sequence == owned.Sequence && owned.Committed.Version.Sequence != owned.Sequence
	if isDirect && isWriteBack && write.ConfigNumber > number {
		// The flush of a logged write-back can precede its batch.
		r.presumedFlushes = append(r.presumedFlushes, keySequence{write.Key, owned.Sequence})
	}
}

// mayHaveBeenOpen reports whether entry may have been in another shard's open batch when added was logged. The log's size omits those.
func (r *entryRules) mayHaveBeenOpen(entry, added *sentEntry) bool {
	findShard := func(key string) int { return sharding.FindIndex(r.core.Map().HashKey(key), r.core.CountShards()) }
	return entry.batch.step > r.idleStep && findShard(entry.Key) != findShard(added.Key)
}

// checkLimits asserts that the live entries of earlier batches left space for added.
func (r *entryRules) checkLimits(added *sentEntry) {
	logBytes, recordBytes := 0, 0
	for index := range r.live {
		if entry := &r.live[index]; entry.batch.position < added.batch.position && !r.cluster.appends.isObsolete(entry) {
			if entry.batch.log == added.batch.log && !r.mayHaveBeenOpen(entry, added) {
				logBytes += entry.byteCount
			}
			if entry.Key == added.Key {
				recordBytes += entry.byteCount
			}
		}
	}
	config := &r.cluster.settings.config
	mayLackQuorum := r.hasLackedLease || slices.ContainsFunc(r.batchMaps, func(m *clustermap.Map) bool {
		return m != nil && !m.CanCommit(m.GetZoneRule(), m.Partitions[m.HashKey(added.Key)], m.IsWritable)
	})
	// The size is unknown only for a patch whose base no readable disk has.
	copyBytes := 0
	if logged := r.cluster.invariants.findVersion(added.Key, added.Copy.Version); logged != nil {
		copyBytes = logged.CountBytes()
	}
	// While its voters may lack a quorum, a whole value replaces the entries of a record, and patches may follow a large one.
	isAllowedBeyondLimit := added.Patch.IsZero()
	if copyBytes > config.Commit.MaxRecordBytes {
		hasCapacity := copyBytes <= config.OwnerLog.MaxLogBytes/3 && logBytes < config.OwnerLog.MaxLogBytes
		isAllowedBeyondLimit = hasCapacity && (added.Patch.IsZero() || recordBytes <= copyBytes+config.Commit.MaxRecordBytes)
	}
	// It also does if a late voter delays its direct write.
	isLate := r.sent[added.Key].Compare(added.Copy.Version) >= 0 && copyBytes <= config.Commit.MaxRecordBytes
	isExempt := (mayLackQuorum || isLate) && isAllowedBeyondLimit
	maxLogBytes := config.OwnerLog.MaxLogBytes
	if mayLackQuorum {
		maxLogBytes *= 2
	}
	if logBytes >= maxLogBytes || recordBytes+copyBytes > config.Commit.MaxRecordBytes && !isExempt {
		r.failRule("L2", "logged %q, which has %d bytes and %d bytes of entries, in a log of %d bytes", added.Key, copyBytes, recordBytes, logBytes)
	}
}
