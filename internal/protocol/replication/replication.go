// Package replication keeps backup copies of records on each partition's
// voters (docs/protocol/replication.md).
//
// Client is the side of a record's owner: it writes, loads, confirms and scans
// through quorums. Voter is the side of a replica: it answers those requests
// from a Store, and copies a partition when the cluster map says so.
//
// Both are deterministic state machines that do no I/O and live for one
// incarnation. Neither is safe for concurrent use. Before Receive, the caller
// must install a map at least as new as the sender's (M1).
package replication

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Sender is the clock and the network of a Client or a Voter.
type Sender interface {
	clock.Clock
	// Send encodes message before it returns, and never calls back. The message
	// may be lost, delayed, duplicated or reordered.
	Send(to clustermap.Incarnation, lane wire.Lane, message wire.Message)
	// IsCongested reports whether messages to peer wait in a long queue (B5).
	IsCongested(peer clustermap.Incarnation) bool
}

// ClientHost is the environment of a Client.
type ClientHost interface {
	Sender
	// HasConsumed reports whether peer has handled or lost every message that was
	// sent to it up to sentAt. If that is not known, the host finds out (B4).
	HasConsumed(peer clustermap.Incarnation, sentAt time.Duration) bool
}

// Listener receives the results of a Client. It may call the Client.
type Listener interface {
	// OnCommitted reports that a write quorum acknowledged version (R3).
	OnCommitted(key string, version versioned.Version)
	// OnLoaded reports the highest copy in a read quorum, if there is one (R4).
	OnLoaded(key string, sequence uint64, copied versioned.Copy, found bool)
	// OnConfirmed reports that a write quorum accepted confirmation id (O7).
	OnConfirmed(key string, id uint64)
	// OnSuperseded reports that a voter holds key under a sequence higher than
	// sequence, or in a version that its load has missed (R18). The Client has cancelled its requests under sequence.
	OnSuperseded(key string, sequence uint64)
}

// VoterHost is the environment of a Voter. Its methods must not call the Voter.
type VoterHost interface {
	Sender
	// HasConsumed is as in ClientHost.
	HasConsumed(peer clustermap.Incarnation, sentAt time.Duration) bool
	// ReportSync tells the coordinator that the partition's data and sync mark
	// are durable under number (R5), or, if blocked, that this node's disk is
	// empty or old, and is needed (R8). The host retransmits the report.
	ReportSync(partition clustermap.PartitionID, number uint64, blocked bool)
	// ExpireRecord hints that the Deadline of a live copy has passed, or that
	// its Holder is no longer a member. A refused hint is offered again at the next tick.
	ExpireRecord(key string) (isAccepted bool)
	// RequestBarrier makes HasPassedBarrier false until no owner log has an entry
	// of partition from before the request (L14).
	RequestBarrier(partition clustermap.PartitionID)
	HasPassedBarrier(partition clustermap.PartitionID) bool
}

// Store holds a node's copies and sync marks. Mutations are visible at once,
// never block on the disk, and become durable in order: a crash keeps a prefix.
// Values are read through Voter.TakeRead. The Voters of several shards may call it at once.
type Store interface {
	// GetHeader returns the header of the copy of key, from memory.
	GetHeader(partition uint32, key string) (versioned.Header, bool)
	// Prefetch makes the next calls for keys, which are in the corresponding partitions, cheaper.
	Prefetch(partitions []uint32, keys []string)
	// GetSummary describes the copies of partition, in constant time.
	GetSummary(partition uint32) versioned.Summary
	// Put replaces the copy of key, even with a lower version (R6). It must not
	// retain copied.Value or copied.Metadata, which may refer to a network buffer.
	Put(partition uint32, key string, copied versioned.Copy)
	// PutPatch is Put for a copy whose Value is the result of patch (R11). It does
	// nothing and returns false unless the copy of key is the patch's base, and
	// may do so to limit a chain. It must not retain patch.Edits.
	PutPatch(partition uint32, key string, copied versioned.Copy, patch versioned.Patch) bool
	// Remove deletes the copy of key.
	Remove(partition uint32, key string)
	// RemoveAll deletes the copies of partition. Only a cluster that has replica sets may call it.
	RemoveAll(partition uint32)
	// Range calls visit for each copy in any order, until visit returns false.
	// visit must not call the store.
	Range(partition uint32, visit func(key string, header versioned.Header) bool)
	// GetSyncMark returns the partition's sync mark, or 0 for none. partition may equal the partition count (R8).
	GetSyncMark(partition uint32) uint64
	// SetSyncMark replaces the partition's sync mark.
	SetSyncMark(partition uint32, number uint64)
	// Position rises with every mutation. What was present when the store was
	// opened is durable and has position 0.
	Position() uint64
	// IsBacklogged reports that too many bytes await a sync.
	IsBacklogged() bool
	// GetDiskSpace returns the level of the disk's reserve (R27).
	GetDiskSpace() clustermap.DiskSpace
	// IsNearReserve reports that the partitions of a former voter should go at once.
	IsNearReserve() bool
	// LacksRoom reports that a write of byteCount would take the last free space.
	LacksRoom(byteCount int) bool
}
