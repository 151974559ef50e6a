package owner

import (
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/events"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// Shared is the state of one incarnation that belongs to no partition, and to which all of its
// shards refer (S5). It is safe for concurrent use.
type Shared struct {
	router *events.Router
	// These are the totals of the sharedSum values.
	usedBytes, reservedBytes, pendingAcquireBytes, pendingOtherBytes atomic.Int64
	// unverifiedShards is the sharding.Set of the shards that had an unverified handle after their last call.
	unverifiedShards atomic.Uint32
	// lastStallEndedAt is the monotonic end of the last long stall of any record that the map does not explain, or 0.
	lastStallEndedAt atomic.Int64
	// lastFormat5Serial replaces shardState.lastSerial in format 5 (S3).
	lastFormat5Serial atomic.Uint64
}

// NewShared returns the shared state of incarnation self, whose first map is clusterMap.
// Only Receive and Tick use network, so they need its lock.
func NewShared(config Config, self clustermap.Incarnation, clusterMap *clustermap.Map, network lookup.Network) *Shared {
	s := &Shared{router: events.NewRouter(config.getEventConfig(), self, network)}
	s.InstallMap(clusterMap)
	return s
}

// InstallMap replaces the cluster map with a newer one.
func (s *Shared) InstallMap(next *clustermap.Map) { s.router.InstallMap(next) }

// IsSharedKind reports whether a message of kind goes to Shared.Receive, and not to Shard.Receive.
func IsSharedKind(kind wire.Kind) bool {
	return wire.FirstEventKind <= kind && kind < wire.FirstHandleKind
}

// Receive handles a message from a current member, at the monotonic time now.
func (s *Shared) Receive(from clustermap.Incarnation, message wire.Message, now time.Duration) {
	s.router.Receive(from, message, now)
}

// Tick routes the events that have committed or are due again.
func (s *Shared) Tick(now time.Duration) { s.router.Tick(now) }

// IsAtMemoryLimit reports whether the node takes no new records.
func (shard *Shard) IsAtMemoryLimit() bool { return !shard.memory.hasCapacity() }

// AddSharedStats fills the fields that Stats leaves out, so that their sums over the shards describe the node.
func (shard *Shard) AddSharedStats(stats *Stats) {
	stats.OwnedBytes, stats.Memory.Used = shard.memory.ownedBytes, shard.memory.getReservedBytes()
	if shard.config.Shard.Index == 0 {
		stats.Events, stats.IsAtMemoryLimit = shard.shared.router.GetStats(shard.host.Now().Monotonic), shard.IsAtMemoryLimit()
		stats.Memory = clientapi.NewUsage(stats.Memory.Used, shard.memory.maxBytes/100*admissionPercent)
	}
}

// sharedSum is one shard's view of a sum over all of them, to which a limit of the node applies (S5).
type sharedSum struct {
	total *atomic.Int64
	// published is the shard's own part of total.
	published int64
}

// addOthers returns the sum, given the shard's present value.
func (s *sharedSum) addOthers(own int64) int64 { return own + s.total.Load() - s.published }

// publish skips a change that is small beside limit, because every write would otherwise move a cache line between processors.
func (s *sharedSum) publish(own, limit int64) {
	const toleranceDivisor = 1 << 12
	if change := own - s.published; max(change, -change) > limit/toleranceDivisor {
		s.total.Add(change)
		s.published = own
	}
}

// FinishCalls must follow the calls under one hold of the shard's lock. It tells the other shards what they have changed.
func (shard *Shard) FinishCalls() {
	memory, tasks := shard.memory, &shard.tasks
	shard.isInBatch = false
	memory.used.publish(memory.getUsedBytes(), memory.maxBytes)
	memory.reserved.publish(memory.getReservedBytes(), memory.maxBytes)
	tasks.acquireSum.publish(tasks.acquireBytes, shard.config.MaxPendingBytes)
	tasks.otherSum.publish(tasks.otherBytes, shard.config.MaxPendingBytes)
	index, hasUnverified := shard.config.Shard.Index, shard.handles.unverified.count() > 0
	// A handle is unverified for a moment in each takeover, which no Locate needs to know.
	if published := &shard.shared.unverifiedShards; !hasUnverified && sharding.Set(published.Load()).Contains(index) {
		published.And(^uint32(sharding.Set(0).With(index, true)))
	}
}

// hasVerifiedAllHandles reports whether no shard has a handle left from before this incarnation, and this one has no unverified handle at all (H17).
func (shard *Shard) hasVerifiedAllHandles() bool {
	return shard.handles.unverified.count() == 0 && sharding.Set(shard.shared.unverifiedShards.Load()).With(shard.config.Shard.Index, false) == 0
}

// minWindowShare is the inverse of the least share of a window that one shard gets.
const minWindowShare = 2

// ForShard returns the Config of shard, which has its share of the node's limits (S5).
func (c Config) ForShard(shard sharding.Assignment) Config {
	c.Shard = shard
	for _, limit := range []*int{&c.MaxRetriesPerTick, &c.MaxSweepResumes, &c.MaxHints, &c.MaxQueuedBytes} {
		*limit = shard.DivideLimit(*limit)
	}
	for _, window := range []*int{&c.MaxLocalWrites, &c.MaxLookups, &c.MaxOtherCommits} {
		*window = max(shard.DivideLimit(*window), *window/minWindowShare)
	}
	return c
}
