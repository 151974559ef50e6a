package simulator

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// appendIndex has every batch that an owner has sent.
type appendIndex struct {
	byPosition map[logPosition]*sentAppend
	// byKey is in the order of sending.
	byKey map[string][]sentEntry
	// flushed has the highest version of each key that a write quorum has acknowledged.
	flushed map[string]versioned.Version
	// purged has the highest tombstone of each key that a voter has purged.
	purged map[string]versioned.Version
	// writeBacks has the first write after each grant with entries (L12).
	writeBacks map[replication.KeyVersion]bool
	// earlyRequests has the writes that were sent without NeedsSync before they had an entry (L2).
	earlyRequests map[replication.KeyVersion]bool
}

type logPosition struct {
	log      clustermap.LogID
	position uint64
}

type sentAppend struct {
	logPosition
	// packetIndex is that of the batch's first packet in step.sent.
	step, packetIndex int
	// awaited has the holders whose acknowledgements the owner has not received.
	awaited []clustermap.Replica
	// repeatedLogs has the other logs whose entries the batch repeats (L6).
	repeatedLogs []clustermap.LogID
}

type sentEntry struct {
	ownerlog.Entry
	batch     *sentAppend
	byteCount int
	isRepeat  bool
}

func newAppendIndex() appendIndex {
	return appendIndex{
		byPosition: map[logPosition]*sentAppend{}, byKey: map[string][]sentEntry{},
		flushed: map[string]versioned.Version{}, purged: map[string]versioned.Version{}, writeBacks: map[replication.KeyVersion]bool{},
		earlyRequests: map[replication.KeyVersion]bool{},
	}
}

// recordAppends indexes the batches that the current step of p has sent.
func (x *appendIndex) recordAppends(p *process) {
	for packetIndex, sent := range p.step.sent {
		if sent.getKind() != ownerlog.KindAppend {
			continue
		}
		_, decoded, _ := core.DecodeFrame(sent.frame)
		message := decoded.(*ownerlog.Append)
		at, log := logPosition{message.Log, message.Batch.Position}, p.core.Map().FindLog(message.Log)
		if x.byPosition[at] != nil || log == nil {
			continue
		}
		x.byPosition[at] = &sentAppend{logPosition: at, step: p.step.index, packetIndex: packetIndex, awaited: slices.Clone(log.Holders)}
		decodedEntries, err := ownerlog.DecodeEntries(message.Batch.Payload)
		if err != nil {
			p.failRule("L2", "appended a batch that does not decode: %v", err)
		}
		for _, decodedEntry := range decodedEntries {
			entry := sentEntry{Entry: decodedEntry, batch: x.byPosition[at], byteCount: len(wire.Append(nil, &decodedEntry))}
			// An expelled owner can log the key between an entry and its repetition.
			last := x.findLastEntry(entry.Key, func(earlier *sentEntry) bool { return earlier.batch.log.Owner == at.log.Owner })
			if entry.isRepeat = last != nil && last.Copy.Version == entry.Copy.Version; entry.isRepeat && last.batch.log != at.log {
				entry.batch.repeatedLogs = append(entry.batch.repeatedLogs, last.batch.log)
			}
			x.byKey[entry.Key], p.step.logged = append(x.byKey[entry.Key], entry), append(p.step.logged, entry)
			p.cluster.invariants.recordEntry(&entry.Entry)
			p.cluster.counters["logged writes"]++
		}
	}
}

// hasFirstEntryAfter reports whether s has sent the first entry of write, and has done so after request.
func (s *step) hasFirstEntryAfter(request *packet, write replication.KeyVersion) bool {
	return slices.ContainsFunc(s.logged, func(entry sentEntry) bool {
		return !entry.isRepeat && entry.Key == write.Key && entry.Copy.Version == write.Version && entry.batch.packetIndex > slices.Index(s.sent, request)
	})
}

// recordEntry makes a logged version known to the checks of its commit, which precedes its flush.
func (v *invariants) recordEntry(entry *ownerlog.Entry) {
	if entry.Patch.IsZero() {
		v.recordVersion(entry.Key, entry.Copy)
	} else if base := v.findVersion(entry.Key, entry.Patch.Base); base != nil {
		restored, err := entry.Patch.RestoreCopy(&base.Copy, entry.Copy)
		if err != nil || base.Tombstone {
			v.cluster.fail("L2: %+v of %q is a patch of %+v, with the error %v", entry.Copy.Version, entry.Key, base.Header, err)
		}
		v.recordVersion(entry.Key, restored)
	}
}

// findLastEntry returns nil if no entry of key matches.
func (x *appendIndex) findLastEntry(key string, matches func(*sentEntry) bool) *sentEntry {
	entries := x.byKey[key]
	for index := len(entries) - 1; index >= 0; index-- {
		if matches(&entries[index]) {
			return &entries[index]
		}
	}
	return nil
}

func (x *appendIndex) hasEntry(key string, matches func(*sentEntry) bool) bool {
	return x.findLastEntry(key, matches) != nil
}

func (x *appendIndex) isLogged(write replication.KeyVersion) bool {
	return x.hasEntry(write.Key, func(entry *sentEntry) bool { return entry.Copy.Version == write.Version })
}

// hasCommitted reports whether every holder has acknowledged an entry of the given write (L3).
func (x *appendIndex) hasCommitted(key string, version versioned.Version) bool {
	return x.hasEntry(key, func(entry *sentEntry) bool { return entry.Copy.Version == version && len(entry.batch.awaited) == 0 })
}

func (x *appendIndex) isFlushed(key string, version versioned.Version) bool {
	return x.flushed[key].Compare(version) >= 0
}

// isObsolete reports whether the voters have entry (L4), or a later whole entry has committed (L6).
func (x *appendIndex) isObsolete(entry *sentEntry) bool {
	return x.isFlushed(entry.Key, entry.Copy.Version) || x.hasEntry(entry.Key, func(later *sentEntry) bool {
		batch := later.batch
		return batch.log.Owner == entry.batch.log.Owner && batch.position > entry.batch.position && len(batch.awaited) == 0 && later.Patch.IsZero()
	})
}

func (r *quorumRules) recordAppendReply(from clustermap.Incarnation, reply *ownerlog.AppendReply) {
	for _, position := range reply.Positions {
		if sent := r.cluster.appends.byPosition[logPosition{reply.Log, position}]; sent != nil && reply.Log.Owner == r.step.before.self {
			sent.awaited = slices.DeleteFunc(sent.awaited, func(holder clustermap.Replica) bool { return holder.Incarnation == from })
			if len(sent.awaited) == 0 {
				r.loggedStep = max(r.loggedStep, sent.step)
			}
		}
	}
}

// isInEveryTail reports whether the newest map lists a log with an entry of the given write, each
// of its holders that has not restarted still has that entry, and a load reaches its base (L2, L4, L8).
func (v *invariants) isInEveryTail(key string, version versioned.Version) bool {
	return v.cluster.appends.hasEntry(key, func(entry *sentEntry) bool {
		if entry.Copy.Version != version {
			return false
		}
		log := v.newest.FindLog(entry.batch.log)
		return v.newest.IsLogInEffect(entry.batch.log, v.newest.HashKey(key)) && !slices.ContainsFunc(log.Holders, func(holder clustermap.Replica) bool {
			p := v.incarnations[holder.Incarnation]
			return p != nil && !p.isDead && !p.holdsBatch(entry.batch.logPosition)
		}) && (entry.Patch.IsZero() || v.listOutdatedQuorum(key, entry.Patch.Base) == nil)
	})
}

func (p *process) holdsBatch(at logPosition) bool {
	return slices.ContainsFunc(p.core.ListLogCopies(), func(held ownerlog.Tail) bool {
		return held.Log == at.log && slices.ContainsFunc(held.Batches, func(batch ownerlog.Batch) bool { return batch.Position == at.position })
	})
}
