package replication

import (
	"math"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// checkSource reports whether this node is a source under the request's number.
// Having installed that number, it accepts no more writes under older ones (R5).
func (v *Voter) checkSource(from clustermap.Incarnation, exchange Exchange) bool {
	configuration := v.checkConfigNumber(from, exchange.Partition, exchange.ConfigNumber)
	return configuration != nil && (v.servesReads(configuration) || slices.Contains(configuration.RecoverySources, v.self))
}

// handleCompare lists the versions in the buckets whose digests differ. No
// reply depends on an earlier request.
func (v *Voter) handleCompare(from clustermap.Incarnation, message *CompareRequest) {
	if !v.checkSource(from, message.Exchange) {
		return
	}
	if message.IsSummary {
		v.answerSummaryRequest(from, message)
		return
	}
	bucketCount := len(message.Digests)
	reply := &CompareReply{
		Exchange:  message.Exchange,
		DiskMarks: v.getMarks(message.Partition),
		Differs:   make([]bool, bucketCount),
	}
	maxHash := math.MaxUint32 - message.OmittedHashCount
	entries, _ := v.listIndex(message.Partition, message.FirstHash, maxHash)
	for bucket, digest := range computeDigests(entries, bucketCount, message.ConfigNumber) {
		reply.Differs[bucket] = digest != message.Digests[bucket]
	}
	entries = slices.DeleteFunc(entries, func(entry indexEntry) bool { return !reply.Differs[entry.getBucket(bucketCount)] })
	entries, reply.LastHash = v.truncatePage(entries, message.FirstHash, maxHash)
	reply.Versions = make([]KeyVersion, len(entries))
	for index := range entries {
		reply.Versions[index] = entries[index].KeyVersion
	}
	slices.SortFunc(reply.Versions, compareKeys)
	v.host.Send(from, wire.BulkLane, reply)
}

func compareKeys(a, b KeyVersion) int { return strings.Compare(a.Key, b.Key) }

// truncatePage halves the range of hashes until its entries fit in one page.
func (v *Voter) truncatePage(entries []indexEntry, firstHash, maxHash uint32) (page []indexEntry, lastHash uint32) {
	lastHash = maxHash
	for lastHash > firstHash && !v.fitsInPage(entries) {
		lastHash = firstHash + (lastHash-firstHash)/2
		entries = slices.DeleteFunc(entries, func(entry indexEntry) bool { return entry.getHash() > lastHash })
	}
	return entries, lastHash
}

func (v *Voter) fitsInPage(entries []indexEntry) bool {
	if len(entries) > v.config.MaxPageKeys {
		return false
	}
	byteCount := 0
	for index := range entries {
		byteCount += len(entries[index].Key)
	}
	return len(entries) <= 1 || byteCount <= v.config.MaxPageBytes
}

// handleFetch returns the current copies of as many keys as fit in one page.
func (v *Voter) handleFetch(from clustermap.Incarnation, message *FetchRequest) {
	if !v.checkSource(from, message.Exchange) || v.partitions[message.Partition].isStale {
		return
	}
	v.startPage(&pageBuilder{
		request:      requestID{from: from, kind: KindFetchRequest, exchange: message.Exchange},
		keys:         message.Keys[:min(len(message.Keys), v.config.MaxFetchKeys)],
		minKeyCount:  1,
		needsValue:   func(versioned.Header) bool { return true },
		checkRequest: func() bool { return v.checkSource(from, message.Exchange) },
		sendReply: func(entries []Entry) {
			v.host.Send(from, wire.BulkLane, &FetchReply{Exchange: message.Exchange, Entries: entries, IsSourceBusy: v.copies.pace.isBusy()})
		},
	})
}
