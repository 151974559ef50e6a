// Package commit chooses, for each write and confirmation of an owner, between its voters
// and its owner log, and flushes what it has logged (docs/protocol/owner-log.md).
//
//	owner -> Router -> replication.Client -> voters     direct writes, flushes, loads
//	                -> ownerlog.Appender -> holders     logged writes
//
// A Router is a deterministic state machine that does no I/O, lives for one incarnation,
// and is not safe for concurrent use.
package commit

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// Host is the environment of a Router.
type Host interface {
	ownerlog.Host
	// HasLease reports whether the owner's lease is valid at now.
	HasLease(now clock.Instant) bool
}

// Stats is a snapshot of a Router's counters.
type Stats struct {
	ownerlog.AppenderStats
	// Flushes counts the direct writes of logged versions (L4), and
	// Overflows the writes that were direct because the log was full (L2).
	Flushes, Overflows uint64
	DirtyRecords       int
	// IsLogging is false while writes are direct.
	IsLogging bool
}

// Router commits the writes of one shard of an owner, in its log if it can and otherwise on the
// voters. It stands between the owner and its replication.Client, and so is the Listener
// of the latter. Its own listener gets OnCommitted for the flushes that it awaits too.
type Router struct {
	config     Config
	logConfig  ownerlog.Config
	self       clustermap.Incarnation
	clusterMap *clustermap.Map
	zoneRule   clustermap.ZoneRule
	host       Host
	client     *replication.Client
	replication.Listener
	// OnInvalidLoad replaces OnLoaded if the granted entries of key cannot be applied.
	OnInvalidLoad func(key string, sequence uint64, cause error)

	appender *ownerlog.Appender
	shared   *Shared
	// nextBypassAt is the earliest time at which the writes of a stalled log go to the voters.
	nextBypassAt time.Duration
	// nextBlockedCheckAt is when logBlockedRequests is due, since no map announces the end of a lease.
	nextBlockedCheckAt time.Duration
	blockedCheck       blockedCheck
	// records has the dirty records.
	records map[string]*dirtyRecord
	// freeRecords are clean, and only the batches of their earlier entries refer to them.
	freeRecords []*dirtyRecord
	flushes     flushSchedule
	// loads has the encoded entries of each load in progress that has any.
	loads map[string]string
	// confirmations has the outstanding confirmation of each key.
	confirmations map[string]outstandingConfirmation
	stats         Stats
}

// NewRouter returns the Router of one incarnation. Set its Listener and OnInvalidLoad next.
func NewRouter(config Config, logConfig ownerlog.Config, self clustermap.Incarnation, clusterMap *clustermap.Map, host Host, client *replication.Client) *Router {
	r := &Router{
		config: config, logConfig: logConfig, self: self, host: host, client: client,
		shared:        cmp.Or(config.Shared, new(Shared)),
		records:       map[string]*dirtyRecord{},
		flushes:       flushSchedule{byVoter: map[clustermap.Incarnation]*flushGroup{}},
		loads:         map[string]string{},
		confirmations: map[string]outstandingConfirmation{},
	}
	r.appender = ownerlog.NewAppender(logConfig, host, logListener{r})
	client.SetListener(r)
	client.OnLateWrite = r.logLateWrite
	r.InstallMap(clusterMap)
	return r
}

// InstallMap follows the Client's. It moves on to the owner's newest log (L7).
func (r *Router) InstallMap(clusterMap *clustermap.Map) {
	if r.clusterMap != nil && clusterMap.GetLossEpoch() > r.clusterMap.Epoch {
		for _, record := range r.records {
			record.mayLackBase = true
		}
	}
	r.clusterMap, r.zoneRule = clusterMap, clusterMap.GetZoneRule()
	if r.appender.InstallLogs(clusterMap.ListLogs(r.self)) {
		r.flushes.expediteAll()
	}
	r.logBlockedRequests()
}

// Close precedes the end of the incarnation, at which the owner drops even dirty
// records. The Router sends nothing afterwards, so their entries stay in the log.
func (r *Router) Close() {
	r.appender = ownerlog.NewAppender(r.logConfig, r.host, logListener{r})
	clear(r.records)
}

// IsLogging reports whether a write would now commit without its voters, unless it is large or unbatched.
func (r *Router) IsLogging() bool { return r.appender.HasCapacity() && !r.appender.IsStalled() }

// CanLog is IsLogging for a write of key, which may also use the reserve (L2).
func (r *Router) CanLog(key string) bool { return r.hasCapacityFor(key) && !r.appender.IsStalled() }

// Commit starts the write of copied, which follows base. It returns about the size of a message.
func (r *Router) Commit(key string, base, copied versioned.Copy, source versioned.Source) (sentBytes int) {
	record := r.records[key]
	switch {
	case source == versioned.Recovered:
		// L12: so the first commit after a recovery makes the granted entries obsolete.
		return r.client.Overwrite(key, versioned.Copy{}, copied, replication.WriteOptions{NeedsSync: true})
	case r.hasCapacityFor(key) && (record.countBytes()+copied.CountBytes() <= r.config.MaxRecordBytes && !r.isUnbatched(key) || r.shouldAppendLarge(key, record, &copied)) &&
		r.client.ReleaseLoad(key):
		// A large record starts with a whole value, so that the log's size shows what its repetition will take (L6).
		isLargeStart := record == nil && r.isLarge(&copied)
		if record == nil {
			record = r.addDirtyRecord(key, base)
		}
		// L2: the voters may never have a loaded version, and may purge a tombstone.
		return r.appendWrite(record, &base, &copied, source == versioned.Committed && !base.Tombstone && !isLargeStart)
	case r.shouldReplaceEntries(record, &copied):
		return r.replaceEntries(record, &copied)
	case r.appender.HasOpenLog() && !r.appender.HasCapacity():
		r.stats.Overflows++
	}
	if record == nil {
		return r.client.Overwrite(key, base, copied, replication.WriteOptions{})
	}
	return r.sendToVoters(record, &copied, sendingUrgently)
}

// isUnbatched is false while the voters have no quorum, or one is late. It is also false without a lease, because
// no failed voter may then have been replaced.
func (r *Router) isUnbatched(key string) bool {
	startedAt, isLogBusy := r.host.Now(), r.appender.IsBusy()
	return r.shared.overlaps.recordWrite(key, isLogBusy, startedAt.Monotonic, r.config.OverlapTimeout) && r.host.HasLease(startedAt) &&
		!r.lacksQuorum(key) && !r.client.HasLateVoter(key)
}

func (r *Router) appendWrite(record *dirtyRecord, base, copied *versioned.Copy, mayPatch bool) (entryBytes int) {
	var patch versioned.Patch
	if mayPatch && !record.mayLackBase {
		patch = versioned.MakePatch(base, copied, r.config.AlignValues, copied.CountBytes()/2)
		record.isRewritten = record.isRewritten || patch.IsZero()
	}
	record.patch, record.patched, record.mayLackBase = patch, copied.Version, false
	now := r.host.Now().Monotonic
	r.scheduleFlush(record, now)
	return r.appender.AppendWrite(&record.Record, copied, &patch, now)
}

// Load reads key from its voters, and applies the entries of its grant (L11). Its result is that of [replication.Client.Load].
func (r *Router) Load(key string, sequence uint64, entries string, kept *versioned.Copy) (isDelayed bool) {
	if entries != "" {
		r.loads[key] = strings.Clone(entries)
	}
	return r.client.Load(key, sequence, kept)
}

// OnLoaded implements replication.Listener.
func (r *Router) OnLoaded(key string, sequence uint64, copied versioned.Copy, found bool) {
	if encoded := r.loads[key]; encoded != "" {
		delete(r.loads, key)
		var err error
		if copied, err = ownerlog.ApplyGrant(encoded, copied, r.clusterMap.HashKey(key), r.clusterMap); err != nil {
			r.OnInvalidLoad(key, sequence, err)
			return
		}
		found = copied.Version != versioned.Version{}
	}
	r.Listener.OnLoaded(key, sequence, copied, found)
}

// Cancel stops all requests for key, which must not be dirty (L5).
func (r *Router) Cancel(key string) {
	if r.records[key] != nil {
		panic(fmt.Sprintf("commit: the owner gave up %q, which is dirty", key))
	}
	delete(r.loads, key)
	delete(r.confirmations, key)
	r.client.Cancel(key)
}

// OnSuperseded implements replication.Listener. A voter that has a successor's write
// ignores an expelled owner, so a dirty record gets here only after a loss of disks.
func (r *Router) OnSuperseded(key string, sequence uint64) {
	if record := r.records[key]; record != nil && record.GetLogged().Version.Sequence == sequence {
		r.releaseEntries(record, record.GetLogged().Version)
	}
	r.Listener.OnSuperseded(key, sequence)
}

// HandleAppendReply takes the shard's part of a holder's reply.
func (r *Router) HandleAppendReply(from clustermap.Incarnation, reply *ownerlog.AppendReply) {
	r.appender.HandleReply(from, reply)
}

// logListener implements ownerlog.AppendListener.
type logListener struct{ router *Router }

func (l logListener) OnLogged(key string, version versioned.Version) {
	l.router.Listener.OnCommitted(key, version)
}

func (l logListener) BypassWrite(key string) { l.router.Flush(key) }

// bypassStalledLog sends the writes in flight to the voters too, in rounds (L3). The later the
// voters answer, the more writes share a round's packets or commit in the log before it.
func (r *Router) bypassStalledLog(now time.Duration) {
	if r.appender.IsStalled() && now >= r.nextBypassAt {
		r.nextBypassAt = now + min(r.client.GetPromptLatency()/2, r.logConfig.RetryInterval)
		r.appender.BypassBatches()
	}
}

// HasOpenBatch reports whether SendBatch has anything to send.
func (r *Router) HasOpenBatch() bool { return r.appender.HasOpenBatch() }

// SendBatch sends the open batch, if there is one. ownerlog.Sequencer says when that is due.
func (r *Router) SendBatch() {
	if now := r.host.Now().Monotonic; r.HasOpenBatch() {
		r.appender.SendBatch(now)
		r.bypassStalledLog(now)
	}
}

// Tick detects late holders, and flushes the records that are due.
func (r *Router) Tick() {
	if !r.appender.HasLogs() {
		return
	}
	now := r.host.Now().Monotonic
	r.appender.Tick(now, r.client.GetPromptLatency())
	r.bypassStalledLog(now)
	r.flushDueGroups(now)
	r.appender.RepeatOldEntries(now)
	if now >= r.nextBlockedCheckAt {
		r.logBlockedRequests()
	}
}

// ListObsoleteLogs returns the closed logs that the leader may remove (L7).
func (r *Router) ListObsoleteLogs() []clustermap.LogID { return r.appender.ListObsoleteLogs() }

// Stats returns the current counters.
func (r *Router) Stats() Stats {
	stats := r.stats
	stats.AppenderStats, stats.DirtyRecords, stats.IsLogging = r.appender.Stats(), len(r.records), r.IsLogging()
	return stats
}
