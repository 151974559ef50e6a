package replication

import (
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

var seedCount = flag.Uint64("seeds", 100, "number of schedules that TestRandomSchedules runs")

const (
	randomNodeNames = "abcde"
	stepCount       = 8000
)

// unchangedContents makes a value large enough to be patched.
var unchangedContents = strings.Repeat("unchanged ", 100)

// keyModel is the ideal ownership layer for one key, and what it has observed.
type keyModel struct {
	key   string
	owner *testNode
	// version is the owner's latest write. Its counter is 0 during the load.
	version   versioned.Version
	written   map[versioned.Version]versioned.Copy
	committed versioned.Version
	// loaded is the highest version that a load returned, and loadSequence the
	// sequence of the latest load.
	loaded       versioned.Version
	loadSequence uint64
	deleted      versioned.Version
}

// schedule drives a cluster with random operations, faults and reconfigurations.
type schedule struct {
	*testCluster
	random   *rand.Rand
	keys     []*keyModel
	sequence uint64
	oldDisks map[string]*replicationtest.Store
	// badDiskNumber is the number at which a disk last went bad. Another may go
	// bad only after a later reconfiguration commits.
	badDiskNumber uint64
	checksum      uint32
	// conversionStep is the step at which the partitions get replica sets.
	conversionStep int
	// runningReads complete the reads that have begun.
	runningReads []func()
}

func newSchedule(t *testing.T, seed uint64) *schedule {
	config := DefaultConfig()
	config.RetransmitTimeout, config.CopyTimeout, config.MaxCopyTimeout = 2*tickInterval, 5*tickInterval, 20*tickInterval
	config.KeysPerDigest, config.MaxFetchKeys, config.MaxPageKeys, config.CopyWindow = 2, 2, 3, 1
	config.DiscardDelay, config.WorkPerTick = 30*tickInterval, 200
	s := &schedule{
		testCluster: newEmptyCluster(t, config, clustermap.Settings{PartitionCount: 2, FormatVersion: wire.Version}, randomNodeNames),
		// A third of the schedules keep a configuration of format 5.
		conversionStep: []int{0, stepCount / 3, stepCount}[seed%3],
		random:         rand.New(rand.NewPCG(seed, 0)),
		oldDisks:       map[string]*replicationtest.Store{},
	}
	s.reconfigure("abc")
	for index := range 10 {
		s.keys = append(s.keys, &keyModel{key: fmt.Sprint(index), written: map[versioned.Version]versioned.Copy{}})
	}
	return s
}

func (s *schedule) pickNode() *testNode {
	return s.getNode(string(randomNodeNames[s.random.IntN(len(randomNodeNames))]))
}

func (s *schedule) isMember(node *testNode) bool { return s.getMap().IsMember(node.member.Incarnation) }

func (s *schedule) step() {
	node, model := s.pickNode(), s.keys[s.random.IntN(len(s.keys))]
	switch choice := s.random.IntN(1000); {
	case choice < 680:
		s.deliverRandomPacket()
		s.advanceReads(node)
	case choice < 800:
		node.sync()
	case choice < 820:
		s.tick()
	case choice < 860:
		node.installMap(s.getMap())
	case choice < 880:
		s.writeRandomCopy(model)
	case choice < 895:
		s.moveKey(model, node)
	case choice < 990:
		if s.canCommit() {
			s.commit()
		}
	case choice < 994:
		if len(listCopyingReplicas(s.getMap().Partitions[0])) == 0 || s.random.IntN(4) == 0 {
			s.beginRandomReconfiguration()
		}
	case choice < 998:
		s.oldDisks[node.member.Name] = node.store.Clone()
	case choice < 999:
		s.injectFault(node)
	}
	s.checkResults()
}

// advanceReads begins a read of node, and may complete any that has begun.
func (s *schedule) advanceReads(node *testNode) {
	if node.holdsReads = s.random.IntN(2) == 0; node.voter.HasQueuedRead() {
		s.runningReads = append(s.runningReads, node.beginRead())
	}
	const meanStepCount = 16
	if index := s.random.IntN(meanStepCount); index < len(s.runningReads) {
		s.runningReads[index]()
		s.runningReads = slices.Delete(s.runningReads, index, index+1)
	}
}

func (s *schedule) deliverRandomPacket() {
	if len(s.packets) == 0 {
		return
	}
	// Favouring recent packets leaves some in the network for a long time.
	index := len(s.packets) - 1 - s.random.IntN(min(len(s.packets), 8))
	switch s.random.IntN(20) {
	case 0:
		s.takePacket(index)
	case 1:
		s.packets[s.random.IntN(len(s.packets))].deliver()
	case 2:
		s.packets = slices.Insert(s.packets, 0, s.takePacket(index))
	default:
		delivered := s.takePacket(index)
		s.checksum = crc32.Update(s.checksum, crc32.IEEETable, delivered.frame)
		delivered.deliver()
	}
}

// moveKey grants a key to node without a handover, so that node loads it (O4).
func (s *schedule) moveKey(model *keyModel, node *testNode) {
	if !s.isMember(node) || node.crashed {
		return
	}
	if previous := model.owner; previous != nil && s.isMember(previous) {
		previous.client.Cancel(model.key)
		node.installMap(previous.clusterMap)
	} else {
		node.installMap(s.getMap())
	}
	s.sequence++
	model.owner, model.version = node, versioned.Version{Sequence: s.sequence}
	node.client.Load(model.key, s.sequence, nil)
}

func (s *schedule) writeRandomCopy(model *keyModel) {
	if model.version.Counter > 0 && !model.owner.crashed {
		model.write(s.random.IntN(3) == 0)
	}
}

func (m *keyModel) write(isTombstone bool) {
	base := m.written[m.version]
	if m.version.Counter == 0 {
		base = m.written[m.loaded]
	}
	m.version.Counter++
	copied := makeCopy(m.version.Sequence, m.version.Counter, fmt.Sprint(m.version)+unchangedContents)
	if copied.Tombstone = isTombstone; isTombstone {
		m.deleted = m.version
	}
	m.written[m.version] = copied
	m.owner.overwrite(m.key, base, copied)
}

func (s *schedule) beginRandomReconfiguration() {
	names := strings.Split(randomNodeNames, "")
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	next := strings.Join(names[:2+s.random.IntN(2)], "")
	voters := s.getMap().Partitions[0].Voters
	if s.getMap().Partitions[0].HasSets {
		if s.random.IntN(3) > 0 || slices.ContainsFunc(voters, func(voter clustermap.Replica) bool { return !s.getMap().IsMember(voter.Incarnation) }) {
			s.openSet(next)
		}
		if s.random.IntN(3) > 0 {
			s.changeSets((*clustermap.Partition).StartCopy)
		}
		return
	}
	live := slices.DeleteFunc(slices.Clone(voters), func(replica clustermap.Replica) bool { return !s.getMap().IsMember(replica.Incarnation) })
	if len(live) >= clustermap.ReadQuorumSize(len(voters)) {
		s.setNext(next)
	} else {
		s.beginRecovery(next)
	}
}

// injectFault replaces one node or all. An expelled node may keep running on a
// copy of its disk, until it learns of its expulsion.
func (s *schedule) injectFault(faultyNode *testNode) {
	names := faultyNode.member.Name
	if s.random.IntN(4) == 0 {
		names = randomNodeNames
	}
	for _, name := range strings.Split(names, "") {
		node := s.getNode(name)
		disk := node.store.Clone()
		keepsRunning := s.random.IntN(3) == 0
		if configuration := s.getMap().Partitions[0]; configuration.CopiedConfigNumber > s.badDiskNumber && s.random.IntN(2) == 0 {
			s.badDiskNumber, disk = configuration.ConfigNumber, replicationtest.NewStore()
			if old := s.oldDisks[name]; old != nil && s.random.IntN(3) > 0 {
				disk = old.Clone()
			}
		}
		disk.Crash(s.random.IntN(disk.CountUnsynced() + 1))
		s.expel(name)
		s.join(name, name, disk)
		// The new incarnation has the disk, so the old one is only an owner.
		node.crashed = node.crashed || !keepsRunning
		node.isOnlyOwner = true
	}
	s.beginRandomReconfiguration()
}

// checkResults verifies that no load misses a committed write, whether the
// write commits before the load or after it, and that none revives a deleted key.
func (s *schedule) checkResults() {
	for _, node := range s.nodes {
		if len(node.committed)+len(node.loaded) == 0 {
			continue
		}
		for _, model := range s.keys {
			if version, found := node.committed[model.key]; found {
				s.checkCommit(model, version)
			}
			if result, found := node.loaded[model.key]; found && node == model.owner {
				s.checkLoad(model, result)
			}
		}
		clear(node.committed)
		clear(node.loaded)
	}
}

func (s *schedule) checkCommit(model *keyModel, version versioned.Version) {
	if version.Sequence < model.loadSequence {
		require.LessOrEqual(s.t, version.Compare(model.loaded), 0, "key %s: %v committed after a load missed it", model.key, version)
	}
	if version.Compare(model.committed) > 0 {
		model.committed = version
	}
}

func (s *schedule) checkLoad(model *keyModel, result loadResult) {
	version := result.copied.Version
	if result.found {
		require.Equal(s.t, model.written[version], result.copied)
	} else {
		version = model.deleted // At best, this is the tombstone that was purged.
	}
	require.GreaterOrEqual(s.t, version.Compare(model.committed), 0, "key %s: loaded %v after %v committed", model.key, result, model.committed)
	if version.Compare(model.loaded) > 0 {
		model.loaded = version
	}
	model.loadSequence = model.version.Sequence
	model.write(!result.found || result.copied.Tombstone)
}

// converge stops the faults, and requires every key to load and commit.
func (s *schedule) converge() {
	for _, complete := range s.runningReads {
		complete()
	}
	for _, node := range s.nodes {
		node.holdsReads = false
	}
	if s.beginRandomReconfiguration(); s.getMap().Partitions[0].HasSets {
		s.changeSets((*clustermap.Partition).StartCopy)
	}
	s.finishReconfiguration()
	s.checkResults()
	for _, model := range s.keys {
		s.moveKey(model, s.pickNode())
	}
	for range 2 {
		s.runFor(time.Second, allPackets)
		s.checkResults()
	}
	for _, model := range s.keys {
		require.Equal(s.t, model.version, model.committed)
	}
}

func runSchedule(t *testing.T, seed uint64) (checksum uint32) {
	s := newSchedule(t, seed)
	for index := range stepCount {
		if index == s.conversionStep {
			s.changeSets(s.getMap().ConvertToSets)
		}
		s.step()
	}
	s.converge()
	return s.checksum
}

func TestRandomSchedules(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSchedule(t, seed)
		})
	}
}

func TestScheduleIsDeterministic(t *testing.T) {
	require.Equal(t, runSchedule(t, 1), runSchedule(t, 1))
}

// FuzzReceive checks that no message from a member makes a node panic.
func FuzzReceive(f *testing.F) {
	for kind := wire.FirstReplicationKind; kind < wire.FirstOwnershipKind; kind++ {
		if message := NewMessage(kind); message != nil {
			require.Equal(f, kind, message.Kind())
			f.Add(uint8(kind), wire.Append(nil, message))
		}
	}
	for _, partition := range []clustermap.PartitionID{0, 99} {
		exchange := Exchange{Partition: partition, ConfigNumber: 3, ID: 1}
		for _, message := range []wire.Message{
			&ScanRequest{Exchange: exchange}, &CompareRequest{Exchange: exchange, Digests: []uint64{1}}, &CompareReply{Exchange: exchange},
			&FetchRequest{Exchange: exchange, Keys: []string{"key"}}, &FetchReply{Exchange: exchange}, &TombstoneList{Partition: partition},
		} {
			f.Add(uint8(message.Kind()), wire.Append(nil, message))
		}
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		message := NewMessage(wire.Kind(kind))
		if message == nil || wire.Decode(body, message) != nil {
			return
		}
		c := newCluster(t, DefaultConfig())
		c.fillVoters(3)
		c.setNext("abd")
		c.installEverywhere()
		require.NotPanics(t, func() {
			for _, node := range c.nodes {
				node.voter.Receive(2, message)
				node.client.Receive(2, message)
			}
			c.runFor(5*tickInterval, allPackets)
		})
	})
}
