package ownerlog

import (
	"errors"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// BarrierGoal is the state that a Barrier awaits for all entries logged before it.
type BarrierGoal uint8

const (
	// Flushed entries are on a write quorum, where a scan finds them (L13).
	Flushed BarrierGoal = iota
	// Truncated entries are also in no tail, so they cannot outlive a purged tombstone (L14).
	Truncated
)

// ErrBarrierIncomplete is the failure of a Barrier.
var ErrBarrierIncomplete = errors.New("a node has not passed its logged writes to the voters")

// AllPartitions is the argument of Barrier.Await that waits for every entry.
const AllPartitions = ^clustermap.PartitionID(0)

// Barrier waits until the entries of all logs have reached a goal. Its callers share rounds.
type Barrier struct {
	config     Config
	goal       BarrierGoal
	clusterMap *clustermap.Map
	host       Host

	// rounds are in progress, oldest first. nextWaiters came after the start of the last.
	rounds      []*barrierRound
	nextWaiters []barrierWaiter
	lastRoundID uint64
	// nextRoundAt is when a round may start beside the others, which may wait for a blocked partition.
	nextRoundAt time.Duration
	// passed has the mark of the newest round that each partition has passed. It is nil before the first.
	passed []BarrierMark
}

// BarrierMark describes a partition at the start of a round. Its zero value means no round.
type BarrierMark struct{ LogEpoch, ConfigNumber uint64 }

type barrierWaiter struct {
	partition clustermap.PartitionID
	deadline  time.Duration
	done      func(error)
}

type barrierRound struct {
	id       uint64
	startMap *clustermap.Map
	waiters  []barrierWaiter
	replies  map[clustermap.Incarnation]BarrierReply
	polls    backoff
}

// NewBarrier returns the Barrier of one incarnation for goal.
func NewBarrier(config Config, goal BarrierGoal, clusterMap *clustermap.Map, host Host) *Barrier {
	return &Barrier{config: config, goal: goal, clusterMap: clusterMap, host: host}
}

// Await waits for the entries of each of partitions, which may be AllPartitions. It calls done
// exactly once for each. done must call no method of the Barrier but GetPassedMark.
func (b *Barrier) Await(timeout time.Duration, done func(clustermap.PartitionID, error), partitions ...clustermap.PartitionID) {
	deadline := b.host.Now().Monotonic + timeout
	for _, partition := range partitions {
		if b.clusterMap.MayHaveLogs() {
			b.nextWaiters = append(b.nextWaiters, barrierWaiter{partition, deadline, func(err error) { done(partition, err) }})
		} else {
			done(partition, nil)
		}
	}
	b.advance()
}

// GetPassedMark returns the mark of the newest round that partition has passed.
func (b *Barrier) GetPassedMark(partition clustermap.PartitionID) BarrierMark {
	if int(partition) >= len(b.passed) {
		return BarrierMark{}
	}
	return b.passed[partition]
}

// InstallMap adopts a newer map, which may lack what the rounds wait for.
func (b *Barrier) InstallMap(clusterMap *clustermap.Map) {
	b.clusterMap = clusterMap
	for _, round := range b.rounds {
		b.releaseWaiters(round)
	}
	b.advance()
}

// HandleReply takes a member's answer.
func (b *Barrier) HandleReply(from clustermap.Incarnation, reply *BarrierReply) {
	for _, round := range b.rounds {
		if previous := round.replies[from]; reply.Goal == b.goal && reply.ID == round.id && !previous.IsReached {
			merged := *reply
			merged.ReachedPartitions = reply.ReachedPartitions.Union(previous.ReachedPartitions)
			round.replies[from] = merged
			b.releaseWaiters(round)
		}
	}
	b.advance()
}

// Tick fails the callers whose timeouts have passed, and polls the members.
func (b *Barrier) Tick() {
	if len(b.rounds) > 0 {
		now := b.host.Now().Monotonic
		b.failWaiters(func(waiter barrierWaiter) bool { return now >= waiter.deadline })
		b.advance()
	}
}

// Close fails all callers.
func (b *Barrier) Close() { b.failWaiters(func(barrierWaiter) bool { return true }) }

func (b *Barrier) failWaiters(matches func(barrierWaiter) bool) {
	for _, round := range b.rounds {
		round.waiters = finishWaiters(round.waiters, matches, ErrBarrierIncomplete)
	}
	b.nextWaiters = finishWaiters(b.nextWaiters, matches, ErrBarrierIncomplete)
}

// finishWaiters gives err to the waiters that match, and returns the others.
func finishWaiters(waiters []barrierWaiter, matches func(barrierWaiter) bool, err error) []barrierWaiter {
	return slices.DeleteFunc(waiters, func(waiter barrierWaiter) bool {
		isMatch := matches(waiter)
		if isMatch {
			waiter.done(err)
		}
		return isMatch
	})
}

// advance ends the rounds without waiters, starts the next, and sends the requests that are due.
func (b *Barrier) advance() {
	b.rounds = slices.DeleteFunc(b.rounds, func(round *barrierRound) bool { return len(round.waiters) == 0 })
	now := b.host.Now().Monotonic
	if len(b.nextWaiters) > 0 && (len(b.rounds) == 0 || now >= b.nextRoundAt) {
		b.lastRoundID++
		round := &barrierRound{id: b.config.Shard.MakeID(b.lastRoundID), startMap: b.clusterMap, waiters: b.nextWaiters, replies: map[clustermap.Incarnation]BarrierReply{}}
		if b.goal == Truncated {
			round.polls.interval = b.config.MaxTimeout
		}
		b.rounds, b.nextWaiters, b.nextRoundAt = append(b.rounds, round), nil, now+roundOverlapFactor*b.config.RetryInterval
	}
	for _, round := range b.rounds {
		if round.polls.fire(now, &b.config) {
			b.pollMembers(round)
		}
	}
}

func (b *Barrier) pollMembers(round *barrierRound) {
	for index := range b.clusterMap.Members {
		member := b.clusterMap.Members[index].Incarnation
		if reply := round.replies[member]; !reply.IsReached {
			b.host.Send(member, wire.DataLane, &BarrierRequest{ID: round.id, Goal: b.goal, End: reply.End})
		}
	}
}

// releaseWaiters ends the waits of those partitions that have passed round.
func (b *Barrier) releaseWaiters(round *barrierRound) {
	limits := round.listLimits(b.clusterMap)
	if slices.Contains(limits, "") {
		return
	}
	hasPassed := func(partition clustermap.PartitionID) bool {
		return !slices.ContainsFunc(limits, func(reached clustermap.PartitionSet) bool { return !reached.Contains(partition) })
	}
	if b.passed == nil {
		b.passed = make([]BarrierMark, len(round.startMap.Partitions))
	}
	for index, partition := range round.startMap.Partitions {
		if mark := &b.passed[index]; hasPassed(clustermap.PartitionID(index)) {
			// Both numbers only rise, and rounds may end in any order.
			*mark = BarrierMark{max(mark.LogEpoch, round.startMap.Settings.LogEpoch), max(mark.ConfigNumber, partition.ConfigNumber)}
		}
	}
	round.waiters = finishWaiters(round.waiters, func(waiter barrierWaiter) bool { return hasPassed(waiter.partition) }, nil)
}

// listLimits returns, for each member or log that has not reached the goal, the partitions for which
// it has. No set contains AllPartitions.
func (r *barrierRound) listLimits(current *clustermap.Map) (limits []clustermap.PartitionSet) {
	if !current.MayHaveLogs() {
		return nil
	}
	for index := range current.Members {
		if reply := r.replies[current.Members[index].Incarnation]; !reply.IsReached {
			if limits = append(limits, reply.ReachedPartitions); reply.ReachedPartitions == "" {
				return limits
			}
		}
	}
	// An expelled owner cannot answer, so the removal of its logs stands in.
	for _, log := range current.ListSealedLogs() {
		if reply := r.replies[log.ID.Owner]; !reply.IsReached {
			limits = append(limits, reply.ReachedPartitions.Union(log.ObsoletePartitions))
		}
	}
	return limits
}
