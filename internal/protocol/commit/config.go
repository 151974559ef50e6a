package commit

import "time"

// Config holds the limits by which a Router chooses. Start from DefaultConfig.
// journal/design/owner-log.md has the measurements behind them.
type Config struct {
	// OverlapTimeout is how long writes are logged after two of them were in flight at once (L2).
	// 0 logs unbatched writes too, which lets a test choose the path, and slows a sequential caller.
	OverlapTimeout time.Duration
	// FlushGroupSize dirty records of one set of voters are flushed before ownerlog.Config.FlushInterval
	// has passed. More would save few packets, and lengthen the tail.
	FlushGroupSize int
	// MaxRecordBytes limits a record and its entries, and so the size of a grant (L2). A larger
	// record fills its own packets, so logging it would only double its traffic.
	MaxRecordBytes int
	// Shared is that of the incarnation. The only shard may leave it nil.
	Shared *Shared
	// AlignValues, if not nil, returns the hint for versioned.DiffAligned.
	AlignValues func(base, value string) (baseOffset, valueOffset int)
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{OverlapTimeout: 100 * time.Millisecond, FlushGroupSize: 256, MaxRecordBytes: 32 << 10}
}

const (
	// One tick flushes up to messagesPerTick times ownerlog.Config.MaxMessageBytes, which is far below
	// the capacity of a connection's queue.
	messagesPerTick = 8
	// A copy whose voters may lack a quorum may take a third of ownerlog.Config.MaxLogBytes, which covers
	// the default limits of a record and its request ids.
	largeCopyDivisor = 3
)
