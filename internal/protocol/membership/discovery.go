package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

const (
	// seedsPerAttempt limits the seeds that one discovery attempt contacts.
	seedsPerAttempt = 3
	// addressLifetimeLeases is how many lease durations an observed address
	// overrides the one in the registry.
	addressLifetimeLeases = 4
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
	registry  registry
	addresses map[string]observedAddress
	leader    leaderInfo
	// storedRegistry is the registry with which the process started (M21).
	storedRegistry registry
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

func newDiscovery(config *Config, stored registry, now time.Duration) discovery {
	seeds := slices.DeleteFunc(slices.Clone(config.Seeds), func(seed string) bool { return seed == config.Address })
	return discovery{
		registry: stored, storedRegistry: stored, addresses: map[string]observedAddress{}, contactDeadline: now,
		seeds: seeds, nextAttemptAt: now, emptyUntil: map[string]time.Duration{},
	}
}

// hasLeader reports whether the node has recently heard from the leader.
func (l *Layer) hasLeader() bool {
	if l.isCoordinating() && !l.coordinator.hasLeader() {
		return false
	}
	return l.now.Monotonic < l.discovery.contactDeadline
}

func (l *Layer) noteLeaderContact() {
	l.discovery.contactDeadline = l.now.Monotonic + l.member.leaseDuration
}

// learnLeader adopts leader if it is newer than the known one.
func (l *Layer) learnLeader(leader leaderInfo) {
	if leader.Term <= l.discovery.leader.Term {
		return
	}
	l.discovery.leader = leader
	l.stats.LeaderChanges++
	l.member.nextRequestAt = l.now.Monotonic
}

func (l *Layer) observeAddress(name, address string, observedAt time.Duration) {
	addresses := l.discovery.addresses
	known, isKnown := addresses[name]
	if !isKnown && len(addresses) >= l.config.MaxMembers {
		maps.DeleteFunc(addresses, func(name string, _ observedAddress) bool {
			return l.discovery.registry.Coordinators.findByName(name) == nil
		})
	}
	if !isKnown || observedAt >= known.observedAt {
		addresses[name] = observedAddress{address: address, observedAt: observedAt}
	}
}

func (l *Layer) findObservedAddress(name string) (observedAddress, bool) {
	observed, found := l.discovery.addresses[name]
	return observed, found && l.now.Monotonic-observed.observedAt < addressLifetimeLeases*l.config.LeaseDuration
}

// resolveAddress returns the most recent address of a coordinator. It is empty
// for one that was named at the cluster's creation and has not been heard from.
func (l *Layer) resolveAddress(entry *clustermap.Coordinator) string {
	if entry.Name == l.config.Name {
		return l.config.Address
	}
	if observed, found := l.findObservedAddress(entry.Name); found {
		return observed.address
	}
	return entry.Address
}

func (l *Layer) sendToCoordinator(recipient *clustermap.Coordinator, message wire.Message) {
	if address := l.resolveAddress(recipient); address != "" {
		l.host.Send(address, message)
	}
}

// tickDiscovery asks seeds and coordinators for the leader while there is none.
// Attempts become rarer during an outage, except between coordinators.
func (l *Layer) tickDiscovery() {
	d := &l.discovery
	if l.hasLeader() {
		d.attemptCount = 0
		return
	}
	if l.now.Monotonic < d.nextAttemptAt {
		return
	}
	coordinators, maxInterval, sizeFactor := d.registry.Coordinators, 2*l.config.retryInterval(), time.Duration(1)
	if len(coordinators) > 0 && l.coordinator == nil && coordinators.findByName(l.config.Name) == nil {
		index := d.attemptCount % len(coordinators)
		coordinators, maxInterval = coordinators[index:index+1], l.config.LeaseDuration
		sizeFactor = time.Duration(l.maps.current.GetSizeFactor())
	}
	if d.attemptCount++; sizeFactor > 1 {
		// A new leader announces itself to all members. Their questions, each on a
		// new connection, would only delay its election.
		d.nextAttemptAt = l.now.Monotonic + sizeFactor*maxInterval + l.drawDuration(sizeFactor*maxInterval)
		if d.attemptCount == 1 {
			return
		}
	} else {
		d.nextAttemptAt = l.now.Monotonic + min(time.Duration(d.attemptCount)*l.config.retryInterval()/4, maxInterval)
	}
	l.askForLeader(coordinators)
}

// askForLeader sends to coordinators and to the seeds of the current attempt.
func (l *Layer) askForLeader(coordinators []clustermap.Coordinator) {
	d := &l.discovery
	var targets []string
	for offset := range min(seedsPerAttempt, len(d.seeds)) {
		targets = append(targets, d.seeds[((d.attemptCount-1)*seedsPerAttempt+offset)%len(d.seeds)])
	}
	for index := range coordinators {
		targets = append(targets, l.resolveAddress(&coordinators[index]))
	}
	slices.Sort(targets)
	message := l.newDiscoveryMessage(true)
	for _, target := range slices.Compact(targets) {
		if target != l.config.Address && target != "" {
			l.host.Send(target, message)
		}
	}
}

func (l *Layer) newDiscoveryMessage(expectsReply bool) *discoveryMessage {
	message := &discoveryMessage{Name: l.config.Name, ExpectsReply: expectsReply, Registry: l.discovery.registry, AwaitsDeclaration: l.awaitsDeclaration()}
	if l.hasLeader() {
		message.Leader = l.discovery.leader
	}
	for _, entry := range message.Registry.Coordinators {
		if observed, found := l.findObservedAddress(entry.Name); found {
			message.Hints = append(message.Hints, addressHint{entry.Name, observed.address, l.now.Monotonic - observed.observedAt})
		}
	}
	return message
}

func (l *Layer) handleDiscovery(fromAddress string, message *discoveryMessage) {
	d := &l.discovery
	l.adoptRegistry(message.Registry)
	if l.isLeader() {
		l.coordinator.leader.stopIfContradicted(&message.Registry)
	}
	l.learnLeader(message.Leader)
	l.recordEmptyDisk(message)
	if l.maps.current == nil && message.Leader.Term != 0 && l.member.unansweredJoinCount > renewalsPerLease {
		l.scheduleMapFetch(fromAddress, 1, 0) // Only a map names the relays to the leader (M15).
	}
	d.hasOwnAlias = d.hasOwnAlias || fromAddress == l.config.Address
	if l.coordinator != nil {
		l.coordinator.checkCreation(&message.Registry)
	}
	// While there is a leader, a second process with a coordinator's name must not
	// divert that coordinator's traffic.
	if !l.hasLeader() {
		l.observeAddress(message.Name, fromAddress, l.now.Monotonic)
		for _, hint := range message.Hints {
			l.observeAddress(hint.Name, hint.Address, l.now.Monotonic-hint.Age)
		}
	}
	if own := d.registry.Coordinators.findByName(l.config.Name); own != nil && own.ID == message.ResumeID && l.coordinator == nil {
		l.coordinator = newCoordinator(l, identity{ID: own.ID}, raftLog{})
		l.coordinator.beginRecovery()
	}
	if message.ExpectsReply {
		reply := l.newDiscoveryMessage(false)
		if l.coordinator != nil {
			reply.ResumeID = l.coordinator.findMissingID(message.Name, fromAddress)
		}
		l.host.Send(fromAddress, reply)
	}
}

// adoptRegistry stores a newer registry, and starts or ends this node's
// service as a coordinator accordingly.
func (l *Layer) adoptRegistry(newer registry) {
	if newer.Index <= l.discovery.registry.Index {
		return
	}
	l.discovery.registry = newer
	mustRewrite := l.log.appendCount >= l.config.MaxLogEntries
	if l.coordinator != nil && !newer.permitsID(l.coordinator.identity.ID, l.config.Name) {
		l.logger.Info("node is no longer a coordinator", "raft_id", l.coordinator.identity.ID)
		l.coordinator, mustRewrite = nil, true
	}
	if l.coordinator != nil {
		l.coordinator.forgetRetiredPeers()
	}
	l.needsZoneCheck = l.needsZoneCheck && newer.Coordinators.findByName(l.config.Name) == nil
	if mustRewrite {
		l.rewriteLog()
	} else if !l.needsZoneCheck {
		l.appendRecord(registryRecord, &newer)
	}
	own := newer.Coordinators.findByName(l.config.Name)
	if l.coordinator == nil && own != nil && own.Incarnation != 0 && own.Incarnation == l.member.incarnation {
		l.logger.Info("node becomes a coordinator", "raft_id", own.ID)
		l.coordinator = newCoordinator(l, identity{ID: own.ID}, raftLog{})
		l.coordinator.storeIdentity()
		l.coordinator.startRaft()
	}
}

// adoptCommittedRegistry adopts the registry that this coordinator has applied.
// The leader then announces it.
func (l *Layer) adoptCommittedRegistry() {
	committed := l.coordinator.state.Coordinators.Marked
	if committed.Index <= l.discovery.registry.Index {
		return
	}
	previous := l.discovery.registry.Coordinators
	l.adoptRegistry(committed)
	if !l.isLeader() {
		return
	}
	l.coordinator.leader.announce()
	// A removed coordinator may have left the map already.
	for _, entry := range previous {
		if committed.isRetired(entry.ID) {
			l.sendToCoordinator(&entry, l.newDiscoveryMessage(false))
		}
	}
}
