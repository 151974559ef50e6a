package simulator

import (
	"cmp"
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/replication"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

// This file checks the voters' stores directly. A client would see a lost or
// resurrected write only if the record's owner then failed before its next
// write, which is far rarer than the defect itself.

// observedStore notes the tombstones that reach any voter. One may take effect
// although its owner failed before it saw the commit.
type observedStore struct {
	*replicationtest.Store
	invariants *invariants
	step       *step
}

func (s observedStore) recordMutation(partition uint32, mutation storeMutation) {
	mutation.partition, mutation.position = clustermap.PartitionID(partition), s.Position()
	s.step.mutations = append(s.step.mutations, mutation)
}

func (s observedStore) SetSyncMark(partition uint32, number uint64) {
	previous := s.GetSyncMark(partition)
	// One further mark names the disk's first process (R8).
	if s.Store.SetSyncMark(partition, number); partition < s.invariants.cluster.settings.partitionCount {
		s.recordMutation(partition, storeMutation{previousSyncMark: previous, syncMark: number})
	}
}

func (s observedStore) Put(partition uint32, key string, copied versioned.Copy) {
	held, _ := s.GetHeader(partition, key)
	s.Store.Put(partition, key, copied)
	s.recordCopy(partition, key, copied)
	s.step.mutations[len(s.step.mutations)-1].keepsVersion = held.Version == copied.Version
	s.checkValue(partition, key)
}

func (s observedStore) PutPatch(partition uint32, key string, copied versioned.Copy, patch versioned.Patch) bool {
	isStored := s.Store.PutPatch(partition, key, copied, patch)
	if isStored {
		s.recordCopy(partition, key, copied)
	}
	s.checkValue(partition, key)
	return isStored
}

func (s observedStore) recordCopy(partition uint32, key string, copied versioned.Copy) {
	s.recordMutation(partition, storeMutation{key: key, header: copied.Header})
	if tombstones := s.invariants.tombstones; copied.Tombstone && copied.Version.Compare(tombstones[key]) > 0 {
		tombstones[key] = copied.Version
	}
}

// Remove checks the voters once the step that purges or discards has ended.
func (s observedStore) Remove(partition uint32, key string) {
	held, _ := s.GetHeader(partition, key)
	if held.Tombstone {
		s.invariants.removedSequences[key] = max(s.invariants.removedSequences[key], held.Version.Sequence)
	}
	s.Store.Remove(partition, key)
	s.recordMutation(partition, storeMutation{key: key, header: held, isRemoval: true})
	s.invariants.cluster.schedule(0, func() { s.invariants.checkReplicas(key) })
}

func (s observedStore) RemoveAll(partition uint32) {
	for _, key := range s.ListKeys(partition) {
		s.Remove(partition, key)
	}
}

func (s observedStore) checkValue(partition uint32, key string) {
	if held, found, err := s.Get(partition, key); found && err == nil {
		s.invariants.recordVersion(key, held)
	}
}

// recordVersion asserts that a version names one value, however a voter or a log obtained it (R1).
func (v *invariants) recordVersion(key string, held versioned.Copy) {
	stored := &recordVersion{Copy: held}
	first := storeIfAbsent(v.versions, replication.KeyVersion{Key: key, Version: held.Version}, stored)
	if min(first.Time, held.Time) <= 0 { // Format 5 omits it, and a mark replaces it (F8).
		first.Time = max(first.Time, held.Time)
		held.Time = first.Time
	}
	if first.Copy != held {
		v.cluster.fail("R1: a version of %q names two copies, %+v and %+v", key, first.Copy, held)
	}
	if first == stored && v.cluster.settings.checksRules() {
		v.checkRestartedPeriod(key, stored)
	}
}

// recordCommit notes a version that p has published.
func (v *invariants) recordCommit(p *process, key string, header versioned.Header) {
	previous := v.commits[key].Version
	if header.Version.Compare(previous) <= 0 {
		return
	}
	v.commits[key] = header
	v.checkReplicas(key)
	if committed := v.findVersion(key, header.Version); committed != nil && v.cluster.settings.checksRules() {
		v.cluster.clients.history.checkCommit(p, key, v.findVersion(key, previous), committed)
	}
}

// checkAllReplicas runs after each change of the map.
func (v *invariants) checkAllReplicas() {
	for _, key := range slices.Sorted(maps.Keys(v.commits)) {
		v.checkReplicas(key)
	}
}

// checkReplicas asserts that every read quorum of live voters would load the
// last commit of key or a later write, unless an owner log has it (P1).
func (v *invariants) checkReplicas(key string) {
	if committed := v.commits[key]; committed != v.losableCommits[key] {
		v.checkReadQuorums("P1", key, committed.Version)
	}
}

func (v *invariants) checkReadQuorums(rule, key string, version versioned.Version) {
	if outdated := v.listOutdatedQuorum(key, version); outdated != nil {
		v.cluster.fail("%s: a read quorum lacks %+v of %q: voters %v of epoch %d are behind", rule, version, key, outdated, v.newest.Epoch)
	}
}

// findContinuousProcess returns the process that was replica, if it may still count as continuous, or nil.
func (v *invariants) findContinuousProcess(replica clustermap.Replica) *process {
	if replica.IsDiscontinued {
		return nil
	}
	// A process can be expelled again before it has learned the incarnation with which it rejoined.
	return cmp.Or(v.incarnations[replica.Incarnation], v.incarnations[replica.Process])
}

// listOutdatedQuorum returns members of every set from which a load would miss version, or nil.
func (v *invariants) listOutdatedQuorum(key string, version versioned.Version) (outdated []clustermap.Incarnation) {
	partition, hasOldValue := v.newest.Partitions[v.newest.HashKey(key)], false
	for _, set := range partition.ListSets() {
		behindCount, hasCopy := 0, false
		for _, replica := range set.Members {
			for _, stored := range v.listDisks(replica) {
				held, _ := stored.getHeader(v.newest, key)
				hasCopy = hasCopy || held.Version.Compare(version) >= 0
			}
			p := v.findContinuousProcess(replica)
			if p == nil || p.isDead || set.IsMajority && !v.newest.IsMember(replica.Incarnation) {
				continue
			}
			if held, found := p.disk.getHeader(v.newest, key); held.Version.Compare(version) < 0 {
				outdated, behindCount = append(outdated, replica.Incarnation), behindCount+1
				hasOldValue = hasOldValue || found && !held.Tombstone
			}
		}
		if set.IsMajority && behindCount < clustermap.ReadQuorumSize(len(set.Members)) || behindCount == 0 && hasCopy {
			return nil
		}
		if behindCount == 0 {
			outdated = append(outdated, set.Members[0].Incarnation)
		}
	}
	// A tombstone may be purged, unless that uncovers an older value.
	if mayBePurged := v.tombstones[key].Compare(version) >= 0; mayBePurged && !hasOldValue || v.isInEveryTail(key, version) {
		return nil
	}
	return outdated
}

// listDisks returns the disk of the node of replica, and that of its process, which differ after a replacement.
func (v *invariants) listDisks(replica clustermap.Replica) (disks []*disk) {
	for _, n := range v.cluster.nodes {
		if n.name == replica.Name {
			disks = append(disks, n.disk)
		}
	}
	if p := v.incarnations[replica.Incarnation]; p != nil && !p.isDead {
		disks = append(disks, p.disk)
	}
	return disks
}

// checkSyncMarks asserts that the voters of each reconfiguration that has
// committed since previous would keep their copy through a power loss (R5).
func (v *invariants) checkSyncMarks(previous *clustermap.Map) {
	if previous == nil || v.cluster.settings.isLarge() {
		return
	}
	for id, partition := range v.newest.Partitions {
		if partition.CopiedConfigNumber == previous.Partitions[id].CopiedConfigNumber {
			continue
		}
		for _, replica := range partition.GetCopiedSet() {
			p := v.incarnations[replica.Incarnation]
			if p == nil || p.isDead {
				continue
			}
			if mark := p.disk.clone(0).replicas.GetSyncMark(uint32(id)); mark < partition.CopiedConfigNumber || mark&erasedFlag != 0 {
				v.cluster.fail("R5: %s votes in partition %d with the durable sync mark %d, expected at least %d", replica.Name, id, mark, partition.CopiedConfigNumber)
			}
		}
	}
}
