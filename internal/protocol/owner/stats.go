package owner

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/admission"
	"github.com/roamkv/roamkv/internal/protocol/events"
)

// Stats is a snapshot of the shard's gauges and counters.
type Stats struct {
	OwnedRecords int
	OwnedBytes   int64
	// IsAtMemoryLimit is set while the node takes no new records.
	IsAtMemoryLimit bool
	// A shard counts its current Handles. Its node adds the UnverifiedHandles (H6).
	Handles, UnverifiedHandles int
	DirectoryEntries           int
	// RebuildingPartitions counts the directories that await reports.
	RebuildingPartitions int
	PendingRequests      int
	// MaxHops is the most messages that any one attempt has needed.
	MaxHops int

	// LocalOperations counts the submitted requests that ran on this node. It
	// leaves out ReadLocal, ReadFenced and Handle.Read, which Operations includes.
	LocalOperations uint64
	// ForwardedOperations counts the calls that this node ran for other nodes.
	ForwardedOperations uint64
	// Operations counts every use of a record that this node owned.
	Operations uint64
	Commits    uint64
	// Confirmations counts the quorum rounds that stood in for the lease.
	Confirmations uint64
	// Forwards counts the batches that this node sent.
	Forwards      uint64
	Lookups       uint64
	LookupRetries uint64
	// MovesIn and MovesOut count handovers, and Loads the grants without one.
	MovesIn, MovesOut, Loads uint64
	// ImplicitMovesIn is the part of MovesIn that no acquire asked for (O12).
	ImplicitMovesIn uint64
	Releases        uint64
	// ReclaimedHandles is the part of ResumedHandles that needed no load (H27).
	ResumedHandles, ReclaimedHandles uint64
	// Refusals counts the requests and lookups that exceeded a limit.
	Refusals        uint64
	Timeouts        uint64
	UnknownOutcomes uint64

	Events events.Stats
	// EndedHandles is added by the node.
	EndedHandles EndedHandleCounts
	// Memory has the limit at which the node takes no new records. HomeQueue is in bytes too.
	Memory, HomeQueue clientapi.Usage
	// QueueLengths has the queues that only their callers bound, by name.
	QueueLengths map[string]int

	// ExecuteLatency and AcquireLatency time the admitted requests from Submit to
	// Done, failures included. Lock-free reads are not submitted.
	ExecuteLatency, AcquireLatency clientapi.LatencyHistogram
}

// queueNames has the classes whose work waits for a slot (B2).
var queueNames = [...]string{
	admission.Commits: "commits", admission.FirstWrites: "first_writes", admission.Writes: "writes", admission.Loads: "loads", admission.Resumes: "resumes",
	admission.Acquires: "acquires", admission.Forwards: "forwards", admission.Locates: "locates",
}

// Stats visits no record.
func (shard *Shard) Stats() Stats {
	stats := shard.stats
	stats.OwnedRecords, stats.PendingRequests = shard.entries.count, len(shard.tasks.all)
	stats.Operations += shard.uses.getTotal()
	stats.QueueLengths = map[string]int{"detachments": shard.process.countDetachments(), "event_hints": len(shard.sessions.timers.hints)}
	for class, name := range queueNames {
		stats.QueueLengths[name] = shard.scheduler.CountWaiting(admission.Class(class))
	}
	homeStats := shard.home.GetStats()
	stats.DirectoryEntries, stats.RebuildingPartitions = homeStats.DirectoryEntries, homeStats.RebuildingPartitions
	stats.Refusals, stats.HomeQueue = stats.Refusals+homeStats.Refusals, homeStats.Queue
	return stats
}

// OwnedRecord describes an entry, for checks of the protocol's invariants.
type OwnedRecord struct {
	Key      string
	Sequence uint64
	// IsServing is false while the record loads or is about to leave.
	IsServing bool
	// IsLoading is set until the load has its result.
	IsLoading bool
	// IsIdle is set if it has no request, write or transfer in progress.
	IsIdle bool
	// Token is that of the current handle, or 0.
	Token uint64
	// Committed is zero until a load has been written back.
	Committed versioned.Header
	// MemoryBytes is the record's part of Stats.OwnedBytes.
	MemoryBytes int64
}

// ListOwned returns the records that the node owns, loads or is about to hand over.
func (shard *Shard) ListOwned() []OwnedRecord {
	owned := make([]OwnedRecord, 0, shard.entries.count)
	for e := range shard.entries.visitAll {
		_, isServing := e.readable.load()
		owned = append(owned, OwnedRecord{
			Key: e.key, Sequence: e.sequence, IsServing: isServing, IsIdle: e.pipeline == nil, Token: e.token.Load(), Committed: e.getCommitted().Header,
			MemoryBytes: e.estimateSize(), IsLoading: e.pipeline != nil && e.pipeline.isLoading,
		})
	}
	return owned
}

// UnverifiedRecord describes the record of an unverified handle, for checks of the protocol's invariants.
type UnverifiedRecord struct {
	Key   string
	Token uint64
	// MemoryBytes is the record's part of Stats.Memory.
	MemoryBytes int64
}

// ListUnverified returns the records that resumes may bring back.
func (p *Process) ListUnverified() []UnverifiedRecord {
	records := make([]UnverifiedRecord, len(p.unverified.all))
	for index, h := range p.unverified.all {
		records[index] = UnverifiedRecord{Key: h.key, Token: h.token, MemoryBytes: h.recordBytes}
	}
	for e := range p.unverified.visitFormer {
		records = append(records, UnverifiedRecord{Key: e.key, Token: e.handle.token, MemoryBytes: e.estimateSize()})
	}
	return records
}
