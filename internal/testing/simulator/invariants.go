package simulator

import (
	"bytes"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// maxHops is the bound for a denial, or a grant that follows the owner's answer.
const maxHops = 4

// invariants checks the global state after every step of every process.
type invariants struct {
	cluster *cluster
	// newest is the map of the highest epoch that any process has seen.
	newest *clustermap.Map
	// maps has the first map that was seen for each epoch.
	maps         map[uint64]*clustermap.Map
	incarnations map[clustermap.Incarnation]*process
	owners       map[string]*ownerNode
	// lastHeldAt has when each token last had a current handle on a member. For one that an
	// expelled node acquired, it has when that node was last a member (N6).
	lastHeldAt map[keyToken]time.Duration
	// leaders has the process that led each Raft term.
	leaders map[uint64]*process
	// starts has the process that used each start number.
	starts         map[membership.Start]*process
	configurations map[configurationID]*clustermap.Partition
	// protectedUntil has the earliest time at which each member's leases allow its expulsion.
	protectedUntil map[clustermap.Incarnation]time.Duration
	// absences has those of each process id.
	absences map[clustermap.Incarnation]absence
	// restartedAt is the last time at which a process started while none was running.
	restartedAt time.Duration
	// settingsEpochs has the epoch of each request for settings, by its unique MaxRecordBytes.
	settingsEpochs map[int]uint64
	// versions has the first copy that a voter stored under each version.
	versions map[replication.KeyVersion]*recordVersion
	// expiries has the first of those copies in which each token had expired.
	expiries map[keyToken]*recordVersion
	// eventVersions has the first version that was sent with each event, which lacks its data.
	eventVersions map[clientapi.Event]versioned.Version
	// commits has the highest committed version of each key.
	commits map[string]versioned.Header
	// losableCommits has those whose disks a script has destroyed.
	losableCommits map[string]versioned.Header
	// releasedSequences has the highest sequence under which each key has left a busy owner.
	releasedSequences map[string]uint64
	// loadedSequences has the highest sequence under which each key was loaded.
	loadedSequences map[string]uint64
	// tombstones has the highest tombstone of each key that a voter has stored.
	tombstones map[string]versioned.Version
	// removedSequences has the highest sequence of each key's tombstones that a voter has removed.
	removedSequences map[string]uint64
	// onMapChange, if not nil, runs once when newest changes.
	onMapChange func()
	// onIncarnationChange does the same when a process joins or learns of its expulsion.
	onIncarnationChange func(*node)
	// checkExperiment, if not nil, runs with every change of newest.
	checkExperiment func(previous, next *clustermap.Map)
	// expulsionCount counts the incarnations that have left the map.
	expulsionCount uint64
	time           timeChecker
}

// ownerNode is the last member that was seen with a record.
type ownerNode struct {
	process  *process
	self     clustermap.Incarnation
	sequence uint64
}

func newInvariants(c *cluster) *invariants {
	return &invariants{
		cluster:           c,
		maps:              map[uint64]*clustermap.Map{},
		incarnations:      map[clustermap.Incarnation]*process{},
		tombstones:        map[string]versioned.Version{},
		removedSequences:  map[string]uint64{},
		releasedSequences: map[string]uint64{}, loadedSequences: map[string]uint64{},
		commits:        map[string]versioned.Header{},
		owners:         map[string]*ownerNode{},
		lastHeldAt:     map[keyToken]time.Duration{},
		leaders:        map[uint64]*process{},
		starts:         map[membership.Start]*process{},
		configurations: map[configurationID]*clustermap.Partition{},
		protectedUntil: map[clustermap.Incarnation]time.Duration{},
		absences:       map[clustermap.Incarnation]absence{},
		settingsEpochs: map[int]uint64{},
		versions:       map[replication.KeyVersion]*recordVersion{},
		eventVersions:  map[clientapi.Event]versioned.Version{},
		expiries:       map[keyToken]*recordVersion{},
	}
}

// checkProcess runs after a step of p, which can have changed no other process.
func (v *invariants) checkProcess(p *process) {
	if current := p.core.Map(); current != p.checkedMap {
		v.checkMap(p, current)
	}
	v.checkLeader(p)
	self := p.step.after.self
	if clients := v.cluster.clients; self != p.step.before.self && clients != nil {
		v.cluster.schedule(0, func() { clients.useHandles(p) })
		if inject := v.onIncarnationChange; inject != nil {
			v.onIncarnationChange = nil
			inject(p.node)
		}
	}
	if self == 0 {
		return
	}
	if first := v.incarnations[self]; first == nil {
		v.incarnations[self] = p
	} else if first != p {
		v.cluster.fail("M1: two processes, of %s and %s, have incarnation %d", first.node.name, p.node.name, self)
	}
	v.checkTime(p, self)
	isMember := v.newest.IsMember(self)
	if isMember {
		p.lastMemberAt = v.cluster.now
	} else {
		v.checkExpelled(p)
	}
	if v.cluster.settings.checksRules() {
		v.checkEventTimers(p)
		p.checkReadiness()
		p.checkKind()
	}
	for _, owned := range p.step.after.owned {
		v.recordCommit(p, owned.Key, owned.Committed)
		if isMember {
			v.checkOwner(p, self, owned)
			v.lastHeldAt[keyToken{owned.Key, owned.Token}] = v.cluster.now
		} else {
			storeIfAbsent(v.lastHeldAt, keyToken{owned.Key, owned.Token}, p.lastMemberAt)
		}
	}
}

// checkMap asserts that each epoch has one map, and that no process goes back.
func (v *invariants) checkMap(p *process, current *clustermap.Map) {
	if p.checkedMap != nil && current.Epoch < p.checkedMap.Epoch {
		v.cluster.fail("M1: %s went back from epoch %d to %d", p.node.name, p.checkedMap.Epoch, current.Epoch)
	}
	p.checkedMap = current
	first := v.maps[current.Epoch]
	if first == nil {
		if v.maps[current.Epoch] = current; v.cluster.settings.checksRules() {
			v.checkMapRules(p, current)
		}
	} else if !v.cluster.settings.isLarge() && !bytes.Equal(wire.Append(nil, first), wire.Append(nil, current)) {
		v.cluster.fail("M6: %s has a second map of epoch %d", p.node.name, current.Epoch)
	}
	if v.newest == nil || current.Epoch > v.newest.Epoch {
		v.advanceMap(current)
	}
}

func (v *invariants) advanceMap(next *clustermap.Map) {
	previous := v.newest
	v.newest = next
	v.cluster.traceMap(next)
	v.checkAllReplicas()
	v.checkSyncMarks(previous)
	runOnce(&v.onMapChange)
	if previous == nil {
		return
	}
	v.recordAbsences(previous)
	if v.checkExperiment != nil {
		v.checkExperiment(previous, next)
	}
	for _, member := range next.Members {
		before := previous.FindMember(member.Incarnation)
		isNew := func(reasons clustermap.Demotion) bool {
			return member.Demotion.Has(reasons) && (before == nil || !before.Demotion.Has(reasons))
		}
		if isNew(^(clustermap.Saturated | clustermap.Late)) {
			v.cluster.counters["demotions"]++
		}
		if isNew(clustermap.Late) {
			v.cluster.counters["late members"]++
		}
		if isNew(clustermap.Saturated) {
			v.cluster.counters["saturations"]++
		}
	}
	for _, member := range previous.Members {
		if next.IsMember(member.Incarnation) {
			continue
		}
		v.expulsionCount++
		if p := v.incarnations[member.Incarnation]; p != nil && !p.isDead && p.core.Self() == member.Incarnation {
			v.checkExpelled(p)
		}
	}
}

// checkLeader asserts that each Raft term has one leader (M6).
func (v *invariants) checkLeader(p *process) {
	if term := p.getLeaderTerm(p.step.tickStatus); term != 0 && storeIfAbsent(v.leaders, term, p) != p {
		v.cluster.fail("M6: %s and %s both lead term %d", v.leaders[term].node.name, p.node.name, term)
	}
}

// checkExpelled asserts that an expelled incarnation cannot read locally (M3).
func (v *invariants) checkExpelled(p *process) {
	if p.core.HasLease() {
		v.cluster.fail("M3: incarnation %d of %s has a lease but is not in epoch %d", p.core.Self(), p.node.name, v.newest.Epoch)
	}
}

// checkOwner asserts that p is the only member with the record (P2), and that
// the record's sequence rises with every change of owner (O1).
func (v *invariants) checkOwner(p *process, self clustermap.Incarnation, owned owner.OwnedRecord) {
	last := v.owners[owned.Key]
	if last != nil && last.self == self && last.sequence == owned.Sequence {
		return
	}
	if last != nil && last.self != self && v.isOwner(last, owned.Key) {
		v.cluster.fail("P2: %q has two owners: incarnation %d with sequence %#x, and %d with %#x",
			owned.Key, last.self, last.sequence, self, owned.Sequence)
	}
	if last != nil && owned.Sequence <= last.sequence {
		v.cluster.fail("O1: %q went from incarnation %d with sequence %#x to %d with %#x",
			owned.Key, last.self, last.sequence, self, owned.Sequence)
	}
	v.owners[owned.Key] = &ownerNode{p, self, owned.Sequence}
}

// isOwner reports whether candidate is a live member that still has the record.
func (v *invariants) isOwner(candidate *ownerNode, key string) bool {
	p := candidate.process
	if p.isDead || p.core.Self() != candidate.self || !v.newest.IsMember(candidate.self) {
		return false
	}
	for _, owned := range p.core.ListOwned() {
		if owned.Key == key {
			return true
		}
	}
	return false
}

// checkHops asserts the hop bound (F3) over the life of p's incarnation.
func (v *invariants) checkHops(p *process, stats owner.Stats) {
	if stats.MaxHops > maxHops {
		v.cluster.fail("F3: a lookup of %s took %d hops, expected at most %d", p.node.name, stats.MaxHops, maxHops)
	}
}
