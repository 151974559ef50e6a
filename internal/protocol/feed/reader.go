package feed

import (
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

const (
	// Rounds begin at the multiples of an interval of cluster time. With owner logs each round
	// causes a flush, so the interval is that of flushes (L4), and all readers share one.
	roundInterval, loggedRoundInterval = 200 * time.Millisecond, time.Second
	// maxContinuations limits the rounds in progress that a Reader remembers.
	maxContinuations = 256
)

// Host is the node through which a Reader works. Its callbacks run on any goroutine, possibly inside the call.
type Host interface {
	clock.Clock
	// Map returns a map that is at least as new as that of any reply so far.
	Map() *clustermap.Map
	// CloseTime and SurveyPartitions are the methods of the node's Poller.
	CloseTime(timeout time.Duration, done func(Closure, error))
	SurveyPartitions(partitions Range, after int64, done func(unchanged clustermap.PartitionSet))
	// BeginScan runs a barrier (L13), and Scan returns a page without doubtful keys (R16).
	BeginScan(timeout time.Duration, done func(error))
	Scan(partition clustermap.PartitionID, afterKey string, options replication.ScanOptions, timeout time.Duration, done func(replication.ScanPage, error))
}

// Stats is a snapshot of a Reader's counters.
type Stats struct {
	// Rounds counts those that have ended, Changes those that were returned, and Gaps the cursors that were refused.
	Rounds, Changes, Gaps uint64
	// Lag is by how much the watermark of the latest page was behind cluster time.
	Lag time.Duration
}

// Reader serves the change feed on one node. It is safe for concurrent use.
type Reader struct {
	host  Host
	names holderNames

	mutex sync.Mutex
	stats Stats
	// continuations has the newest cursors that this node has returned in the middle of a round, until their first use.
	continuations []continuation
}

// continuation saves the next page of a round its survey (F5).
type continuation struct {
	cursor    string
	unchanged clustermap.PartitionSet
	// partitionCount is how many partitions the previous page has needed.
	partitionCount int
}

// NewReader returns the Reader of host.
func NewReader(host Host) *Reader { return &Reader{host: host} }

// InstallMap must be called with each map that the node installs.
func (r *Reader) InstallMap(next *clustermap.Map) { r.names.installMap(next) }

// Stats returns the current counters.
func (r *Reader) Stats() Stats {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.stats
}

// GetDelay returns how long a reader that waits for changes should delay the read of its cursor.
func (r *Reader) GetDelay(cursorText string) time.Duration {
	parsed, err := parseCursor(cursorText)
	current, now := r.host.Map(), r.host.Now()
	if err != nil || parsed.isInRound || current == nil || !now.IsSynchronized() {
		return 0
	}
	interval := roundInterval
	if len(current.Logs) > 0 {
		interval = loggedRoundInterval
	}
	dueAt := (time.Duration(clustermap.ToClusterTime(parsed.closure.Time)) * time.Millisecond).Truncate(interval) + interval
	return min(max(dueAt-now.Cluster, 0), interval)
}

func (r *Reader) takeContinuation(cursorText string) (_ continuation, found bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, saved := range r.continuations {
		if saved.cursor == cursorText {
			r.continuations = slices.Delete(r.continuations, index, index+1)
			return saved, true
		}
	}
	return continuation{}, false
}

func (r *Reader) recordPage(page *Page, next continuation) {
	now := r.host.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats.Changes += uint64(len(page.Changes))
	r.stats.Lag = max(0, now.Cluster-time.Duration(page.Watermark.UnixNano()))
	if page.IsCaughtUp {
		r.stats.Rounds++
		return
	}
	if r.continuations = append(r.continuations, next); len(r.continuations) > maxContinuations {
		r.continuations = slices.Delete(r.continuations, 0, 1)
	}
}

func (r *Reader) recordGap() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stats.Gaps++
}
