package replication

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// copyTask brings one partition up to date under one configuration number (R6).
//
// It works through the keys in pages, in order of their hashes. For each page
// it sends digests of its own versions to the sources, which list theirs where
// a digest differs. It then fetches the copies that are higher than its own.
type copyTask struct {
	partition     clustermap.PartitionID
	configuration *clustermap.Partition
	// peers are the sources other than this node.
	peers []clustermap.Incarnation
	majorityCopy

	// firstHash is the lowest hash that has not been copied.
	firstHash uint32
	// maxHash limits the present page. It is at least firstHash.
	maxHash uint32
	page    copyPage
	// summaryAttemptCount comparisons of summaries precede the first page.
	summaryAttemptCount int

	// exchangeID identifies the outstanding request, and is 0 if there is none.
	exchangeID        uint64
	timeout, deadline time.Duration
	overdue           overdueExchanges
}

// copyPage is the progress of a copyTask through one range of hashes.
type copyPage struct {
	bucketCount int
	// request is nil unless the comparison awaits replies. It outlasts a timeout, as do the replies so far.
	request *CompareRequest
	// sentAt says when each source was last sent request.
	sentAt map[clustermap.Incarnation]time.Duration
	// hadHealthySources is set if only healthy voters were asked.
	hadHealthySources bool
	replies           []sourceReply
	// differing has the sources that have answered a summary with another one, and are not in replies.
	differing []clustermap.Incarnation
	// compared is set once enough replies have determined the fields below.
	compared bool
	lastHash uint32
	fetches  []fetch
}

type sourceReply struct {
	source clustermap.Incarnation
	*CompareReply
}

// fetch is a copy to be read from source, which listed it.
type fetch struct {
	KeyVersion
	source clustermap.Incarnation
	// keepsLocal is set if the local copy is known to be a source's copy too.
	keepsLocal bool
	evidence   orphanEvidence
}

func (v *Voter) newCopyTask(partition clustermap.PartitionID) *copyTask {
	configuration := v.clusterMap.Partitions[partition]
	task := &copyTask{partition: partition, configuration: configuration, maxHash: math.MaxUint32, timeout: v.config.CopyTimeout}
	if !configuration.HasSets {
		v.planMajorityCopy(task)
		return task
	}
	task.summaryAttemptCount = v.countSummaryAttempts(task)
	for _, source := range listSources(v.clusterMap, configuration) {
		if source != v.member {
			task.peers = append(task.peers, source.Incarnation)
		}
	}
	return task
}

// hasEnoughReplies reports whether replies and this node's own disk have every committed write (R4).
// A repair waits for all voters, so that they end up with equal copies (R9).
func (v *Voter) hasEnoughReplies(task *copyTask, replies []sourceReply) bool {
	switch configuration := task.configuration; {
	case !configuration.HasSets:
		return len(replies) >= task.requiredReplies
	case configuration.IsNew:
		return true
	case configuration.IsRepairing():
		return len(replies) == len(task.peers)
	}
	sources := append(v.listReplySources(replies), v.makeSource(task.partition))
	return v.clusterMap.CanReadFrom(task.configuration, sources) && !v.awaitsOrphanEvidence(task, sources)
}

func (v *Voter) listReplySources(replies []sourceReply) (sources []clustermap.Source) {
	for _, reply := range replies {
		if member := v.clusterMap.FindMember(reply.source); member != nil {
			sources = append(sources, clustermap.Source{Member: member, Marks: reply.DiskMarks})
		}
	}
	return sources
}

// listHealthyPeers returns the peers of task that are not demoted, or nil if they may not suffice.
// A demoted source may list its copies promptly, and then fail to deliver them (D1).
func (v *Voter) listHealthyPeers(task *copyTask) (healthy []clustermap.Incarnation) {
	var replies []sourceReply
	for _, peer := range task.peers {
		if v.clusterMap.IsHealthyVoter(peer) {
			healthy, replies = append(healthy, peer), append(replies, sourceReply{peer, new(CompareReply)})
		}
	}
	if !v.hasEnoughReplies(task, replies) {
		return nil
	}
	return healthy
}

// stepCopy advances a task that has no request outstanding.
func (v *Voter) stepCopy(task *copyTask) {
	switch page := &task.page; {
	case !page.compared:
		v.beginComparison(task)
	case len(page.fetches) > 0 && page.hadHealthySources && page.fetches[0].source != v.self && !v.clusterMap.IsHealthyVoter(page.fetches[0].source):
		// A source with slow reads sends a few copies in time for each fetch, and so never times out.
		task.page = copyPage{}
		v.beginComparison(task)
	case len(page.fetches) > 0:
		v.sendFetch(task)
	case page.lastHash < math.MaxUint32:
		// Comparing all remaining keys for each page would be quadratic, so the next range is at most twice this one.
		hashCount := uint64(page.lastHash-task.firstHash) + 1
		task.maxHash = uint32(min(uint64(page.lastHash)+2*hashCount, math.MaxUint32))
		task.firstHash, task.page, task.overdue = page.lastHash+1, copyPage{}, overdueExchanges{}
		task.timeout = max(task.timeout/2, v.config.CopyTimeout)
	default:
		v.writeSyncMark(task)
	}
}

func (v *Voter) beginComparison(task *copyTask) {
	if v.hasEnoughReplies(task, nil) {
		task.page.bucketCount = 1
		v.finishComparison(task)
		return
	}
	page := &task.page
	if page.request != nil && len(page.differing) == 0 {
		v.awaitExchange(task, page.request.ID)
	} else {
		request := v.makeCompareRequest(task)
		*page = copyPage{bucketCount: len(request.Digests), request: request, sentAt: make(map[clustermap.Incarnation]time.Duration, len(task.peers))}
	}
	sources := v.listHealthyPeers(task)
	if page.hadHealthySources = sources != nil && task.timeout < v.config.MaxCopyTimeout; !page.hadHealthySources {
		sources = task.peers
	}
	for _, peer := range sources {
		if v.clusterMap.IsMember(peer) && !page.hasReplyFrom(peer) && !v.isComparisonQueued(page, peer) {
			page.sentAt[peer] = v.host.Now().Monotonic
			v.host.Send(peer, wire.BulkLane, page.request)
		}
	}
}

func (v *Voter) makeCompareRequest(task *copyTask) *CompareRequest {
	if task.summaryAttemptCount > 0 {
		return v.makeSummaryRequest(task)
	}
	entries, cost := v.listIndex(task.partition, task.firstHash, task.maxHash)
	v.copies.budget.spend(cost)
	bucketCount := min(1+len(entries)/v.config.KeysPerDigest, maxBucketCount)
	return &CompareRequest{
		Exchange:         v.beginExchange(task),
		FirstHash:        task.firstHash,
		OmittedHashCount: math.MaxUint32 - task.maxHash,
		Digests:          computeDigests(entries, bucketCount, task.configuration.ConfigNumber),
	}
}

func (p *copyPage) hasReplyFrom(source clustermap.Incarnation) bool {
	return slices.Contains(p.differing, source) || slices.ContainsFunc(p.replies, func(reply sourceReply) bool { return reply.source == source })
}

func (v *Voter) handleCompareReply(from clustermap.Incarnation, reply *CompareReply) {
	task := v.findCopyTask(reply.Exchange)
	if task == nil {
		task = v.findOverdueComparison(reply.Exchange)
	}
	if task == nil || task.page.compared || !slices.Contains(task.peers, from) {
		return
	}
	page := &task.page
	isDuplicate := page.hasReplyFrom(from)
	if isDuplicate || len(reply.Differs) != page.bucketCount || reply.LastHash < task.firstHash {
		return
	}
	if page.request.IsSummary && reply.Differs[0] {
		page.differing = append(page.differing, from)
	} else {
		page.replies = append(page.replies, sourceReply{source: from, CompareReply: reply})
	}
	if v.hasEnoughReplies(task, page.replies) {
		task.exchangeID = 0
		v.finishComparison(task)
		v.advanceCopies()
	} else if v.hasSummaryFailed(task) {
		task.exchangeID = 0
		v.advanceCopies()
	}
}

// finishComparison decides the fate of each key for which all required sources
// have answered.
func (v *Voter) finishComparison(task *copyTask) {
	page := &task.page
	replies := slices.DeleteFunc(page.replies, func(reply sourceReply) bool { return !isQualified(task.configuration, reply.SyncMark) })
	if isRecovering(task.configuration) && !v.hasEnoughSources(task, replies) {
		v.blockRecovery(task)
		return
	}
	v.eraseStaleData(task.partition)
	page.request, page.replies, page.compared, page.lastHash = nil, nil, true, task.maxHash
	// A source whose digest is equal holds exactly the local copies of a bucket.
	keepsLocal := slices.Repeat([]bool{!task.distrustsLocal}, page.bucketCount)
	for _, reply := range replies {
		page.lastHash = min(page.lastHash, reply.LastHash)
		for bucket, differs := range reply.Differs {
			keepsLocal[bucket] = keepsLocal[bucket] || !differs
		}
	}
	highest := selectHighestVersions(replies, page.lastHash, keepsLocal)
	v.copies.budget.spend(len(highest))
	localOrphans := v.findOrphans(task, replies, highest)
	if slices.Contains(keepsLocal, false) {
		v.removeUnlistedKeys(task, highest, keepsLocal)
	}
	page.fetches = slices.DeleteFunc(highest, func(candidate fetch) bool { return !v.needsCopy(task, candidate) })
	slices.SortStableFunc(page.fetches, func(a, b fetch) int { return cmp.Compare(a.source, b.source) })
	page.fetches = append(page.fetches, localOrphans...)
}

// selectHighestVersions returns, in key order, the highest listed version of
// each key whose hash is at most lastHash. Of equal versions it takes that of the
// earliest reply, so that a slow source sends only what no other has.
func selectHighestVersions(replies []sourceReply, lastHash uint32, keepsLocal []bool) []fetch {
	listedCount := 0
	for _, reply := range replies {
		listedCount += len(reply.Versions)
	}
	listed := make([]fetch, 0, listedCount)
	for _, reply := range replies {
		for _, keyVersion := range reply.Versions {
			if entry := makeIndexEntry(keyVersion.Key, keyVersion.Version); entry.getHash() <= lastHash {
				listed = append(listed, fetch{KeyVersion: keyVersion, source: reply.source, keepsLocal: keepsLocal[entry.getBucket(len(keepsLocal))]})
			}
		}
	}
	slices.SortStableFunc(listed, func(a, b fetch) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), b.Version.Compare(a.Version))
	})
	return slices.CompactFunc(listed, func(a, b fetch) bool { return a.Key == b.Key })
}

// findFetch returns the element of sorted that has key, or nil.
func findFetch(sorted []fetch, key string) *fetch {
	if index, found := slices.BinarySearchFunc(sorted, key, func(f fetch, key string) int { return strings.Compare(f.Key, key) }); found {
		return &sorted[index]
	}
	return nil
}

// needsCopy reports whether candidate must replace the local copy. In format 5, a local copy
// that is neither a source's nor written under this number is replaced even by a lower version (R7).
func (v *Voter) needsCopy(task *copyTask, candidate fetch) bool {
	local, found := v.store.GetHeader(uint32(task.partition), candidate.Key)
	switch {
	case !found:
		return true
	case candidate.keepsLocal || task.hasAcceptedWrite(candidate.Key):
		return candidate.Version.Compare(local.Version) > 0
	default:
		return candidate.Version != local.Version
	}
}

func (v *Voter) sendFetch(task *copyTask) {
	source := task.page.fetches[0].source
	message := &FetchRequest{Exchange: v.beginExchange(task)}
	for _, pending := range task.page.fetches {
		if pending.source != source || len(message.Keys) == v.config.MaxFetchKeys {
			break
		}
		message.Keys = append(message.Keys, pending.Key)
	}
	v.host.Send(source, wire.BulkLane, message)
}

func (v *Voter) handleFetchReply(from clustermap.Incarnation, reply *FetchReply) {
	task := v.findCopyTask(reply.Exchange)
	if task == nil {
		task = v.resumeOverdueFetch(from, reply)
	}
	if task == nil || !task.page.isAnsweredBy(reply) || v.lacksRoomFor(reply.countBytes()) {
		return
	}
	task.overdue = overdueExchanges{}
	v.copies.pace.recordFetch(reply)
	byteCount := 0
	for index := range reply.Entries {
		entry, fetched := &reply.Entries[index], task.page.fetches[index]
		isMarked := v.markOrphan(task, fetched, entry)
		// Both the source and this node may have accepted writes since the comparison.
		fetched.Version = entry.Copy.Version
		if held, found := v.store.GetHeader(uint32(task.partition), entry.Key); fetched.source == v.self {
			if isMarked && held.Version == fetched.Version {
				v.putCopy(task.partition, entry.Key, entry.Copy)
			}
		} else if v.needsCopy(task, fetched) {
			v.putCopy(task.partition, entry.Key, entry.Copy)
			v.expiry.trackExpiry(task.partition, entry.Key, entry.Copy.Header)
			v.trackStoredCopy(task.partition, entry.Key)
			v.partitions[task.partition].recentChanges.add(entry.Key, entry.Copy.Time)
			v.unsettled.recordSequence(task.partition, entry.Key, entry.Copy.Version.Sequence, !found)
		}
		byteCount += entry.countBytes()
		v.stats.FetchedCopies++
		v.stats.FetchedBytes += uint64(entry.countBytes())
		v.copies.budget.spend(mutationCost + entry.countBytes()/bytesPerUnit)
	}
	v.copies.fetched.addPage(v.store.Position(), byteCount)
	v.copies.fetched.removeUpTo(v.syncedPosition)
	task.exchangeID, task.page.fetches = 0, task.page.fetches[len(reply.Entries):]
	v.advanceCopies()
}

// isAnsweredBy reports whether reply holds a prefix of the pending fetches,
// each at or above its listed version. A source never lowers or purges a copy
// while its number is current.
func (p *copyPage) isAnsweredBy(reply *FetchReply) bool {
	count := len(reply.Entries)
	return count > 0 && count <= len(p.fetches) && slices.EqualFunc(reply.Entries, p.fetches[:count], func(entry Entry, pending fetch) bool {
		return entry.Key == pending.Key && entry.Copy.Version.Compare(pending.Version) >= 0
	})
}
