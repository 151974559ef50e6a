package ownerlog

import (
	"log/slog"
	"time"

	"github.com/roamkv/roamkv/internal/model/sharding"
)

// Config holds the timeouts and limits of this package. Start from DefaultConfig.
// journal/design/owner-log.md has the measurements behind them.
type Config struct {
	// BatchInterval is the least time between the batches of a member with many independent
	// writers. Each batch costs a sync on every holder, whatever its size.
	BatchInterval time.Duration
	// MemoryBatchInterval replaces it with memory durability, where a batch costs only packets.
	MemoryBatchInterval time.Duration
	// MaxSyncDelay is how long a holder may wait for the batches of its other logs before it syncs one.
	MaxSyncDelay time.Duration
	// HedgeTimeout is the least that a batch waits for its last holder before its writes
	// go to the voters, and MaxTimeout the most while those are prompt. MaxTimeout also limits every back-off.
	HedgeTimeout, MaxTimeout time.Duration
	// RetryInterval is the first delay before a message of a recovery or a barrier is repeated.
	RetryInterval time.Duration

	// FlushInterval is the time after which an owner flushes a dirty record (L4).
	FlushInterval time.Duration
	// PurgeInterval is the least time between a member's barriers for purges (L14).
	PurgeInterval time.Duration
	// SyncMarkInterval is the time between a holder's sync marks, which show how old its disk is (L8).
	SyncMarkInterval time.Duration

	// MaxLogBytes limits the entries that are not obsolete, and so the size of a tail (L2).
	MaxLogBytes int
	// MinFileBytes are written to a holder's file before a snapshot replaces them.
	MinFileBytes int
	// MaxMessageBytes ends a batch, or a page of a recovery.
	MaxMessageBytes int

	// Shard is the caller's, and Sequencer that of its incarnation. The only shard may leave both zero.
	Shard     sharding.Assignment
	Sequencer *Sequencer

	// Logger must not be nil.
	Logger *slog.Logger
}

// DefaultConfig returns the production settings, for a tick of about 10 ms.
func DefaultConfig() Config {
	return Config{
		BatchInterval:       8 * time.Millisecond,
		MemoryBatchInterval: 5 * time.Millisecond,
		MaxSyncDelay:        2500 * time.Microsecond,
		HedgeTimeout:        20 * time.Millisecond,
		MaxTimeout:          time.Second,
		RetryInterval:       100 * time.Millisecond,
		FlushInterval:       time.Second,
		PurgeInterval:       time.Minute,
		SyncMarkInterval:    time.Minute,
		MaxLogBytes:         48 << 20,
		MinFileBytes:        4 << 20,
		MaxMessageBytes:     128 << 10,
		Logger:              slog.New(slog.DiscardHandler),
	}
}

func (c *Config) getSequencer() *Sequencer {
	if c.Sequencer == nil {
		return NewSequencer(*c, 1)
	}
	return c.Sequencer
}

const (
	// An entry is repeated once its record has missed repeatFlushCount flushes (L6).
	repeatFlushCount = 5
	// After a burst, a Holder keeps a write buffer of up to retainedMessageCount times MaxMessageBytes.
	retainedMessageCount = 8
	// A snapshot replaces a file of snapshotRatio times its size, so it adds at most a third to the writes.
	snapshotRatio = 4
	// The headers of a snapshot's records usually add less than a sixteenth to the payloads.
	snapshotOverheadDivisor = 16
	// A write takes a whole block of the file, however small its data.
	minWriteBytes = 4096
	// Timeouts grow by voterLatencyMargin times the voters' prompt latency.
	voterLatencyMargin = 4
	// A stalled log is polled after a quarter of the stall's age, so a short stall ends soon.
	pollAgeDivisor = 4
	// A copy whose voters may lack a quorum is logged up to blockedLogFactor times MaxLogBytes.
	// Repetitions need further space, because only they let the holders discard anything then (L6).
	blockedLogFactor    = 2
	repetitionLogFactor = 3
	// A round of a barrier delays the next one by at most roundOverlapFactor times RetryInterval.
	roundOverlapFactor = 2
	// A pacer stops after maxPacingCredit intervals in a row that gained nothing. It tries
	// again after pacingRetryBatches, so fewer than 1% of the batches wait in vain.
	maxPacingCredit    = 8
	pacingRetryBatches = 256
	// A commit has an eighth of the weight in the mean latency, and counts as at most maxCountedLatency.
	latencySmoothing  = 8
	maxCountedLatency = 100 * time.Millisecond
	// A holder expects a batch of each log that has had one within activeLogIntervals times BatchInterval.
	activeLogIntervals = 2
	// A batch that joins a partner's advances the next one by a quarter of its lead.
	phaseStepDivisor = 4
	// A wait has paid if an entry came a fifth of the interval after the first.
	lateEntryDivisor = 5
)

// backoff spaces the repetitions of a message. Its zero value is due.
type backoff struct{ dueAt, interval time.Duration }

// fire reports whether the message is due, and if so schedules the next repetition.
func (b *backoff) fire(now time.Duration, config *Config) bool {
	if now < b.dueAt {
		return false
	}
	b.interval = min(max(2*b.interval, config.RetryInterval), config.MaxTimeout)
	b.dueAt = now + b.interval
	return true
}
