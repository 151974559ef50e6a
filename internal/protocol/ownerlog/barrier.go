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

// Barrier waits until the entries of all logs have reached a goal. Its callers share rounds.
type Barrier struct {
	config     Config
	goal       BarrierGoal
	clusterMap *clustermap.Map
	host       Host

	// waiters share the round in progress. Later callers are in nextWaiters.
	waiters, nextWaiters []barrierWaiter
	roundID              uint64
	replies              map[clustermap.Incarnation]BarrierReply
	polls                backoff
	// roundMap is the map at the start of the round in progress, and passedMap that of
	// the last round that was complete, or nil.
	roundMap, passedMap *clustermap.Map
}

type barrierWaiter struct {
	deadline time.Duration
	done     func(error)
}

// NewBarrier returns the Barrier of one incarnation for goal.
func NewBarrier(config Config, goal BarrierGoal, clusterMap *clustermap.Map, host Host) *Barrier {
	return &Barrier{config: config, goal: goal, clusterMap: clusterMap, host: host}
}

// Await calls done exactly once. done must not call the Barrier.
func (b *Barrier) Await(timeout time.Duration, done func(error)) {
	if !b.clusterMap.MayHaveLogs() {
		done(nil)
		return
	}
	b.nextWaiters = append(b.nextWaiters, barrierWaiter{b.host.Now().Monotonic + timeout, done})
	b.advance()
}

// GetPassedMap returns the map under which the last complete round began, or nil.
func (b *Barrier) GetPassedMap() *clustermap.Map { return b.passedMap }

// InstallMap adopts a newer map, which may lack what the round waits for.
func (b *Barrier) InstallMap(clusterMap *clustermap.Map) {
	b.clusterMap = clusterMap
	b.advance()
}

// HandleReply takes a member's answer.
func (b *Barrier) HandleReply(from clustermap.Incarnation, reply *BarrierReply) {
	if len(b.waiters) > 0 && reply.Goal == b.goal && reply.ID == b.roundID && !b.replies[from].IsReached {
		b.replies[from] = *reply
		b.advance()
	}
}

// Tick fails the callers whose timeouts have passed, and polls the members.
func (b *Barrier) Tick() {
	if len(b.waiters) > 0 {
		now := b.host.Now().Monotonic
		b.failWaiters(func(waiter barrierWaiter) bool { return now >= waiter.deadline })
		b.advance()
	}
}

// Close fails all callers.
func (b *Barrier) Close() { b.failWaiters(func(barrierWaiter) bool { return true }) }

func (b *Barrier) failWaiters(matches func(barrierWaiter) bool) {
	for _, waiters := range [...]*[]barrierWaiter{&b.waiters, &b.nextWaiters} {
		for _, waiter := range *waiters {
			if matches(waiter) {
				waiter.done(ErrBarrierIncomplete)
			}
		}
		*waiters = slices.DeleteFunc(*waiters, matches)
	}
}

func (b *Barrier) advance() {
	if len(b.waiters) > 0 && b.isComplete() {
		b.passedMap = b.roundMap
		for _, waiter := range b.waiters {
			waiter.done(nil)
		}
		b.waiters = nil
	}
	if len(b.waiters) == 0 && len(b.nextWaiters) > 0 {
		b.waiters, b.nextWaiters, b.roundID = b.nextWaiters, nil, b.roundID+1
		b.replies, b.polls, b.roundMap = map[clustermap.Incarnation]BarrierReply{}, backoff{}, b.clusterMap
		if b.goal == Truncated {
			b.polls.interval = b.config.MaxTimeout
		}
	}
	if len(b.waiters) == 0 || !b.polls.fire(b.host.Now().Monotonic, &b.config) {
		return
	}
	for index := range b.clusterMap.Members {
		member := b.clusterMap.Members[index].Incarnation
		if reply := b.replies[member]; !reply.IsReached {
			b.host.Send(member, wire.DataLane, &BarrierRequest{ID: b.roundID, Goal: b.goal, End: reply.End})
		}
	}
}

func (b *Barrier) isComplete() bool {
	current := b.clusterMap
	if !current.MayHaveLogs() {
		return true
	}
	for index := range current.Members {
		if !b.replies[current.Members[index].Incarnation].IsReached {
			return false
		}
	}
	// An expelled owner cannot answer, so the removal of its logs stands in.
	return !slices.ContainsFunc(current.Logs, func(log clustermap.Log) bool { return !b.replies[log.ID.Owner].IsReached })
}
