package simulator

import (
	"fmt"
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// logOwnerRules asserts that an owner keeps each entry and its record until the entry is obsolete (L4 to L7).
type logOwnerRules struct {
	*process
	// live has the entries of the current incarnation that were not obsolete at the last step.
	live []sentEntry
	// sent has the highest version of each key that a voter was sent.
	sent map[string]versioned.Version
}

func newLogOwnerRules(p *process) *logOwnerRules {
	return &logOwnerRules{process: p, sent: map[string]versioned.Version{}}
}

func (r *logOwnerRules) checkStep(s *step) {
	appends := &r.cluster.appends
	r.live = slices.DeleteFunc(append(r.live, s.logged...), func(entry sentEntry) bool {
		return entry.batch.log.Owner != s.after.self || appends.isFlushed(entry.Key, entry.Copy.Version)
	})
	for index := range r.live {
		entry := &r.live[index]
		if !s.after.hasSequence(entry.Key, entry.Copy.Version.Sequence) {
			r.failRule("L5", "gave up %q before the flush of %+v", entry.Key, entry.Copy.Version)
		}
		if s.after.installed != s.before.installed && s.after.installed.FindLog(entry.batch.log) == nil && !appends.isObsolete(entry) {
			r.failRule("L7", "needs %+v of %q, whose log has been removed", entry.Copy.Version, entry.Key)
		}
		for _, message := range listSent[*ownerlog.Append](s) {
			if message.Log == entry.batch.log && message.Start > entry.batch.position && !appends.isObsolete(entry) {
				r.failRule("L4", "sent a start position beyond %+v of %q, which is not obsolete", entry.Copy.Version, entry.Key)
			}
		}
	}
	for _, write := range listSent[*replication.WriteRequest](s) {
		if write.Copy.Version.Compare(r.sent[write.Key]) < 0 {
			r.failRule("L4", "sent %+v of %q after %+v", write.Copy.Version, write.Key, r.sent[write.Key])
		}
		r.sent[write.Key] = write.Copy.Version
	}
}

// holderRules asserts that a holder's replies follow its syncs (L3, L14).
type holderRules struct {
	*process
	// These have the first step that received each batch, and each start position.
	batchSteps, startSteps map[logPosition]int
}

func newHolderRules(p *process) *holderRules {
	return &holderRules{p, map[logPosition]int{}, map[logPosition]int{}}
}

func (r *holderRules) checkStep(s *step) {
	if message, isAppend := s.getReceived().(*ownerlog.Append); isAppend {
		storeIfAbsent(r.batchSteps, logPosition{message.Log, message.Batch.Position}, s.index)
		storeIfAbsent(r.startSteps, logPosition{message.Log, message.Start}, s.index)
	}
	for _, reply := range listSent[*ownerlog.AppendReply](s) {
		for _, position := range reply.Positions {
			if at := (logPosition{reply.Log, position}); r.batchSteps[at] > r.syncedHolderStep && r.needsSync(at) {
				r.failRule("L3", "acknowledged batch %d of %+v before its sync", position, reply.Log)
			}
		}
		if r.startSteps[logPosition{reply.Log, reply.SyncedStart}] > r.syncedHolderStep {
			r.failRule("L14", "reported the start position %d of %+v before its sync", reply.SyncedStart, reply.Log)
		}
	}
}

// needsSync is true with memory durability too if the batch lets a log be removed (L7).
func (r *holderRules) needsSync(at logPosition) bool {
	c, batch := r.cluster, r.cluster.appends.byPosition[at]
	return !c.settings.memoryDurability ||
		batch != nil && slices.ContainsFunc(batch.repeatedLogs, func(id clustermap.LogID) bool { return c.invariants.newest.FindLog(id) != nil })
}

// tailRules asserts that tails and grants have the entries that a load needs (L8 to L10).
type tailRules struct{ *process }

func (r tailRules) checkStep(s *step) {
	for range listSent[*ownerlog.CopyReply](s) {
		r.countLogEvent("pages of merged logs")
	}
	for _, report := range listSent[*ownerlog.TailReport](s) {
		if r.cluster.invariants.newest.FindLog(report.Log) != nil {
			r.checkTail(report.Log)
		}
	}
	for _, answer := range listSent[*lookup.Answer](s) {
		if answer.AnswerKind == lookup.AnswerGranted {
			r.checkGrant(s, answer)
		}
	}
}

func (r tailRules) checkTail(id clustermap.LogID) {
	appends := &r.cluster.appends
	for _, key := range slices.Sorted(maps.Keys(appends.byKey)) {
		for _, entry := range appends.byKey[key] {
			switch version := entry.Copy.Version; {
			case entry.batch.log != id || !r.isInEffect(&entry):
			case r.holdsBatch(entry.batch.logPosition):
				if version.Compare(appends.purged[key]) < 0 {
					r.failRule("L8", "reported a tail of %+v with %+v of %q, which has been purged since", id, version, key)
				}
			case len(entry.batch.awaited) == 0 && !appends.isObsolete(&entry):
				r.failRule("L8", "reported a tail of %+v without %+v of %q", id, version, key)
			}
		}
	}
}

func (r tailRules) checkGrant(s *step, grant *lookup.Answer) {
	c, committed := r.cluster, r.cluster.invariants.commits[grant.Key].Version
	if grant.Entries != "" {
		r.countLogEvent("grants with entries")
	} else if committed.Sequence < grant.Sequence && c.appends.hasCommitted(grant.Key, committed) && !c.appends.isFlushed(grant.Key, committed) &&
		c.invariants.newest.IsMember(s.after.self) && c.invariants.owners[grant.Key].sequence < grant.Sequence {
		r.failRule("L10", "granted %q without entries, although only a log has %+v", grant.Key, committed)
	}
}

// countLogEvent shows that the schedules exercise logs under each durability.
func (p *process) countLogEvent(name string) {
	if p.cluster.settings.memoryDurability {
		name += ", with memory durability"
	}
	p.cluster.counters[name]++
}

// purgeRules asserts that no tail can have an entry that is older than a purged tombstone (L14).
type purgeRules struct{ *process }

func (r purgeRules) checkStep(s *step) {
	for _, removed := range s.mutations {
		if !removed.isRemoval || !removed.header.Tombstone {
			continue
		}
		if partition := s.after.getPartition(removed.key); len(partition.Next) > 0 || s.erasesPartition(removed.partition) || !clustermap.HasReplica(partition.Voters, s.after.self) {
			continue // A merge (R6) or a former voter has discarded it.
		}
		if appends := &r.cluster.appends; len(appends.byKey[removed.key]) > 0 && removed.header.Version.Compare(appends.purged[removed.key]) > 0 {
			appends.purged[removed.key] = removed.header.Version
			r.countLogEvent("purges of logged keys")
		}
		for _, entry := range r.cluster.appends.byKey[removed.key] {
			holdsEntry := func(p *process) bool { return p.holdsBatch(entry.batch.logPosition) && p.isHolderOf(entry.batch.log) }
			if entry.Copy.Version.Compare(removed.header.Version) < 0 && r.isInEffect(&entry) && slices.ContainsFunc(r.cluster.listProcesses(), holdsEntry) {
				r.failRule("L14", "purged %q, although %+v has %+v", removed.key, entry.batch.log, entry.Copy.Version)
			}
		}
	}
}

// isInEffect reports whether a load under the newest map would apply entry (L11, L15).
func (p *process) isInEffect(entry *sentEntry) bool {
	newest := p.cluster.invariants.newest
	return newest.IsLogInEffect(entry.batch.log, newest.HashKey(entry.Key))
}

// isHolderOf is false after a restart, because the copy could then be old, and is no tail by itself (L8).
func (p *process) isHolderOf(id clustermap.LogID) bool {
	v := p.cluster.invariants
	log := v.newest.FindLog(id)
	return log != nil && slices.ContainsFunc(log.Holders, func(holder clustermap.Replica) bool { return v.incarnations[holder.Incarnation] == p })
}

// awaitLogging asserts that no log stays stalled (L3).
func (c *cluster) awaitLogging() {
	c.waitUntil(convergenceTimeout, func() error {
		for _, p := range c.listProcesses() {
			if len(c.invariants.newest.ListLogs(p.core.Self())) > 0 && !p.core.Stats().OwnerLog.IsLogging {
				return fmt.Errorf("L3: %s has a log, but writes directly", p.node.name)
			}
		}
		return nil
	})
}

// awaitTruncation asserts that every batch sent so far leaves the logs, and that no
// sealed or closed log stays in the map (L4, L7, L12).
func (c *cluster) awaitTruncation() {
	sent := maps.Clone(c.appends.byPosition)
	c.waitUntil(convergenceTimeout, func() error {
		newest := c.invariants.newest
		for _, log := range newest.Logs {
			if log.IsClosed || newest.IsSealed(&log) {
				return fmt.Errorf("a log has not been removed: %+v", log)
			}
		}
		for _, p := range c.listProcesses() {
			for _, held := range p.core.ListLogCopies() {
				if len(held.Batches) > 0 && sent[logPosition{held.Log, held.Batches[0].Position}] != nil {
					return fmt.Errorf("a log has not been truncated: %s has batch %d of %+v", p.node.name, held.Batches[0].Position, held.Log)
				}
			}
		}
		return nil
	})
}
