package owner

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/protocol/events"
	"github.com/roamkv/roamkv/internal/protocol/home"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/requestlog"
)

// Config holds the timeouts and limits of the shard.
type Config struct {
	// Shard is set by ForShard.
	Shard sharding.Assignment
	// Logger receives the ends of rebuilds (O8) and of reclaims (H27).
	Logger *slog.Logger
	// ConfirmReads keeps the lease from proving ownership. The host also sets
	// Request.ConfirmRead, for owners that trust theirs (O7).
	ConfirmReads bool

	// MaxMemoryBytes caps the records that the node owns. See memory.go.
	MaxMemoryBytes int64
	// GetDiskSpace returns the level of this node's own disk (R27).
	GetDiskSpace func() clustermap.DiskSpace
	// IdleTimeout is the least time for which an unused record without a handle
	// stays in memory. It is released within twice that time.
	IdleTimeout time.Duration

	// RequestTimeout applies to requests that have no timeout of their own.
	RequestTimeout time.Duration
	// RetryInterval is the first wait before a lookup is retried, or a transfer
	// or report retransmitted. It doubles up to MaxRetryInterval. An acquire
	// always waits MaxRetryInterval, which should outlast an expulsion.
	RetryInterval    time.Duration
	MaxRetryInterval time.Duration
	// MaxRetriesPerTick is the budget for lookups that are retried on a timeout.
	MaxRetriesPerTick int
	// HandoverTimeout is how long a transfer waits for the owner's writes to
	// commit before the owner abandons them (O4).
	HandoverTimeout time.Duration
	// DeferredTransferTimeout is how long a transfer first waits for the owner's
	// own load and acquire (O5).
	DeferredTransferTimeout time.Duration
	// MaxAcquireWait is the longest that an unconditional acquire can wait in this node
	// without yielding to those that have arrived since (H24).
	MaxAcquireWait time.Duration
	// MaxAcquireStall replaces that for the time which the acquire of a remote client has certainly waited before its shard got it.
	MaxAcquireStall time.Duration
	// HandoverCost is the time that a shard needs to hand one record over, with its share of the node's other work.
	HandoverCost time.Duration
	// TurnTimeout is how long one turn can hold back other requests.
	TurnTimeout time.Duration
	// AuditInterval is the time in which a home audits all its entries (O11).
	AuditInterval time.Duration

	// GracePeriod is the default with which this node stores a token (H9), and how long its
	// process keeps its handles outside the cluster (H17).
	GracePeriod time.Duration
	// MaxClockDrift is the fraction of GracePeriod that such a process waits
	// in addition, because it has only the node's monotonic clock.
	MaxClockDrift float64
	// IdleDelay is the time from the start of an absence to that of the idle timeout, so
	// that a prompt rejoin deletes no record (H16).
	IdleDelay time.Duration
	// MaxHintDelay is twice the longest that voters wait before they hint at a deadline (H12, N6).
	MaxHintDelay time.Duration
	// EventSink, if not nil, receives events. Each is repeated every EventRetryInterval,
	// for EventRetention or until acknowledged (H11).
	EventSink          events.Sink
	ListScopedSinks    func() []events.ScopedSink
	EventRetryInterval time.Duration
	EventRetention     time.Duration
	// MaxSweepResumes bounds the resumes in flight that no client waits for, and
	// MaxHints the shard's own hints and detachments (H18), and likewise the hints of its voter (H28).
	MaxSweepResumes int
	MaxHints        int
	// MaxReclaimedKeys bounds the keys for which a shard awaits the answers to its reclaims (H27). With 0 it sends none.
	MaxReclaimedKeys int

	// RetryWindow is how long at least a record remembers a client's request id (O20), and
	// BatchWindow how long it remembers a forwarded batch (O13).
	RetryWindow time.Duration
	BatchWindow time.Duration
	// MaxRequestLogBytes and MaxCompletedBatchBytes bound what one record
	// remembers of each. Above the first, new ids are refused retryably. Above the
	// second, a batch discards the largest results of other origins.
	MaxRequestLogBytes     int
	MaxCompletedBatchBytes int
	// GenerationRetention is how long after its last write a record that does
	// not exist remembers its generation, and a request for an expiry event.
	GenerationRetention time.Duration

	// These are the windows of admission.go: the writes in flight for this node's
	// callers, its acquires and likewise its forwards, and all other loads and writes.
	MaxLocalWrites  int
	MaxLookups      int
	MaxOtherCommits int
	// MaxWindowGrowth is the largest factor by which a long round trip or a large cluster widens them.
	MaxWindowGrowth int
	// MaxPendingBytes bounds the acquires of clients that have not completed, and likewise their other requests (B15).
	MaxPendingBytes int64
	// These bound the time after which slow work leaves its window.
	MinSlotTimeout time.Duration
	MaxSlotTimeout time.Duration
	// MaxBytesPerCommit bounds the size of a record times the operations that run on
	// it for one write. Later ones wait, so that other records get the processor.
	MaxBytesPerCommit int
	// MaxWorkPerTick bounds the work, as record.WorkMeter counts it, of all records of one shard together.
	// Beyond it, a record's operations wait unless they process less than MinDeferredWork.
	MaxWorkPerTick  int
	MinDeferredWork int
	// MaxQueuedBytes bounds the lookups that wait at this node as a home.
	MaxQueuedBytes int
	// MaxBatchCalls and MaxBatchBytes bound a forwarded batch and its reply.
	// One call may exceed MaxBatchBytes.
	MaxBatchCalls int
	MaxBatchBytes int
	// MaxKeysPerMessage bounds a rebuild report, an audit, and the handles that a tick lists after an expulsion.
	MaxKeysPerMessage int

	Damping DampingConfig
}

// DampingConfig controls when a plain operation moves a record (O12).
// journal/design/damping.md compares the alternatives.
type DampingConfig struct {
	// FreeMoves is how many moves in quick succession make a record contended.
	FreeMoves uint32
	// A contended record stays for MinHoldTime, and twice as long after each
	// further move, up to MaxHoldTime.
	MinHoldTime time.Duration
	MaxHoldTime time.Duration
	// DominantShare is the share of a contended record's traffic that a node
	// must exceed for the record to move there.
	DominantShare float64
	// CoolDownTime without a remote operation ends the contention.
	CoolDownTime time.Duration
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{
		Logger:         slog.New(slog.DiscardHandler),
		MaxMemoryBytes: 1 << 30,
		GetDiskSpace:   func() clustermap.DiskSpace { return clustermap.SpaceAmple },
		IdleTimeout:    time.Minute,

		DeferredTransferTimeout: 5 * time.Second,

		RequestTimeout:    5 * time.Second,
		RetryInterval:     200 * time.Millisecond,
		MaxRetryInterval:  time.Second,
		MaxRetriesPerTick: 256,
		HandoverTimeout:   2 * time.Second,
		MaxAcquireStall:   10 * time.Millisecond,
		MaxAcquireWait:    200 * time.Millisecond,
		HandoverCost:      25 * time.Microsecond,
		TurnTimeout:       250 * time.Millisecond,
		AuditInterval:     5 * time.Minute,

		EventRetryInterval: 15 * time.Second,
		EventRetention:     time.Hour,

		GracePeriod:      45 * time.Second,
		IdleDelay:        time.Second,
		MaxHintDelay:     10 * time.Second,
		MaxSweepResumes:  128,
		MaxHints:         128,
		MaxReclaimedKeys: 16384,

		RetryWindow:            40 * time.Second,
		BatchWindow:            10 * time.Second,
		MaxRequestLogBytes:     4 << 20,
		MaxCompletedBatchBytes: 1 << 20,
		GenerationRetention:    10 * time.Minute,

		MaxLocalWrites:    1024,
		MaxLookups:        256,
		MaxOtherCommits:   512,
		MaxWindowGrowth:   16,
		MaxPendingBytes:   1280 << 20,
		MinSlotTimeout:    30 * time.Millisecond,
		MaxSlotTimeout:    2 * time.Second,
		MaxBytesPerCommit: 2 << 20,
		MaxWorkPerTick:    64 << 20,
		MinDeferredWork:   64 << 10,
		MaxQueuedBytes:    64 << 20,
		MaxBatchCalls:     1024,
		MaxBatchBytes:     1 << 20,
		MaxKeysPerMessage: 1024,

		Damping: DampingConfig{
			FreeMoves:     4,
			MinHoldTime:   100 * time.Millisecond,
			MaxHoldTime:   time.Second,
			DominantShare: 0.6,
			CoolDownTime:  time.Second,
		},
	}
}

// GetTimeout returns the time after which request fails.
func (c *Config) GetTimeout(request *Request) time.Duration {
	return min(cmp.Or(request.Timeout, c.RequestTimeout), clientapi.MaxDuration)
}

// GetDeadline returns the monotonic time at which request fails if it starts at now. The result is later than now.
func (c *Config) GetDeadline(request *Request, now time.Duration) time.Duration {
	deadline := now + c.GetTimeout(request)
	if request.Deadline != 0 {
		return min(deadline, max(request.Deadline, now+1))
	}
	return deadline
}

// getRetryPause returns the back-off before an origin repeats an attempt that was turned away.
func (c *Config) getRetryPause() time.Duration { return c.RetryInterval / 4 }

// addDrift returns a monotonic duration that lasts at least period.
func (c *Config) addDrift(period time.Duration) time.Duration {
	return period + time.Duration(float64(period)*c.MaxClockDrift)
}

// GetMaxEventWait returns for how long an event may wait for its subscriber, and then its
// acknowledgement for its commit. That leaves the subscriber as long before the repeat.
func (c *Config) GetMaxEventWait() time.Duration { return c.EventRetryInterval / 3 }

// getMaxRequestBytes bounds the operations of one request. A compare-and-swap
// carries two values.
func getMaxRequestBytes(maxRecordBytes int) int {
	const framingBytes = 64 << 10
	return 2*maxRecordBytes + framingBytes
}

func (c *Config) getBackoff() lookup.Backoff {
	return lookup.Backoff{MinInterval: c.RetryInterval, MaxInterval: c.MaxRetryInterval}
}

func (c *Config) getHomeConfig() home.Config {
	return home.Config{
		Logger: c.Logger, Backoff: c.getBackoff(), AuditInterval: c.AuditInterval,
		MaxQueuedBytes: c.MaxQueuedBytes, MaxKeysPerMessage: c.MaxKeysPerMessage,
	}
}

func (c *Config) getEventConfig() events.Config {
	return events.Config{
		Sink: c.EventSink, ListScopedSinks: c.ListScopedSinks,
		RepeatInterval: c.EventRetryInterval, MaxWait: c.GetMaxEventWait(), QueryTimeout: c.RetryInterval,
	}
}

func (c *Config) getLogConfig() requestlog.Config {
	return requestlog.Config{RetryWindow: c.RetryWindow, MaxBytes: c.MaxRequestLogBytes}
}
