package replication

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// unsettledCopies tracks the copies of a Voter that may yet be lost or replaced by an
// older state, even if a majority of the voters holds them (R16).
type unsettledCopies struct {
	// unsynced has the writes that a power loss would undo, in order of position.
	unsynced []unsyncedWrite
	// reconfigured has the keys written during each partition's reconfiguration. Its next
	// voters may have copied the partition earlier.
	reconfigured map[clustermap.PartitionID]map[string]bool
	// loadSequences has the highest load of each key whose write-back has not arrived.
	// That write-back would replace a copy that the load did not see.
	loadSequences map[string]uint64
	// missedKeys has the latest loads that found no copy. Most get no write-back (O17).
	missedKeys []string
}

type unsyncedWrite struct {
	position  uint64
	partition clustermap.PartitionID
	key       string
}

func newUnsettledCopies() unsettledCopies {
	return unsettledCopies{reconfigured: map[clustermap.PartitionID]map[string]bool{}, loadSequences: map[string]uint64{}}
}

func (u *unsettledCopies) recordSync(position uint64) {
	u.unsynced = slices.DeleteFunc(u.unsynced, func(write unsyncedWrite) bool { return write.position <= position })
}

// recordWriteBack follows the first copy of key that the voter stores under sequence.
func (u *unsettledCopies) recordWriteBack(key string, sequence uint64) {
	if u.loadSequences[key] <= sequence {
		delete(u.loadSequences, key)
	}
}

// trackStoredCopy follows each mutation that stores a copy of key.
func (v *Voter) trackStoredCopy(partition clustermap.PartitionID, key string) {
	u, configuration := &v.unsettled, v.clusterMap.Partitions[partition]
	if len(configuration.Next) > 0 && v.servesReads(configuration) {
		if u.reconfigured[partition] == nil {
			u.reconfigured[partition] = map[string]bool{}
		}
		u.reconfigured[partition][key] = true
	}
	if v.needsSync(configuration) {
		u.unsynced = append(u.unsynced, unsyncedWrite{v.store.Position(), partition, key})
	}
}

// trackLoad precedes the reply to a load. found says whether the voter has a copy.
func (v *Voter) trackLoad(claim Claim, found bool) {
	u := &v.unsettled
	u.loadSequences[claim.Key] = max(u.loadSequences[claim.Key], claim.Sequence)
	if found {
		return
	}
	if u.missedKeys = append(u.missedKeys, claim.Key); len(u.missedKeys) > v.config.MaxTrackedMisses {
		oldest := u.missedKeys[0]
		u.missedKeys[0], u.missedKeys = "", u.missedKeys[1:]
		if _, isStored := v.store.GetHeader(uint32(v.clusterMap.HashKey(oldest)), oldest); !isStored {
			delete(u.loadSequences, oldest)
		}
	}
}

// listKeys returns the keys of the unsettled copies among entries of partition.
func (u *unsettledCopies) listKeys(partition clustermap.PartitionID, entries []Entry) (keys []string) {
	unsynced, reconfigured := map[string]bool{}, u.reconfigured[partition]
	for _, write := range u.unsynced {
		if write.partition == partition {
			unsynced[write.key] = true
		}
	}
	for index := range entries {
		key, sequence := entries[index].Key, entries[index].Copy.Version.Sequence
		if unsynced[key] || reconfigured[key] || u.loadSequences[key] > sequence {
			keys = append(keys, key)
		}
	}
	return keys
}
