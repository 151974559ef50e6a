package owner

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/events"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// Shared is the state of one incarnation that belongs to no partition, and that a Shard therefore only
// refers to: the handles of the process, the event router and the memory total. It is not safe for concurrent use.
type Shared struct {
	process *Process
	router  *events.Router
	memory  memoryAccount
}

// NewShared returns the shared state of incarnation self, whose first map is clusterMap.
// It continues the handles that earlier incarnations have left in process.
func NewShared(config Config, self clustermap.Incarnation, clusterMap *clustermap.Map, network lookup.Network, process *Process) *Shared {
	s := &Shared{
		process: process,
		router:  events.NewRouter(config.getEventConfig(), self, network),
		memory:  memoryAccount{maxBytes: config.MaxMemoryBytes, unverified: &process.unverified},
	}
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
func (s *Shared) IsAtMemoryLimit() bool { return !s.memory.hasCapacity() }

// AddStats fills the fields that Shard.Stats leaves out.
func (s *Shared) AddStats(stats *Stats, now time.Duration) {
	stats.Events, stats.OwnedBytes, stats.IsAtMemoryLimit = s.router.GetStats(now), s.memory.ownedBytes, s.IsAtMemoryLimit()
	stats.Memory = clientapi.NewUsage(s.memory.getReservedBytes(), s.memory.maxBytes/100*admissionPercent)
}
