package owner

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file decides whether a forwarded batch runs at the owner or moves the
// record to its origin (O12). Only the owner sees all of a record's traffic.

// contention is the state of a record for which other nodes compete.
type contention struct {
	// refusedSequence is the highest transfer that the node has refused (O2).
	refusedSequence uint64
	refusal         lookup.Refusal
	// unissuedToken is a token that a confirmation has shown to be no successor's, or 0 (H4).
	unissuedToken uint64
	recentMoves   uint32

	// These describe the present hold time. callCounts is nil until the first forwarded batch.
	startedAt       time.Duration
	startUseCount   uint32
	callCounts      map[clustermap.Incarnation]uint32
	lastForwardedAt time.Duration
	// offeredTo is the one node that may move the record with a plain operation.
	offeredTo      clustermap.Incarnation
	offerExpiresAt time.Duration
}

// startContention returns the contention of e, which it creates if there is none.
func (e *entry) startContention(now time.Duration) *contention {
	if e.contention == nil {
		e.contention = &contention{lastForwardedAt: now}
	}
	return e.contention
}

func (e *entry) getRecentMoves() uint32 {
	if e.contention == nil {
		return 0
	}
	return e.contention.recentMoves
}

func (e *entry) isOfferedTo(node clustermap.Incarnation) bool {
	return e.contention != nil && e.contention.offeredTo == node
}

// shouldOffer counts a forwarded batch, and reports whether its origin should
// take the record instead.
func (e *entry) shouldOffer(message *lookup.ForwardedBatch, node *shardState) bool {
	origin, now, config := message.Attempt.Origin, node.now.Monotonic, &node.config.Damping
	if origin == node.self || e.mayHaveDroppedWrite(node) || e.isHeld() {
		return false
	}
	c := e.startContention(now)
	if c.callCounts == nil {
		c.startedAt, c.startUseCount, c.callCounts = now, e.useCount.Load(), map[clustermap.Incarnation]uint32{}
	}
	if now-c.lastForwardedAt >= config.CoolDownTime {
		c.recentMoves = 0
	}
	c.lastForwardedAt = now
	isContended, isDominant := c.recentMoves >= config.FreeMoves, false
	if isContended {
		isDominant = c.countCalls(e, message, now, config)
	}
	if isContended && !isDominant || !message.Batch.MayMove || now < c.offerExpiresAt {
		return false
	}
	c.offeredTo, c.offerExpiresAt = origin, now+config.MinHoldTime
	return true
}

// countCalls reports whether the batch ends a hold time that its origin has
// dominated. If no node dominates, the next hold time begins.
func (c *contention) countCalls(e *entry, message *lookup.ForwardedBatch, now time.Duration, config *DampingConfig) bool {
	origin := message.Attempt.Origin
	c.callCounts[origin] += uint32(len(message.Batch.Calls))
	holdTime := config.getHoldTime(c.recentMoves)
	if now-c.startedAt < holdTime {
		return false
	}
	threshold := config.DominantShare * float64(e.useCount.Load()-c.startUseCount)
	isDominant := float64(c.callCounts[origin]) > threshold
	if !isDominant && now-c.startedAt < 2*holdTime {
		for _, count := range c.callCounts {
			if float64(count) > threshold {
				return false // Wait for that node's next batch.
			}
		}
	}
	c.startedAt, c.startUseCount = now, e.useCount.Load()
	clear(c.callCounts)
	return isDominant
}

func (c *DampingConfig) getHoldTime(recentMoves uint32) time.Duration {
	const maxDoublings = 16
	return min(c.MinHoldTime<<min(recentMoves-c.FreeMoves, maxDoublings), c.MaxHoldTime)
}

// countMove returns the damping state that leaves with e.
func (e *entry) countMove(reason lookup.Purpose) uint32 {
	if reason == lookup.PurposeAcquire {
		return 0
	}
	return e.getRecentMoves() + 1
}

// isHeld reports whether e has a handle or is about to get one.
func (e *entry) isHeld() bool {
	return e.handle != nil || e.pipeline != nil && e.pipeline.hasAcquirer()
}
