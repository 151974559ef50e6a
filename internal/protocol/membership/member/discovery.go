package member

import (
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

const (
	// seedsPerAttempt limits the seeds that one discovery attempt contacts.
	seedsPerAttempt = 3
	// AddressLifetimeLeases is how many lease durations an observed address
	// overrides the one in the registry.
	AddressLifetimeLeases = 4
)

// observedAddress is the address from which a node last sent a message.
type observedAddress struct {
	address    string
	observedAt time.Duration
}

// discovery is what a node knows about where the coordinators are. Nodes without
// a leader exchange it with their seeds, so any common seed brings the
// coordinators together even if every address has changed (M7).
type discovery struct {
	registry  messages.Registry
	addresses map[string]observedAddress
	leader    messages.LeaderInfo
	// storedRegistry is the registry with which the process started (M21).
	storedRegistry messages.Registry
	// contactDeadline is when the leader counts as lost, unless it is heard again.
	contactDeadline time.Duration
	// emptyUntil says until when each coordinator is known to await a declaration (M6).
	emptyUntil map[string]time.Duration

	seeds []string
	// hasOwnAlias is set once a seed has turned out to be another name of this node.
	hasOwnAlias   bool
	attemptCount  int
	nextAttemptAt time.Duration
}

func (d *discovery) hasOtherSeed() bool {
	return len(d.seeds) > 1 || len(d.seeds) == 1 && !d.hasOwnAlias
}

func newDiscovery(config *Config, stored messages.Registry, now time.Duration) discovery {
	seeds := slices.DeleteFunc(slices.Clone(config.Seeds), func(seed string) bool { return seed == config.Address })
	return discovery{
		registry: stored, storedRegistry: stored, addresses: map[string]observedAddress{}, contactDeadline: now,
		seeds: seeds, nextAttemptAt: now, emptyUntil: map[string]time.Duration{},
	}
}

// HasLeader reports whether the node has recently heard from the leader.
func (m *Member) HasLeader() bool {
	if m.IsCoordinating() && !m.coordinator.HasLeader() {
		return false
	}
	return m.Now.Monotonic < m.discovery.contactDeadline
}

// CoordinatorContact says whether a node can lead an empty one to the coordinators (M32).
type CoordinatorContact struct{ HasLeader, IsCoordinator, HasHeardCoordinator bool }

// GetCoordinatorContact returns what this node has recently heard.
func (m *Member) GetCoordinatorContact() CoordinatorContact {
	contact := CoordinatorContact{HasLeader: m.HasLeader(), IsCoordinator: m.coordinator != nil}
	contact.HasHeardCoordinator = contact.HasLeader || slices.ContainsFunc(m.discovery.registry.Coordinators, func(entry clustermap.Coordinator) bool {
		_, isObserved := m.findObservedAddress(entry.Name)
		return isObserved
	})
	return contact
}

// NoteLeaderContact records that the leader has just been heard.
func (m *Member) NoteLeaderContact() {
	m.discovery.contactDeadline = m.Now.Monotonic + m.state.leaseDuration
}

// LearnLeader adopts leader if it is newer than the known one.
func (m *Member) LearnLeader(leader messages.LeaderInfo) {
	if leader.Term <= m.discovery.leader.Term {
		return
	}
	m.discovery.leader = leader
	m.Counters.LeaderChanges++
	m.state.nextRequestAt = m.Now.Monotonic
}

// ObserveAddress records that the named node sent a message from address at observedAt. It ignores an ephemeral node, which sends no name.
func (m *Member) ObserveAddress(name, address string, observedAt time.Duration) {
	if name == "" {
		return
	}
	addresses := m.discovery.addresses
	known, isKnown := addresses[name]
	if !isKnown && len(addresses) >= m.Config.MaxMembers {
		maps.DeleteFunc(addresses, func(name string, _ observedAddress) bool {
			return m.discovery.registry.Coordinators.FindByName(name) == nil
		})
	}
	if !isKnown || observedAt >= known.observedAt {
		addresses[name] = observedAddress{address: address, observedAt: observedAt}
	}
}

func (m *Member) findObservedAddress(name string) (observedAddress, bool) {
	observed, found := m.discovery.addresses[name]
	return observed, found && m.Now.Monotonic-observed.observedAt < AddressLifetimeLeases*m.Config.LeaseDuration
}

// ResolveAddress returns the most recent address of a coordinator. It is empty
// for one that was named at the cluster's creation and has not been heard from.
func (m *Member) ResolveAddress(entry *clustermap.Coordinator) string {
	if entry.Name == m.Config.Name {
		return m.Config.Address
	}
	if observed, found := m.findObservedAddress(entry.Name); found {
		return observed.address
	}
	return entry.Address
}

// SendToCoordinator sends message unless the address of recipient is unknown.
func (m *Member) SendToCoordinator(recipient *clustermap.Coordinator, message wire.Message) {
	if address := m.ResolveAddress(recipient); address != "" {
		m.Host.Send(address, message)
	}
}

// tickDiscovery asks seeds and coordinators for the leader while there is none.
// Attempts become rarer during an outage, except between coordinators.
func (m *Member) tickDiscovery() {
	d := &m.discovery
	if m.HasLeader() {
		d.attemptCount = 0
		return
	}
	if m.Now.Monotonic < d.nextAttemptAt {
		return
	}
	coordinators, maxInterval, sizeFactor := d.registry.Coordinators, 2*m.Config.RetryInterval(), time.Duration(1)
	if len(coordinators) > 0 && m.coordinator == nil && coordinators.FindByName(m.Config.Name) == nil {
		index := d.attemptCount % len(coordinators)
		coordinators, maxInterval = coordinators[index:index+1], m.Config.LeaseDuration
		sizeFactor = time.Duration(m.maps.current.GetSizeFactor())
	}
	if d.attemptCount++; sizeFactor > 1 {
		// A new leader announces itself to all members. Their questions, each on a
		// new connection, would only delay its election.
		d.nextAttemptAt = m.Now.Monotonic + sizeFactor*maxInterval + m.DrawDuration(sizeFactor*maxInterval)
		if d.attemptCount == 1 {
			return
		}
	} else {
		d.nextAttemptAt = m.Now.Monotonic + min(time.Duration(d.attemptCount)*m.Config.RetryInterval()/4, maxInterval)
	}
	m.askForLeader(coordinators)
}

// askForLeader sends to coordinators and to the seeds of the current attempt.
func (m *Member) askForLeader(coordinators []clustermap.Coordinator) {
	d := &m.discovery
	var targets []string
	for offset := range min(seedsPerAttempt, len(d.seeds)) {
		targets = append(targets, d.seeds[((d.attemptCount-1)*seedsPerAttempt+offset)%len(d.seeds)])
	}
	for index := range coordinators {
		targets = append(targets, m.ResolveAddress(&coordinators[index]))
	}
	slices.Sort(targets)
	message := m.NewDiscoveryMessage(true)
	for _, target := range slices.Compact(targets) {
		if target != m.Config.Address && target != "" {
			m.Host.Send(target, message)
		}
	}
}

// NewDiscoveryMessage returns what this node knows about the coordinators and the leader.
func (m *Member) NewDiscoveryMessage(expectsReply bool) *messages.DiscoveryMessage {
	message := &messages.DiscoveryMessage{
		Name: m.getWitnessName(), ExpectsReply: expectsReply, Registry: m.discovery.registry, AwaitsDeclaration: m.awaitsDeclaration(), Position: m.GetLatestPosition(),
	}
	if m.HasLeader() {
		message.Leader = m.discovery.leader
	}
	for _, entry := range message.Registry.Coordinators {
		if observed, found := m.findObservedAddress(entry.Name); found {
			message.Hints = append(message.Hints, messages.AddressHint{Name: entry.Name, Address: observed.address, Age: m.Now.Monotonic - observed.observedAt})
		}
	}
	return message
}

// RecordDiscovery takes all of message but its registry.
func (m *Member) RecordDiscovery(fromAddress string, message *messages.DiscoveryMessage) {
	d := &m.discovery
	m.LearnLeader(message.Leader)
	m.recordEmptyDisk(message)
	if m.maps.current == nil && message.Leader.Term != 0 && m.state.unansweredJoinCount > RenewalsPerLease {
		m.scheduleMapFetch(fromAddress, 1, 0) // Only a map names the relays to the leader (M15).
	}
	d.hasOwnAlias = d.hasOwnAlias || fromAddress == m.Config.Address
	// While there is a leader, a second process with a coordinator's name must not
	// divert that coordinator's traffic.
	if !m.HasLeader() {
		m.ObserveAddress(message.Name, fromAddress, m.Now.Monotonic)
		for _, hint := range message.Hints {
			m.ObserveAddress(hint.Name, hint.Address, m.Now.Monotonic-hint.Age)
		}
	}
}

// StoreRegistry replaces the registry. If the node has just ceased to be a coordinator, it drops those records.
func (m *Member) StoreRegistry(newer messages.Registry, wasRetired bool) {
	m.discovery.registry = newer
	mustRewrite := wasRetired || m.log.appendCount >= m.Config.MaxLogEntries
	m.needsZoneCheck = m.needsZoneCheck && newer.Coordinators.FindByName(m.Config.Name) == nil
	if mustRewrite {
		m.RewriteLog()
	} else if !m.needsZoneCheck {
		m.AppendRecord(RegistryRecord, &newer)
	}
}

// showStoredRegistry precedes the first join of a process, because a fork may have replaced that registry with one of a higher index.
// It also shows the position, which no other node passes on.
func (m *Member) showStoredRegistry() {
	stored, position := m.discovery.storedRegistry, m.GetLatestPosition()
	if m.Counters.Joins == 0 && (stored.Index != 0 && stored.Index < m.discovery.registry.Index || position.Index != 0) {
		m.Host.Send(m.discovery.leader.Address, &messages.DiscoveryMessage{Name: m.getWitnessName(), Registry: stored, Position: position})
	}
}

// endZoneCheck stores the registry. The log stays empty until then, so that a refused
// node is checked again after a restart, and an admitted one never.
func (m *Member) endZoneCheck() {
	if m.needsZoneCheck {
		m.needsZoneCheck = false
		m.AppendRecord(RegistryRecord, &m.discovery.registry)
	}
}
