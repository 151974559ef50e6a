package replication

import (
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// never is the check time of a copy that needs no expiry hint.
const never = math.MaxInt64

// The delays of hints, in multiples of Config.ExpiryInterval (H12).
const (
	// departureDelayRounds lets the devices of a departed node reconnect, or its
	// handles resume, before hints compete with them.
	departureDelayRounds = 1
	// fallbackDelayRounds is how long the other voters leave a hint to the first,
	// which may have missed the write.
	fallbackDelayRounds = 5
	// crashFallbackRounds replaces it for that long after a departure. A crashed owner
	// has not sent its last writes to their third voters (R3).
	crashFallbackRounds = 1
)

// expirySweep finds the records that may have expired while no node owns them.
// It only hints: the expiry itself is a write by an owner.
type expirySweep struct {
	// nextPartition is the cursor of the current round, which visits every
	// partition. The next round begins no earlier than nextRoundAt.
	nextPartition int
	nextRoundAt   time.Duration
	// dueKeys holds the keys of one partition that await their hint.
	dueKeys []string
	// departureTimes has the recent departures, in Unix milliseconds.
	departureTimes map[clustermap.Incarnation]int64
	// crashFallbackEnd is in Unix milliseconds too.
	crashFallbackEnd int64
}

// getCheckTime returns the Unix time in milliseconds from which a copy needs a hint.
func (v *Voter) getCheckTime(header versioned.Header) int64 {
	checkAt := int64(never)
	incarnation, deadline := versioned.DecodeHolder(header.Holder)
	switch holder := clustermap.Incarnation(incarnation); {
	case deadline != 0:
		checkAt = deadline
	case holder != 0 && !v.clusterMap.IsMember(holder):
		checkAt = v.expiry.departureTimes[holder] + v.convertRounds(departureDelayRounds)
	}
	if !header.Tombstone && header.Deadline != 0 {
		checkAt = min(checkAt, header.Deadline)
	}
	return checkAt
}

// convertRounds returns the milliseconds of roundCount rounds.
func (v *Voter) convertRounds(roundCount int64) int64 {
	return roundCount * v.config.ExpiryInterval.Milliseconds()
}

// trackExpiry keeps expiryCheckAt a lower bound after a copy was stored.
func (v *Voter) trackExpiry(partition clustermap.PartitionID, header versioned.Header) {
	state := &v.partitions[partition]
	state.expiryCheckAt = min(state.expiryCheckAt, v.getCheckTime(header))
}

// recordDepartures makes a later round look for the holders that have left since previous.
func (v *Voter) recordDepartures(previous *clustermap.Map) {
	now, departureTimes := v.host.Now().UnixMilli(), map[clustermap.Incarnation]int64{}
	for departed, departedAt := range v.expiry.departureTimes {
		if now-departedAt < v.convertRounds(departureDelayRounds+fallbackDelayRounds) {
			departureTimes[departed] = departedAt
		}
	}
	for _, member := range previous.Members {
		if !v.clusterMap.IsMember(member.Incarnation) {
			departureTimes[member.Incarnation] = now
		}
	}
	// A round begins now, so that another begins just as the delay ends.
	v.expiry.departureTimes, v.expiry.nextRoundAt = departureTimes, 0
	v.expiry.crashFallbackEnd = now + v.convertRounds(fallbackDelayRounds)
	for index := range v.partitions {
		state := &v.partitions[index]
		state.expiryCheckAt = min(state.expiryCheckAt, now+v.convertRounds(departureDelayRounds))
	}
}

// hasLostMembers reports whether an incarnation was expelled between two maps,
// including one that joined between them.
func hasLostMembers(previous, current *clustermap.Map) bool {
	joinedCount := int(current.LastIncarnation - previous.LastIncarnation)
	return len(current.Members) < len(previous.Members)+joinedCount
}

// getHintDelay returns the milliseconds for which a copy must be due before this
// node hints at it. That is 0 for the partition's first live voter.
func (v *Voter) getHintDelay(configuration *clustermap.Partition, now int64) int64 {
	index := slices.IndexFunc(configuration.Voters, func(replica clustermap.Replica) bool { return v.clusterMap.IsMember(replica.Incarnation) })
	if index >= 0 && configuration.Voters[index].Incarnation == v.self {
		return 0
	}
	if now < v.expiry.crashFallbackEnd {
		return v.convertRounds(crashFallbackRounds)
	}
	return v.convertRounds(fallbackDelayRounds)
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
			if !v.sendExpiryHint(sweep.dueKeys[0], now.UnixMilli()) {
				return
			}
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
	configuration := v.clusterMap.Partitions[partition]
	delay := v.getHintDelay(configuration, now)
	if state.expiryCheckAt > now-delay {
		return nil
	}
	state.expiryCheckAt = never
	if !v.servesReads(configuration) {
		return nil
	}
	var keys []string
	v.store.Range(uint32(partition), func(key string, header versioned.Header) bool {
		budget.spend(1)
		checkAt := v.getCheckTime(header)
		state.expiryCheckAt = min(state.expiryCheckAt, checkAt)
		if checkAt <= now-delay {
			keys = append(keys, key)
		}
		return true
	})
	if len(keys) > 0 {
		// The delay also separates repeated hints, since this copy may be the outdated one.
		state.expiryCheckAt = now
	}
	slices.Sort(keys)
	return keys
}

// sendExpiryHint skips a key that was written while it awaited its hint. It returns
// false if the host is busy.
func (v *Voter) sendExpiryHint(key string, now int64) bool {
	if header, found := v.store.GetHeader(uint32(v.clusterMap.HashKey(key)), key); found && v.getCheckTime(header) <= now {
		if !v.host.ExpireRecord(key) {
			return false
		}
		v.stats.ExpiryHints++
	}
	return true
}
