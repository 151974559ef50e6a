package replication

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// unsettledCopies tracks the copies of a Voter that may yet be lost or replaced by an
// older state, even if every member of a set holds them (R16).
type unsettledCopies struct {
	// unsynced has the writes that a power loss would undo, in order of position.
	unsynced []unsyncedWrite
	// inheritedPosition is the store's position when the Voter was created, until that is synced. An earlier
	// incarnation of the process may have left writes of any key below it.
	inheritedPosition uint64
	// reconfigured has the keys stored while this node is in a closed set of each partition. The
	// open set may have copied the partition earlier. A false match only makes a scan read the key through its owner.
	reconfigured map[clustermap.PartitionID]*keyFilter
	// loads covers the current number of each partition. Owners repeat earlier loads (R18).
	loads map[clustermap.PartitionID]*pendingLoads
	// misses has the latest loads that found no copy. Most get no write-back (O17).
	misses []partitionKey
}

// pendingLoads has the loads of a partition whose write-back has not arrived. That
// write-back would replace a copy that the load did not see.
type pendingLoads struct {
	// sequences has the highest load of each key.
	sequences map[string]uint64
	// evictedSequence is the highest miss that has left sequences. It stands for every absent key.
	evictedSequence uint64
}

type partitionKey struct {
	partition clustermap.PartitionID
	key       string
}

type unsyncedWrite struct {
	position uint64
	partitionKey
}

func newUnsettledCopies(storePosition uint64) unsettledCopies {
	return unsettledCopies{
		inheritedPosition: storePosition,
		reconfigured:      map[clustermap.PartitionID]*keyFilter{},
		loads:             map[clustermap.PartitionID]*pendingLoads{},
	}
}

func (u *unsettledCopies) recordSync(position uint64) {
	if position >= u.inheritedPosition {
		u.inheritedPosition = 0
	}
	u.unsynced = slices.DeleteFunc(u.unsynced, func(write unsyncedWrite) bool { return write.position <= position })
}

// recordConfiguration follows a change of the number of partition.
func (u *unsettledCopies) recordConfiguration(partition clustermap.PartitionID, configuration *clustermap.Partition) {
	if delete(u.loads, partition); len(configuration.Next) == 0 {
		delete(u.reconfigured, partition)
	}
}

// recordSequence follows the first copy of key that the voter stores under sequence.
// isNewKey says that it had no copy before.
func (u *unsettledCopies) recordSequence(partition clustermap.PartitionID, key string, sequence uint64, isNewKey bool) {
	loads := u.loads[partition]
	if loads == nil {
		return
	}
	highestLoad := loads.sequences[key]
	if isNewKey {
		highestLoad = max(highestLoad, loads.evictedSequence)
	}
	if highestLoad > sequence {
		loads.sequences[key] = highestLoad
	} else {
		delete(loads.sequences, key)
	}
}

// trackStoredCopy follows each mutation that stores a copy of key.
func (v *Voter) trackStoredCopy(partition clustermap.PartitionID, key string) {
	u, configuration := &v.unsettled, v.clusterMap.Partitions[partition]
	if v.partitions[partition].isBeingCopied {
		filter := u.reconfigured[partition]
		if filter == nil {
			filter = new(keyFilter)
			u.reconfigured[partition] = filter
		}
		filter.add(key)
	}
	if v.needsSync(configuration) {
		u.unsynced = append(u.unsynced, unsyncedWrite{v.store.Position(), partitionKey{partition, key}})
	}
}

// trackLoad precedes the reply to a load. found says whether the voter has a copy.
func (v *Voter) trackLoad(partition clustermap.PartitionID, claim Claim, found bool) {
	u := &v.unsettled
	loads := u.loads[partition]
	if loads == nil {
		loads = &pendingLoads{sequences: map[string]uint64{}}
		u.loads[partition] = loads
	}
	loads.sequences[claim.Key] = max(loads.sequences[claim.Key], claim.Sequence)
	if found {
		return
	}
	if u.misses = append(u.misses, partitionKey{partition, claim.Key}); len(u.misses) > v.config.MaxTrackedMisses {
		v.evictMiss(u.misses[0])
		u.misses[0], u.misses = partitionKey{}, u.misses[1:]
	}
}

func (v *Voter) evictMiss(miss partitionKey) {
	loads := v.unsettled.loads[miss.partition]
	if _, isStored := v.store.GetHeader(uint32(miss.partition), miss.key); loads != nil && !isStored {
		loads.evictedSequence = max(loads.evictedSequence, loads.sequences[miss.key])
		delete(loads.sequences, miss.key)
	}
}

// listUnsettledKeys returns the keys of the unsettled and of the late copies among entries of partition. A page
// with values waits for reads, during which a write-back may have replaced an entry.
func (v *Voter) listUnsettledKeys(partition clustermap.PartitionID, entries []Entry, withValues bool) (keys, lateKeys []string) {
	u := &v.unsettled
	unsynced, reconfigured, loads := map[string]bool{}, u.reconfigured[partition], u.loads[partition]
	for _, write := range u.unsynced {
		if write.partition == partition {
			unsynced[write.key] = true
		}
	}
	for index := range entries {
		key, sequence := entries[index].Key, entries[index].Copy.Version.Sequence
		isUnsynced := unsynced[key] || u.inheritedPosition > 0
		isLate := reconfigured.mayContain(key)
		if isUnsynced || entries[index].Copy.Time == versioned.UnconfirmedTime || isLate && !v.clusterMap.Partitions[partition].HasSets || loads != nil && loads.sequences[key] > sequence || withValues && v.storesLaterSequence(partition, key, sequence) {
			keys = append(keys, key)
		} else if isLate {
			lateKeys = append(lateKeys, key)
		}
	}
	return keys, lateKeys
}

func (v *Voter) storesLaterSequence(partition clustermap.PartitionID, key string, sequence uint64) bool {
	held, _ := v.store.GetHeader(uint32(partition), key)
	return held.Version.Sequence > sequence
}
