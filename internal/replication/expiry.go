package replication

import (
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/clock"
	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/versioned"
)

// never is the check time of a copy that needs no expiry hint.
const never = math.MaxInt64

// expirySweep finds the records that may have expired while no node owns them.
// It only hints: the expiry itself is a write by an owner.
type expirySweep struct {
	// nextPartition is the cursor of the current round, which visits every
	// partition. The next round begins no earlier than nextRoundAt.
	nextPartition int
	nextRoundAt   time.Duration
	// dueKeys holds the keys of one partition that await their hint.
	dueKeys []string
}

// getCheckTime returns the Unix time in milliseconds from which a copy needs a hint.
func (v *Voter) getCheckTime(header versioned.Header) int64 {
	switch {
	case header.Tombstone:
		return never
	case header.Holder != 0 && !v.clusterMap.IsMember(clustermap.Incarnation(header.Holder)):
		return 0
	case header.Deadline != 0:
		return header.Deadline
	}
	return never
}

// trackExpiry keeps expiryCheckAt a lower bound after a copy was stored.
func (v *Voter) trackExpiry(partition clustermap.PartitionID, header versioned.Header) {
	state := &v.partitions[partition]
	state.expiryCheckAt = min(state.expiryCheckAt, v.getCheckTime(header))
}

// invalidateExpiryChecks makes the next round look for holders that are gone.
func (v *Voter) invalidateExpiryChecks() {
	for index := range v.partitions {
		v.partitions[index].expiryCheckAt = 0
	}
}

// hasLostMembers reports whether an incarnation was expelled between two maps,
// including one that joined between them.
func hasLostMembers(previous, current *clustermap.Map) bool {
	joinedCount := int(current.LastIncarnation - previous.LastIncarnation)
	return len(current.Members) < len(previous.Members)+joinedCount
}

// sendsExpiryHints selects one node for each partition: its first live voter.
func (v *Voter) sendsExpiryHints(configuration *clustermap.Partition) bool {
	if !v.servesReads(configuration) {
		return false
	}
	index := slices.IndexFunc(configuration.Voters, func(seat clustermap.Seat) bool { return v.clusterMap.IsMember(seat.Incarnation) })
	return index >= 0 && configuration.Voters[index].Incarnation == v.self
}

func (v *Voter) advanceExpiry(now clock.Instant) {
	sweep := &v.expiry
	if sweep.nextPartition == len(v.partitions) && now.Monotonic >= sweep.nextRoundAt {
		sweep.nextPartition, sweep.nextRoundAt = 0, now.Monotonic+v.config.ExpiryInterval
	}
	budget := workBudget(v.config.WorkPerTick)
	for hintCount := 0; hintCount < v.config.MaxExpiryHintsPerTick; {
		switch {
		case len(sweep.dueKeys) > 0:
			v.sendExpiryHint(sweep.dueKeys[0], now.UnixMilli())
			sweep.dueKeys = sweep.dueKeys[1:]
			hintCount++
		case sweep.nextPartition < len(v.partitions) && !budget.isExhausted():
			sweep.dueKeys = v.findDueKeys(clustermap.PartitionID(sweep.nextPartition), now.UnixMilli(), &budget)
			sweep.nextPartition++
		default:
			return
		}
	}
}

// findDueKeys returns the keys that need a hint, and recomputes expiryCheckAt.
// A key stays due, and is hinted in every round, until its owner writes it.
func (v *Voter) findDueKeys(partition clustermap.PartitionID, now int64, budget *workBudget) []string {
	state := &v.partitions[partition]
	if state.expiryCheckAt > now {
		return nil
	}
	state.expiryCheckAt = never
	if !v.sendsExpiryHints(v.clusterMap.Partitions[partition]) {
		return nil
	}
	var keys []string
	v.store.Range(uint32(partition), func(key string, header versioned.Header) bool {
		budget.spend(1)
		checkAt := v.getCheckTime(header)
		state.expiryCheckAt = min(state.expiryCheckAt, checkAt)
		if checkAt <= now {
			keys = append(keys, key)
		}
		return true
	})
	slices.Sort(keys)
	return keys
}

// sendExpiryHint skips a key that was written while it awaited its hint.
func (v *Voter) sendExpiryHint(key string, now int64) {
	if header, found := v.store.GetHeader(uint32(v.clusterMap.HashKey(key)), key); found && v.getCheckTime(header) <= now {
		v.stats.ExpiryHints++
		v.host.ExpireRecord(key)
	}
}
