package simulator

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// copyRules asserts that the messages that a voter has received justify its sync
// marks (R5, R6, R8) and its removals (R9, H13).
type copyRules struct {
	*process
	comparisons map[configurationID][]comparison
	// wasOffered has the versions that a source has listed or sent, or an owner has written.
	wasOffered map[numberedVersion]bool
	// listers has the voters that have listed each tombstone.
	listers map[numberedVersion][]clustermap.Incarnation
}

type numberedVersion struct {
	configNumber uint64
	replication.KeyVersion
}

type comparison struct {
	source clustermap.Incarnation
	*replication.CompareReply
}

func newCopyRules(p *process) *copyRules {
	return &copyRules{p, map[configurationID][]comparison{}, map[numberedVersion]bool{}, map[numberedVersion][]clustermap.Incarnation{}}
}

// isExcludedByLoss reports whether erasure removes data from before a loss, which no set counts on (R23).
func (r *copyRules) isExcludedByLoss(configuration *clustermap.Partition, erasure *storeMutation) bool {
	for replica := range configuration.ListReplicas() {
		if replica.Name == r.node.name && replica.LossRole != clustermap.NoLossRole && replica.LossRole != clustermap.Void {
			return false
		}
	}
	return erasure.previousSyncMark&^erasedFlag < configuration.LossNumber
}

func (r *copyRules) checkStep(s *step) {
	if s.received != nil {
		r.recordFrame(s.received)
	}
	if reply, isReply := s.getHandled().(*replication.CompareReply); isReply && len(s.sent)+len(s.mutations) > 0 {
		r.checkPageSources(s, reply.Exchange)
	}
	for _, mutation := range s.mutations {
		configuration := s.after.installed.Partitions[mutation.partition]
		switch {
		case s.erasesPartition(mutation.partition) && (mutation.isRemoval || mutation.isErasure()):
			if mutation.isErasure() && mutation.previousSyncMark&^erasedFlag >= configuration.PurgedConfigNumber && !r.isExcludedByLoss(configuration, &mutation) {
				r.failRule("R6", "erased partition %d, although it has missed no purge", mutation.partition)
			}
		case configuration.HasSets && mutation.key == "":
			if mutation.syncMark != 0 && !mutation.keepsSyncMark() {
				r.checkSetSources(configuration, &mutation)
			}
		case mutation.syncMark > mutation.previousSyncMark:
			r.checkSyncMark(configuration, &mutation)
		case mutation.isRemoval && !clustermap.HasReplica(configuration.Next, s.after.self):
			r.checkRemoval(configuration, &mutation)
		}
	}
}

func (r *copyRules) recordFrame(received *packet) {
	if write, isWrite := received.message.(*replication.WriteRequest); isWrite {
		r.wasOffered[getNumberedVersion(write.ConfigNumber, &write.Entry)] = true
	}
	switch message := received.message.(type) {
	case *replication.CompareReply:
		id := configurationID{message.Partition, message.ConfigNumber}
		r.comparisons[id] = append(r.comparisons[id], comparison{received.getSender(), message})
	case *replication.FetchReply:
		for _, entry := range message.Entries {
			r.wasOffered[getNumberedVersion(message.ConfigNumber, &entry)] = true
		}
	case *replication.TombstoneList:
		for _, tombstone := range message.Tombstones {
			id := numberedVersion{message.CopiedConfigNumber, tombstone}
			r.listers[id] = append(r.listers[id], received.getSender())
		}
	}
}

func getNumberedVersion(configNumber uint64, entry *replication.Entry) numberedVersion {
	return numberedVersion{configNumber, replication.KeyVersion{Key: entry.Key, Version: entry.Copy.Version}}
}

// checkPageSources asserts that a copy continues only once a read quorum has answered for its page.
func (r *copyRules) checkPageSources(s *step, exchange replication.Exchange) {
	configuration, sources := s.after.installed.Partitions[exchange.Partition], map[clustermap.Incarnation]bool{}
	if clustermap.HasReplica(configuration.Voters, s.after.self) {
		sources[s.after.self] = true
	}
	for _, reply := range r.comparisons[configurationID{exchange.Partition, exchange.ConfigNumber}] {
		if reply.ID == exchange.ID {
			sources[reply.source] = true
		}
	}
	if !configuration.HasSets && len(configuration.RecoverySources) == 0 && len(sources) < clustermap.ReadQuorumSize(len(configuration.Voters)) {
		r.failRule("R5", "copied a page of %+v from %d sources", *configuration, len(sources))
	}
}

// checkSetSources asserts that a copy has read each set from a process that was its member, from two nodes, or from all that are not lost (R4).
func (r *copyRules) checkSetSources(configuration *clustermap.Partition, mark *storeMutation) {
	if configuration.IsNew || configuration.ConfigNumber != mark.syncMark {
		return
	}
	sources := []*process{r.process}
	for _, reply := range r.comparisons[configurationID{mark.partition, mark.syncMark}] {
		sources = append(sources, r.cluster.invariants.incarnations[reply.source])
	}
	for _, set := range configuration.ListSets() {
		continuousCount, diskCount, lostCount := 0, 0, 0
		for _, replica := range set.Members {
			switch {
			case slices.Contains(sources, r.cluster.invariants.findContinuousProcess(replica)):
				continuousCount++
			case slices.ContainsFunc(sources, func(source *process) bool { return source != nil && source.node.name == replica.Name }):
				diskCount++
			case replica.DiskLost:
				lostCount++
			}
		}
		hasQuorum := continuousCount >= 1 || diskCount >= 2
		if set.IsMajority {
			hasQuorum = continuousCount >= clustermap.ReadQuorumSize(len(set.Members))
		}
		if !hasQuorum && continuousCount+diskCount+lostCount < len(set.Members) {
			r.failRule("R4", "copied %+v from %d continuous members and %d disks", set, continuousCount, diskCount)
		}
	}
}

// checkSyncMark checks a copy in a configuration of format 5 (R7).
func (r *copyRules) checkSyncMark(configuration *clustermap.Partition, mark *storeMutation) {
	self, isRecovery := r.step.after.self, len(configuration.RecoverySources) > 0
	replies := slices.Clone(r.comparisons[configurationID{mark.partition, mark.syncMark}])
	if clustermap.HasReplica(configuration.Voters, self) || slices.Contains(configuration.RecoverySources, self) {
		replies = append(replies, comparison{self, &replication.CompareReply{DiskMarks: clustermap.DiskMarks{SyncMark: mark.previousSyncMark}, Differs: []bool{false}}})
	}
	replies = slices.DeleteFunc(replies, func(reply comparison) bool { return isRecovery && reply.SyncMark < configuration.CopiedConfigNumber })

	sourceCount, lostCount := 0, 0
	for _, voter := range configuration.Voters {
		if slices.ContainsFunc(replies, func(reply comparison) bool { return r.cluster.findNode(reply.source).name == voter.Name }) {
			sourceCount++
		} else if voter.DiskLost {
			lostCount++
		}
	}
	if voterCount := len(configuration.Voters); sourceCount < clustermap.ReadQuorumSize(voterCount) && sourceCount+lostCount < voterCount {
		r.failRule("R5", "copied %+v from %d qualified sources", *configuration, sourceCount)
	}

	r.disk.replicas.Range(uint32(mark.partition), func(key string, header versioned.Header) bool {
		stored := replication.KeyVersion{Key: key, Version: header.Version}
		if !r.wasOffered[numberedVersion{mark.syncMark, stored}] && !slices.ContainsFunc(replies, func(reply comparison) bool { return reply.mayHold(stored) }) {
			r.failRule("R6", "keeps %+v under number %d, although no source holds it", stored, mark.syncMark)
		}
		return true
	})
}

// mayHold reports whether the source lists stored, or has the requester's digest for its bucket.
func (c comparison) mayHold(stored replication.KeyVersion) bool {
	bucket := (xxh3.HashString(stored.Key) >> 32) % uint64(len(c.Differs))
	return !c.Differs[bucket] || slices.Contains(c.Versions, stored)
}

// checkRemoval checks a discard or a purge.
func (r *copyRules) checkRemoval(configuration *clustermap.Partition, removal *storeMutation) {
	c, self, header := r.cluster, r.step.after.self, removal.header
	if !clustermap.HasReplica(configuration.Voters, self) {
		if configuration.HasSets && configuration.NamesNode(r.node.name) {
			r.failRule("R5", "discarded %q, although a set names the node", removal.key)
		}
		if mark := r.disk.replicas.GetSyncMark(uint32(removal.partition)); mark != 0 {
			r.failRule("R8", "discarded %q, but keeps the sync mark %d", removal.key, mark)
		}
		return
	}
	latestTime := wallOrigin + c.now + c.invariants.time.highestError
	if !header.Tombstone || header.Holder != 0 || header.Deadline > latestTime.Milliseconds() {
		r.failRule("R9", "purged %q, whose header is %+v", removal.key, header)
	}
	if header.Deadline > configuration.PurgeCutoff && configuration.PurgeCutoff != 0 {
		r.failRule("O19", "purged %q, whose deadline %d exceeds the cutoff %d", removal.key, header.Deadline, configuration.PurgeCutoff)
	}
	if configuration.HasSets && configuration.PurgedConfigNumber != configuration.CopiedConfigNumber {
		r.failRule("R6", "purged %q after a copy that was no repair", removal.key)
	}
	listers := r.listers[numberedVersion{configuration.CopiedConfigNumber, replication.KeyVersion{Key: removal.key, Version: header.Version}}]
	for _, voter := range configuration.Voters {
		if voter.Incarnation != self && !slices.Contains(listers, voter.Incarnation) {
			r.failRule("R9", "purged %q, which %s has not listed under the copied number", removal.key, voter.Name)
		}
	}
}
