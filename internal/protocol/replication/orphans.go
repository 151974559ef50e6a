package replication

import (
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// An orphan is a version that never committed, but stayed on a voter's disk. A copy spreads it with its old
// time, which the change feed may have passed. So a voter hints at it, and the write-back gets a new time (F8).

const (
	// An overload or an outage drops hints, and the first load of an absent key writes nothing back (O17).
	hintsPerOrphan, orphanHintRounds = 12, 5
	maxOrphanCount                   = 4096
)

type orphan struct {
	KeyVersion
	hintCount  int
	nextHintAt time.Duration
}

// recordOrphan follows the discovery that a voter with every commit lacks the version in header.
func (v *Voter) recordOrphan(key string, header versioned.Header) {
	// A recent write is probably still on its way to that voter.
	now := v.host.Now()
	isRecent := now.IsSynchronized() && header.Time >= now.UnixMilli()-v.convertRounds(1)
	if header.Time != 0 && !isRecent && len(v.orphans) < maxOrphanCount {
		v.orphans = append(v.orphans, orphan{KeyVersion: KeyVersion{Key: strings.Clone(key), Version: header.Version}})
	}
}

// findLocalOrphans records the copies in the page of task that are above all of highest, which is what replies list.
func (v *Voter) findLocalOrphans(task *copyTask, replies []sourceReply, highest []fetch) {
	if !v.clusterMap.HasWriteTimes() || !task.configuration.HasSets || !v.clusterMap.CanReadFrom(task.configuration, v.listReplySources(replies)) {
		return
	}
	isListed := make([]bool, task.page.bucketCount)
	for bucket := range isListed {
		isListed[bucket] = !slices.ContainsFunc(replies, func(reply sourceReply) bool { return !reply.Differs[bucket] })
	}
	if !slices.Contains(isListed, true) {
		return
	}
	entries, cost := v.listIndex(task.partition, task.firstHash, task.page.lastHash)
	v.copies.budget.spend(cost)
	entries = slices.DeleteFunc(entries, func(entry indexEntry) bool {
		if !isListed[entry.getBucket(len(isListed))] {
			return true
		}
		listed := findFetch(highest, entry.Key)
		return listed != nil && listed.Version.Compare(entry.Version) >= 0
	})
	slices.SortFunc(entries, func(a, b indexEntry) int { return compareKeys(a.KeyVersion, b.KeyVersion) })
	for index := range entries {
		header, _ := v.store.GetHeader(uint32(task.partition), entries[index].Key)
		v.recordOrphan(entries[index].Key, header)
	}
}

// hintAtOrphans takes the orphans in turn, and forgets those that a write has replaced. A new one waits behind the repeats.
func (v *Voter) hintAtOrphans(now time.Duration) {
	for range v.config.MaxExpiryHintsPerTick {
		if len(v.orphans) == 0 || v.orphans[0].nextHintAt > now {
			return
		}
		next := v.orphans[0]
		header, _ := v.store.GetHeader(uint32(v.clusterMap.HashKey(next.Key)), next.Key)
		isStored := header.Version == next.Version
		if isStored && !v.host.ExpireRecord(next.Key) {
			return
		}
		v.orphans = v.orphans[1:]
		if next.hintCount++; isStored && next.hintCount < hintsPerOrphan {
			next.nextHintAt = now + orphanHintRounds*v.config.ExpiryInterval
			v.orphans = append(v.orphans, next)
		}
	}
}
