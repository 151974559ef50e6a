package requestlog

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
)

// Config has the limits of each log.
type Config struct {
	// RetryWindow is how long at least a log keeps an entry (O20).
	RetryWindow time.Duration
	// MaxBytes is the length above which new ids are refused retryably.
	MaxBytes int
}

// GetRepeatPeriod returns for how long clients may repeat a request id. The rest of
// RetryWindow allows for the differences between clocks.
func (c Config) GetRepeatPeriod() time.Duration { return c.RetryWindow / 4 * 3 }

// GetRetentionEnd returns until when a request that expires at expiresAt stays in a log
// that has space, or 0 if expiresAt is 0. A repeat may arrive at the end of its period, and
// then wait for as long again.
func (c Config) GetRetentionEnd(expiresAt int64) int64 {
	if expiresAt == 0 {
		return 0
	}
	return expiresAt + c.GetRepeatPeriod().Milliseconds()
}

// Context is what a log needs to know of its owner and its record, for one call.
type Context struct {
	Config
	// Now must have cluster time if the call adds or drops an entry (T3).
	Now           clock.Instant
	Timeline      *presence.Timeline
	Partition     clustermap.PartitionID
	FormatVersion uint32
	// RestoredAt is that of the cluster's settings. The ids from before it were logged, if at all, by another cluster (O22).
	RestoredAt int64
	// IsMemoryShort keeps no entry beyond its expiry.
	IsMemoryShort bool
	// BaseEnd is the end of the log in the copy that the next write follows. Later entries have not committed.
	BaseEnd uint64
	// Record is the latest state of the record.
	Record FloorSource
}

// FloorSource returns the latest expiry that a record has stored as dropped (O20), in Unix milliseconds.
type FloorSource interface{ GetRequestFloor() int64 }

// getExpiry returns the expiry of an entry that is added now.
func (c *Context) getExpiry() int64 { return c.Now.UnixMilli() + c.RetryWindow.Milliseconds() }
