// Package target defines what the benchmark needs from a store. Each store has
// a package below this one.
//
// Every store does the same job. A record has a payload, a counter and a lock.
// A takeover raises the record's token unless a newer generation has connected,
// and every call through a handle checks that token.
package target

import (
	"context"
	"errors"
	"time"

	"github.com/roamkv/roamkv/internal/bench/workload"
	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// The error classes of calls. Any other error aborts the benchmark.
var (
	// ErrUnavailable means that the call was certainly not applied.
	ErrUnavailable = clientapi.ErrUnavailable
	// ErrOutcomeUnknown means that the call may have been applied, at most once.
	ErrOutcomeUnknown = clientapi.ErrOutcomeUnknown
	// ErrFenced means that the call was not applied because of its token.
	ErrFenced = clientapi.ErrFenced
	// ErrStaleGeneration refuses an acquire below the record's generation.
	ErrStaleGeneration = clientapi.ErrStaleGeneration
	// ErrCorrupt means that a reply could not be decoded.
	ErrCorrupt = errors.New("corrupt record")
)

// Target is one kind of store.
type Target interface {
	// Deploy runs once on each machine, before its workers start. It validates
	// plan, and starts the servers that do not live inside workers.
	Deploy(ctx context.Context, plan *Plan) (Deployment, error)
	// Connect runs in the worker process of node. It does not wait for the store.
	Connect(plan *Plan, node int) (Client, error)
}

// Deployment is a store's presence on one machine, apart from the workers.
type Deployment interface {
	// ListServerProcesses returns the ids of the processes whose CPU and memory
	// count besides those of the workers.
	ListServerProcesses() []int
	// BeginFault and EndFault apply event to the servers that share the fate of
	// node. The runner handles the worker and the node's data directory.
	BeginFault(event *workload.Event, node int) error
	EndFault(event *workload.Event, node int) error
	// Close stops the servers.
	Close() error
}

// Prober is a Deployment whose nodes answer a load balancer's checks if the workload has real_probe.
type Prober interface {
	// CheckProbe makes one check, and returns workload.ProbeDown if it fails. It is safe for concurrent use.
	CheckProbe(ctx context.Context, request ProbeRequest) workload.ProbeState
}

// ProbeRequest describes one check of Node.
type ProbeRequest struct {
	Node int
	// AcceptingCount is the number of nodes that the balancer sees as workload.ProbeAccepting.
	AcceptingCount int
	// ConnectTimeout includes the TLS handshake, and AnswerTimeout follows it.
	ConnectTimeout, AnswerTimeout time.Duration
}

// Client is a worker's access to the store. It is safe for concurrent use, as
// are its records and handles.
type Client interface {
	WaitUntilReady(ctx context.Context) error
	// WaitForCapacity waits until a server should accept another connection.
	WaitForCapacity(ctx context.Context) error
	// SelectKey returns the record with key, for calls that check no token.
	SelectKey(key string) Record
	// Acquire takes the record over. The record need not exist, and an equal
	// generation succeeds. A store may fill the clientapi.Trace of ctx.
	Acquire(ctx context.Context, key string, generation uint64) (Handle, error)
	// SetPartition drops the traffic to the nodes for which shouldDrop returns
	// true with outbound set, and the traffic from those for which it does
	// without. Nil heals the partition.
	SetPartition(shouldDrop func(node int, outbound bool) bool)
	// SetLimits replaces the limits of the node.
	SetLimits(Limits)
	// Drain leaves the cluster gracefully.
	Drain(ctx context.Context) error
	// PollStatus makes the requests that a monitoring system and an operator make of this node.
	PollStatus(ctx context.Context) error
	// CountUnheldRecords returns the number of records without a handle in this node's memory.
	CountUnheldRecords() int
	// GetHealth is called ten times a second, from one goroutine.
	GetHealth() Health
	// GetCounters is called every few seconds.
	GetCounters() Counters
	// GetHomes returns the current placement, or nil if the store has no homes.
	GetHomes() Homes
	Close() error
}

// Combiner is a Client that can do a whole takeover in one atomic call.
type Combiner interface {
	// AcquireAndWrite is Acquire, Read, and then Update with payload or, if
	// payload is empty, Increment.
	AcquireAndWrite(ctx context.Context, key string, generation uint64, payload string) (Takeover, error)
}

// Takeover is the result of AcquireAndWrite.
type Takeover struct {
	Handle Handle
	// Previous is the record before the write.
	Previous Contents
}

// Contents is the result of a read. It is zero if the record does not exist.
type Contents struct {
	Payload string
	Count   int64
}

// Record is the set of calls on one record. Each must end when ctx does.
type Record interface {
	Read(ctx context.Context) (Contents, error)
	// Update replaces the payload.
	Update(ctx context.Context, payload string) error
	// Increment adds 1 to the counter and returns the sum.
	Increment(ctx context.Context) (int64, error)
	// Lock returns the token for Unlock, or "" if another holder has the lock.
	Lock(ctx context.Context, holder string, timeToLive time.Duration) (lockToken string, err error)
	// Unlock reports whether the lock was still held with lockToken.
	Unlock(ctx context.Context, lockToken string) (bool, error)
}

// Deduplicator is a Record of a store that has request ids.
type Deduplicator interface {
	// IncrementOnce is Increment, but a repeat of requestID returns the first result.
	IncrementOnce(ctx context.Context, requestID string) (int64, error)
}

// Handle is a Record whose calls fail with ErrFenced after a later acquire.
type Handle interface {
	Record
	// Token is positive, and rises with every acquire of the key.
	Token() uint64
	// TryRead returns the contents if it can do so without blocking.
	TryRead() (contents Contents, ok bool)
	// Delete removes payload and counter, and ends the handle. The store must
	// keep the token and the generation.
	Delete(ctx context.Context) error
	// Release ends the handle of a device that goes offline.
	Release(ctx context.Context) error
}

// ContentsCarrier is a Handle whose acquire may return the record in the same
// round trip, so that a takeover needs no separate read.
type ContentsCarrier interface {
	// TakeAcquiredContents is called once, right after the acquire. The handle
	// then forgets the contents.
	TakeAcquiredContents() (contents Contents, ok bool)
}

// Health is a node's view of the cluster. A store leaves out what it lacks.
type Health struct {
	// Incarnation changes when the node is expelled. It is 0 for a non-member.
	Incarnation uint64
	// Epoch orders the views of different nodes.
	Epoch uint64
	// IsDegraded is set while some record has too few live copies.
	IsDegraded bool
	// IsUnhealthy is set while the status of one of the workload's StableNodes is not healthy, or lists a draining member.
	IsUnhealthy bool `json:",omitempty"`
	// IsLeader is set on the node that decides the membership.
	IsLeader bool
	// IsVoter is set on a node that stores copies of records.
	IsVoter bool
	// WatcherPID is the process id of the node's exit watcher, or 0.
	WatcherPID int
	// SlowOwners has the incarnations that were recently expelled for being too slow to hand their records over.
	SlowOwners []uint64 `json:",omitempty"`
}

// GetRole returns the node's role, or "" for a non-member.
func (h Health) GetRole() workload.Role {
	switch {
	case h.Incarnation == 0:
		return ""
	case h.IsLeader:
		return workload.Leader
	case h.IsVoter:
		return workload.Voter
	default:
		return workload.Other
	}
}

// Counters are cumulative since the worker started.
type Counters struct {
	MaxHops       int
	Lookups       uint64
	LookupRetries uint64
	// ImplicitMoves counts the records that operations by key moved here.
	ImplicitMoves uint64
}

// Limits slow a node down. A zero field limits nothing.
type Limits struct {
	// BytesPerSecond caps the traffic to and from other nodes, each way.
	BytesPerSecond float64
	// SyncDelay precedes each sync, which then fails if IsDiskFull is set.
	SyncDelay  time.Duration
	IsDiskFull bool
}
