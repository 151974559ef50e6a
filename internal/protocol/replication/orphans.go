package replication

import (
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// An orphan is a version that never committed, but stayed on a voter's disk. A copy would spread it with its old
// time, which the change feed may have passed. So voters store it as unconfirmed, until a write-back replaces it (F8).

const (
	// An overload or an outage drops hints, and the first load of an absent key writes nothing back (O17).
	hintsPerOrphan, orphanHintRounds = 12, 5
	maxOrphanCount                   = 4096
)

// orphanEvidence is what a comparison shows about the highest version of a key.
type orphanEvidence uint8

const (
	noEvidence orphanEvidence = iota
	// missingKey means that a member of every set lacks the key, though perhaps because it has purged that tombstone.
	missingKey
	// lowerVersion means that a member of every set lacks the version, and some source has a lower one.
	lowerVersion
)

// orphan is a copy at which the voter hints, so that it is written back even if nobody reads the feed.
type orphan struct {
	KeyVersion
	hintCount  int
	nextHintAt time.Duration
}

// awaitsOrphanEvidence reports whether a copy that has a read quorum still needs the reply of a node
// from which the feed may have learned that a version is absent.
func (v *Voter) awaitsOrphanEvidence(task *copyTask, sources []clustermap.Source) bool {
	if !v.clusterMap.HasUnconfirmedCopies() {
		return false
	}
	configuration := task.configuration
	if slices.ContainsFunc(sources, func(source clustermap.Source) bool { return configuration.IsInAllSets(source.Member.Name) }) {
		return false
	}
	// Rounds also wait for the healthy members of a closed set (R16).
	lacksHealthyMember := func(set clustermap.ReplicaSet) bool {
		return !slices.ContainsFunc(set.Members, func(replica clustermap.Replica) bool {
			return findSource(sources, replica.Incarnation) >= 0 && v.clusterMap.IsHealthyVoter(replica.Incarnation)
		})
	}
	if !configuration.HasVoterInAllSets() && !slices.ContainsFunc(configuration.ClosedSets, lacksHealthyMember) {
		return false
	}
	return slices.ContainsFunc(task.peers, func(peer clustermap.Incarnation) bool {
		return findSource(sources, peer) < 0 && v.clusterMap.IsHealthyVoter(peer)
	})
}

// pageComparison finds the orphans in the page of a copy. Its masks have a bit for each of replies, and then one for this node.
type pageComparison struct {
	replies []sourceReply
	sets    []comparedSet
}

// comparedSet has the members of a set that have every commit of it. A committed version is absent from fewer than lackingLimit.
type comparedSet struct {
	members      replicaMask
	lackingLimit int
}

// newPageComparison returns nil if replies cannot show any orphan.
func (v *Voter) newPageComparison(task *copyTask, replies []sourceReply) *pageComparison {
	if !v.clusterMap.HasWriteTimes() || !task.configuration.HasSets {
		return nil
	}
	comparison := &pageComparison{replies: slices.DeleteFunc(slices.Clone(replies), func(reply sourceReply) bool { return !v.clusterMap.IsMember(reply.source) })}
	sources := append(v.listReplySources(comparison.replies), v.makeSource(task.partition))
	for _, set := range task.configuration.ListSets() {
		compared := comparedSet{lackingLimit: 1}
		if set.IsMajority {
			compared.lackingLimit = clustermap.ReadQuorumSize(len(set.Members))
		}
		for _, replica := range set.Members {
			index := slices.IndexFunc(sources, func(source clustermap.Source) bool { return source.Member.Name == replica.Name })
			if index >= 0 && index < maskBitCount && task.configuration.ClassifySource(&replica, sources[index]) >= clustermap.SourceCurrent {
				compared.members |= 1 << index
			}
		}
		if compared.members == 0 {
			return nil
		}
		comparison.sets = append(comparison.sets, compared)
	}
	return comparison
}

// findEvidence takes the highest version of a key, and the local one, which is zero if there is none.
func (c *pageComparison) findEvidence(highest indexEntry, local versioned.Version) orphanEvidence {
	var lacking, lower replicaMask
	recordVersion := func(index int, held versioned.Version) {
		if held.Compare(highest.Version) < 0 {
			if lacking |= 1 << index; held != (versioned.Version{}) {
				lower |= 1 << index
			}
		}
	}
	recordVersion(len(c.replies), local)
	for index, reply := range c.replies {
		var held versioned.Version
		if !reply.Differs[highest.getBucket(len(reply.Differs))] {
			held = local
		} else if position, found := slices.BinarySearchFunc(reply.Versions, highest.KeyVersion, compareKeys); found {
			held = reply.Versions[position].Version
		}
		recordVersion(index, held)
	}
	switch {
	case !c.coversAllSets(lacking):
		return noEvidence
	case lower == 0:
		return missingKey
	}
	return lowerVersion
}

func (c *pageComparison) coversAllSets(mask replicaMask) bool {
	return !slices.ContainsFunc(c.sets, func(set comparedSet) bool { return (mask & set.members).count() < set.lackingLimit })
}

// findOrphans sets the evidence of each of highest, which is what replies list. It returns a fetch from this
// node for each local copy that is an orphan, since the mark needs the value.
func (v *Voter) findOrphans(task *copyTask, replies []sourceReply, highest []fetch) (local []fetch) {
	comparison := v.newPageComparison(task, replies)
	if comparison == nil {
		return nil
	}
	for index := range highest {
		candidate := &highest[index]
		if held, _ := v.store.GetHeader(uint32(task.partition), candidate.Key); held.Version.Compare(candidate.Version) < 0 {
			candidate.evidence = comparison.findEvidence(makeIndexEntry(candidate.Key, candidate.Version), held.Version)
		}
	}
	if !slices.ContainsFunc(comparison.replies, func(reply sourceReply) bool { return slices.Contains(reply.Differs, true) }) {
		return nil
	}
	entries, cost := v.listIndex(task.partition, task.firstHash, task.page.lastHash)
	v.copies.budget.spend(cost)
	for _, entry := range entries {
		evidence := comparison.findEvidence(entry, entry.Version)
		if listed := findFetch(highest, entry.Key); evidence == noEvidence || listed != nil && listed.Version.Compare(entry.Version) > 0 {
			continue
		}
		if held, _ := v.store.GetHeader(uint32(task.partition), entry.Key); held.Time != versioned.UnconfirmedTime {
			local = append(local, fetch{KeyVersion: entry.KeyVersion, source: v.self, evidence: evidence})
		}
	}
	slices.SortFunc(local, func(a, b fetch) int { return compareKeys(a.KeyVersion, b.KeyVersion) })
	return local
}

// markOrphan gives entry, which answers fetched, the time versioned.UnconfirmedTime if it is an orphan, and reports whether it did.
func (v *Voter) markOrphan(task *copyTask, fetched fetch, entry *Entry) (isMarked bool) {
	header, now := &entry.Copy.Header, v.host.Now()
	// A later version was written under this number. A tombstone matters only if it hides a record.
	if fetched.evidence == noEvidence || header.Version != fetched.Version || header.Time == 0 || header.Tombstone && fetched.evidence == missingKey {
		return false
	}
	// A recent write is probably still on its way. Every round reads all voters, and so finds any that a repair spreads.
	isRecent := now.IsSynchronized() && header.Time >= v.clusterMap.GetWriteTimeBase()+now.UnixMilli()-v.convertRounds(1)
	if !isRecent {
		v.recordOrphan(entry.Key, header.Version)
	}
	if isMarked = v.clusterMap.HasUnconfirmedCopies() && (!isRecent || !task.configuration.IsRepairing()); isMarked {
		header.Time = versioned.UnconfirmedTime
	}
	return isMarked
}

func (v *Voter) recordOrphan(key string, version versioned.Version) {
	if len(v.orphans) < maxOrphanCount {
		v.orphans = append(v.orphans, orphan{KeyVersion: KeyVersion{Key: strings.Clone(key), Version: version}})
	}
}

// recordUnconfirmedCopies renews the hints of partition at the end of each copy, since a restart or an outage ends them.
func (v *Voter) recordUnconfirmedCopies(partition clustermap.PartitionID) (cost int) {
	if v.store.GetSummary(uint32(partition)).UnconfirmedCount == 0 {
		return 0
	}
	var unconfirmed []KeyVersion
	v.store.Range(uint32(partition), func(key string, header versioned.Header) bool {
		if cost++; header.Time == versioned.UnconfirmedTime {
			unconfirmed = append(unconfirmed, KeyVersion{Key: key, Version: header.Version})
		}
		return true
	})
	slices.SortFunc(unconfirmed, compareKeys)
	for _, copied := range unconfirmed {
		v.recordOrphan(copied.Key, copied.Version)
	}
	return cost
}

// queueOrphanHints takes the orphans in turn, and forgets those that a write has replaced. A new one waits behind the repeats.
func (v *Voter) queueOrphanHints(now time.Duration) {
	id := cohortID{class: orphanClass}
	for range v.config.MaxExpiryHintsPerTick {
		if len(v.orphans) == 0 || v.orphans[0].nextHintAt > now || v.expiry.queue.findFullCohort(id) != nil {
			return
		}
		next := v.orphans[0]
		header, _ := v.store.GetHeader(uint32(v.clusterMap.HashKey(next.Key)), next.Key)
		isStored := header.Version == next.Version
		if isStored {
			v.expiry.queue.addKey(id, next.Key)
		}
		v.orphans = v.orphans[1:]
		if next.hintCount++; isStored && next.hintCount < hintsPerOrphan {
			next.nextHintAt = now + orphanHintRounds*v.config.ExpiryInterval
			v.orphans = append(v.orphans, next)
		}
	}
}
