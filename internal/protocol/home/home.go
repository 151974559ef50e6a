// Package home keeps the directories of a node's partitions, through which every move of a record
// passes (O1 to O4), and rebuilds and audits them (O8, O11). A Home reaches the node's other
// roles only by messages, and a Reporter is their side of a rebuild.
package home

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/support/collections"
	"github.com/roamkv/roamkv/internal/support/keycount"
)

// Config has the limits of a Home and of a Reporter.
type Config struct {
	// AllocateSerial returns the next lookup.ForwardedBatch.Serial. A Reporter needs none.
	AllocateSerial func() uint64
	Logger         *slog.Logger
	Backoff        lookup.Backoff
	// AuditInterval is the time in which all entries are audited (O11).
	AuditInterval time.Duration
	// MaxQueuedBytes bounds the lookups that wait, and MaxKeysPerMessage a report or an audit.
	MaxQueuedBytes, MaxKeysPerMessage int
}

// Home has the directories of one incarnation. It is not safe for concurrent use. All times are monotonic.
type Home struct {
	config     Config
	self       clustermap.Incarnation
	clusterMap *clustermap.Map
	network    lookup.Network
	// now is the time of the current call.
	now time.Duration

	tails        Tails
	directories  map[clustermap.PartitionID]*directory
	transfers    collections.IndexedSet[*pendingTransfer]
	queuedBytes  int
	auditor      auditor
	refusalCount uint64
	// acquires are counted here, because no other node sees all of a key's.
	acquires    keycount.Counter
	recentKeys  recentKeys
	flappingLog keycount.LogLimiter
	// endingTerms lists the terms that have used half of their sequences (M24). It is replaced, never modified.
	endingTerms []clustermap.HomeTermID
	// rebuildStartedAt is when the latest directory was created.
	rebuildStartedAt time.Duration
	// grant is reused, because a message passed to Send escapes.
	grant      lookup.Answer
	freeQueues collections.FreeList[lookupQueue]
}

// New returns the Home of self, which has no directory before its first map.
func New(config Config, self clustermap.Incarnation, network lookup.Network, tails Tails, now time.Duration) *Home {
	return &Home{
		config: config, self: self, network: network, tails: tails,
		directories: map[clustermap.PartitionID]*directory{},
		auditor:     auditor{lastRunAt: now},
	}
}

// InstallMap sends nothing. changed has the partitions whose home term differs from that of the previous map.
func (h *Home) InstallMap(next *clustermap.Map, changed []clustermap.PartitionID, now time.Duration) {
	h.clusterMap, h.now = next, now
	for _, partition := range changed {
		h.resetDirectory(partition)
	}
}

// Receive handles a lookup.Request, TransferAnswer, Report, Reclaim or Disown from a current member. It does not retain a *lookup.Request.
func (h *Home) Receive(from clustermap.Incarnation, message wire.Message, now time.Duration) {
	h.now = now
	switch message := message.(type) {
	case *lookup.Request:
		h.handleLookup(from, message)
	case *lookup.TransferAnswer:
		h.handleTransferAnswer(message)
	case *lookup.Report:
		h.handleReport(from, message)
	case *lookup.Reclaim:
		h.handleReclaim(from, message)
	case *lookup.Disown:
		h.handleDisown(from, message)
	}
}

// Stats is a snapshot of a Home.
type Stats struct {
	DirectoryEntries int
	// RebuildingPartitions counts the directories that await reports.
	RebuildingPartitions int
	// Refusals counts the lookups that found the queue at its limit, which is in bytes.
	Refusals uint64
	Queue    clientapi.Usage
}

// GetStats takes time in proportion to the number of directories.
func (h *Home) GetStats() Stats {
	stats := Stats{Refusals: h.refusalCount, Queue: clientapi.NewUsage(h.queuedBytes, h.config.MaxQueuedBytes)}
	for _, d := range h.directories {
		stats.DirectoryEntries += d.listings.len()
		if len(d.unreported) > 0 {
			stats.RebuildingPartitions++
		}
	}
	return stats
}

// ListEndingTerms returns the home terms that the leader should renew (M24). The caller may keep the result.
func (h *Home) ListEndingTerms() []clustermap.HomeTermID { return h.endingTerms }

// ForgetRemovedMembers stops waiting for the members and logs that the map has removed.
func (h *Home) ForgetRemovedMembers(now time.Duration) {
	for _, d := range h.directories {
		maps.DeleteFunc(d.lastLookupIDs, func(member clustermap.Incarnation, _ uint64) bool { return !h.clusterMap.IsMember(member) })
	}
	h.forgetUnreportedMembers()
	h.ResumeGrants(slices.Sorted(maps.Keys(h.directories)), now)
}
