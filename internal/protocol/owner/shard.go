// Package owner decides which node owns each record, moves records between
// nodes and runs operations on them. It implements the rules of ownership.md
// and handles.md in docs/protocol, as a state machine without I/O.
//
// A Shard plays three roles for its partitions:
//
//   - As an origin, it looks up the records that its clients ask for and that
//     it does not own (taskTable, originTable, locator).
//   - As a home, it keeps their directories, through which every transfer passes (package home).
//   - As an owner, it holds records in memory (entryTable), runs operations on them (stepRunner,
//     package requestlog), commits the changes (pipeline.go) and hands the records over (handover.go).
//
// Handles outlast these roles (handleTable, sessionEditor, package session). What belongs to
// no partition is in Shared.
package owner

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/admission"
	"github.com/roamkv/roamkv/internal/protocol/events"
	"github.com/roamkv/roamkv/internal/protocol/home"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// Host connects the shard to its node.
type Host interface {
	clock.Clock
	lookup.Network
	// HasLease reports whether the lease is valid at now. It takes no lock.
	HasLease(now clock.Instant) bool
	// GetTimeline returns the absences and outages, as of a map at least as new as the shard's (H15, N6).
	GetTimeline() *presence.Timeline
}

// Replicator commits and loads records. In a node it is a commit.Router. It answers later,
// through the shard's OnCommitted, OnLoaded, OnConfirmed and OnSuperseded.
type Replicator interface {
	Commit(key string, base, copied versioned.Copy, source versioned.Source) (sentBytes int)
	// CanLog reports whether a commit of key does without the voters.
	CanLog(key string) bool
	// Flush reports whether the voters may lack a commit of key. If so, OnCommitted follows (L5).
	Flush(key string) (isDirty bool)
	// AfterFlush calls then once the voters have the committed version of key.
	AfterFlush(key string, version versioned.Version, then func())
	// Load reads no value if the voters have the version of kept, which may be nil (H26).
	// It reports whether the load waits for its replica set while those of another set do not (B18).
	Load(key string, sequence uint64, entries string, kept *versioned.Copy) (isDelayed bool)
	Confirm(key string, sequence, id uint64)
	Cancel(key string)
}

// Shard is the ownership state of one incarnation. Only ReadLocal, ReadFenced
// and the methods of Handle are safe for concurrent use.
type Shard struct {
	shardState
	replicator Replicator
	closed     atomic.Bool
	isInBatch  bool
	process    *Process
	memory     *memoryAccount

	// Requests.
	tasks     taskTable
	intake    intake
	origins   originTable
	locator   locator
	admitter  admitter
	scheduler *admission.Scheduler

	DeferredWrites DeferredWrites
	hints          hinter

	// Handles.
	handles       handleTable
	sessions      sessionEditor
	tokenReporter tokenReporter
	reclaims      reclaimer
	tickGaps      tickGaps
	// membershipSeenAt is when a lease or a quorum last showed that the node is a member.
	membershipSeenAt time.Duration

	home     *home.Home
	reporter *home.Reporter

	// Owner.
	entries        entryTable
	uses           useCounter
	pipelines      collections.IndexedSet[*pipeline]
	freePipelines  []*pipeline
	commitOrder    commitOrder
	pipelineTimers collections.TimerQueue[*pipeline]
	// awaitsTime is set if that of any pipeline may be.
	awaitsTime bool
	// batchedEntry sends no write until all of its waiting tasks have run.
	batchedEntry      *entry
	recentMisses      missCache
	steps             stepRunner
	work              workBudget
	sweeper           sweeper
	rewrites          rewriter
	lastForwardSerial map[forwardStream]uint64
	drain             *drain
}

// New returns a shard of incarnation self, whose first map is clusterMap.
// It continues the handles that the same shard of earlier incarnations has left in process.
func New(config Config, self clustermap.Incarnation, clusterMap *clustermap.Map, host Host, replicator Replicator, tails home.Tails, shared *Shared, process *Process) *Shard {
	shard := &Shard{
		shardState:        shardState{config: config, self: self, clusterMap: clustermap.New(clusterMap.Settings), host: host, shared: shared},
		replicator:        replicator,
		process:           process,
		memory:            &memoryAccount{maxBytes: config.MaxMemoryBytes, unverified: &process.unverified, used: sharedSum{total: &shared.usedBytes}, reserved: sharedSum{total: &shared.reservedBytes}},
		lastForwardSerial: map[forwardStream]uint64{},
	}
	shard.handles = handleTable{shardState: &shard.shardState, entries: &shard.entries, process: process, unverified: &process.unverified, memory: shard.memory}
	shard.reclaims = reclaimer{shardState: &shard.shardState, handles: &shard.handles, owner: shard}
	shard.reclaims.planReclaims(clusterMap, host.Now().Monotonic)
	shard.handles.sweep = newResumeSweep(shard.handles.unverified, host.Now().Monotonic-process.lastLeaseAt, shard.reclaims.getListingLimit())
	// One departure is that of the process's own last incarnation.
	if process.lastMap != nil && countDepartures(process.lastMap, clusterMap) > 1 {
		shard.handles.sweep.expeditePaced()
	}
	shard.tokenReporter.shardState, shard.scheduler = &shard.shardState, newScheduler(shard)
	homeConfig := config.getHomeConfig()
	homeConfig.AllocateSerial = shard.allocateID
	shard.home, shard.reporter = home.New(homeConfig, self, host, tails, host.Now().Monotonic), home.NewReporter(config.getHomeConfig(), self, host)
	shard.connectParts(shared.router)
	shard.InstallMap(clusterMap)
	shard.admitter.updateRateLimits()
	shard.sweeper.lastRunAt = shard.now.Monotonic
	shard.reclaims.sendReclaims()
	shared.unverifiedShards.Or(uint32(sharding.Set(0).With(config.Shard.Index, process.unverified.count() > 0)))
	return shard
}

// connectParts gives each part of the shard those that it depends on.
func (shard *Shard) connectParts(router *events.Router) {
	node := &shard.shardState
	shard.DeferredWrites = DeferredWrites{shard}
	shard.work = workBudget{shardState: node}
	shard.sessions = sessionEditor{
		shardState: node, handles: &shard.handles, router: router,
		timers: eventTimers{dueAt: map[string]int64{}, isHintQueued: map[string]bool{}}, stalls: stallTable{shardState: node},
	}
	shard.steps = stepRunner{shardState: node, memory: shard.memory, work: &shard.work, sessions: &shard.sessions}
	shard.sweeper = sweeper{shardState: node, steps: &shard.steps, entries: &shard.entries, memory: shard.memory, replicator: shard.replicator, reporter: shard.reporter, sessions: &shard.sessions, hints: &shard.hints, owner: shard}
	shard.rewrites = rewriter{shardState: node, entries: &shard.entries, pipelines: &shard.pipelines, replicator: shard.replicator, owner: shard}
	shard.tasks = taskTable{shardState: node, locates: map[uint64]*task{}, process: shard.process, stalls: &shard.sessions.stalls}
	shard.tasks.acquireSum.total, shard.tasks.otherSum.total = &node.shared.pendingAcquireBytes, &node.shared.pendingOtherBytes
	shard.admitter = admitter{shardState: node, scheduler: shard.scheduler, replicator: shard.replicator, entries: &shard.entries, unverified: &shard.process.unverified}
	shard.locator = locator{shardState: node, tasks: &shard.tasks, scheduler: shard.scheduler, replicator: shard.replicator, verifiedMembers: map[clustermap.Incarnation]bool{}}
	shard.origins = originTable{shardState: node, tasks: &shard.tasks, admitter: &shard.admitter, memory: shard.memory, handles: &shard.handles, owner: shard, byKey: map[string]*origin{}}
	shard.hints = hinter{shardState: node, tasks: &shard.tasks, origins: &shard.origins, admitter: &shard.admitter, owner: shard}
	shard.intake = intake{
		shardState: node, tasks: &shard.tasks, admitter: &shard.admitter, origins: &shard.origins,
		byKey: map[string]*waitingKey{}, unorderedAcquires: map[string]*waitingKey{},
	}
}

// beginCall starts a call into the shard, and reports whether the shard is open.
func (shard *Shard) beginCall() bool {
	if !shard.isInBatch {
		shard.now = shard.host.Now()
	}
	return !shard.closed.Load()
}

// BeginBatch makes the calls until FinishCalls share now. Their requests and messages must have
// arrived before it, so that it lies within each. Leases use a new reading.
func (shard *Shard) BeginBatch(now clock.Instant) { shard.now, shard.isInBatch = now, true }

// Receive handles a message from a current member.
func (shard *Shard) Receive(from clustermap.Incarnation, message wire.Message) {
	if !shard.beginCall() {
		return
	}
	switch message := message.(type) {
	case *lookup.Request, *lookup.TransferAnswer, *lookup.Report, *lookup.Disown, *lookup.Reclaim:
		shard.home.Receive(from, message, shard.now.Monotonic)
	case *lookup.Transfer:
		shard.handleTransfer(message)
	case *lookup.Handover:
		shard.handleHandover(from, message)
	case *tokenReport:
		shard.handles.handleTokenReport(message)
	case *lookup.ForwardedBatch:
		shard.handleForwardedBatch(from, message)
	case *lookup.Answer:
		shard.handleAnswer(message)
	case *lookup.ReportAck:
		shard.reporter.HandleReportAck(message, shard.now.Monotonic)
	case *lookup.ReclaimAnswer:
		shard.reclaims.handleAnswer(message)
	case *lookup.Audit:
		shard.handleAudit(message)
	case *holderQuery:
		shard.handleHolderQuery(from, message)
	case *holderAnswer:
		shard.locator.handleHolderAnswer(from, message)
	}
	shard.admitWaitingWork()
}

// InstallMap replaces the cluster map with a newer one.
func (shard *Shard) InstallMap(next *clustermap.Map) {
	if !shard.beginCall() {
		return
	}
	previous := shard.clusterMap
	if shard.clusterMap = next; next.Settings.FeedResetEpoch != previous.Settings.FeedResetEpoch {
		shard.closedTime = 0 // Cluster time may step back (F7).
	}
	shard.hasFullMember = slices.ContainsFunc(next.Members, hasFullDisk) && next.SharesDiskSpace()
	if len(previous.Members) > 0 && countDepartures(previous, next) > 0 {
		shard.handles.sweep.expeditePaced()
		shard.handles.sweep.expediteAfterDepartures(shard.host.GetTimeline())
	}
	if len(previous.Members) > 0 {
		shard.rewrites.markUnstoredEntries(previous)
	}
	var changed []clustermap.PartitionID
	for index, partition := range next.Partitions {
		if old := previous.Partitions[index]; partition != old && partition.HomeTerm != old.HomeTerm && shard.config.Shard.HasPartition(clustermap.PartitionID(index)) {
			changed = append(changed, clustermap.PartitionID(index))
		}
	}
	hasRemovals := false
	for _, member := range previous.Members {
		if !next.IsMember(member.Incarnation) {
			hasRemovals = true
			maps.DeleteFunc(shard.lastForwardSerial, func(stream forwardStream, _ uint64) bool { return stream.home == member.Incarnation })
			delete(shard.locator.verifiedMembers, member.Incarnation)
		}
	}
	// A log whose disks are all lost is removed without a tail.
	hasRemovedLog := slices.ContainsFunc(previous.ListSealedLogs(), func(log *clustermap.Log) bool { return next.FindLog(log.ID) == nil })
	shard.home.InstallMap(next, changed, shard.now.Monotonic)
	// The reports describe the moment of installation, so they come before
	// anything that could move a record.
	shard.reporter.InstallMap(next, changed, shard.listClaims, shard.now.Monotonic)
	if len(changed) == 0 && !hasRemovals && !hasRemovedLog {
		return
	}
	if next.Settings.GetOpeningTerm() != previous.Settings.GetOpeningTerm() {
		shard.retireStandbyRecords()
	}
	shard.cancelOldTransfers()
	if hasRemovals || hasRemovedLog {
		shard.home.ForgetRemovedMembers(shard.now.Monotonic)
	}
	shard.origins.restartLookups(hasRemovals)
	shard.scheduler.Unblock(func(admission.Work, admission.Class, admission.Peers) bool { return false })
	shard.admitWaitingWork()
}

// Tick fires timeouts and does a bounded amount of background work.
func (shard *Shard) Tick() {
	if !shard.beginCall() {
		return
	}
	shard.tickGaps.recordTick(shard.now.Monotonic, shard.config.MaxAcquireWait)
	shard.expireSlots()
	shard.tickTasks()
	shard.origins.tick()
	shard.intake.restartSkippedAcquires()
	shard.tickPipelines()
	shard.refillWorkBudget()
	shard.home.RetransmitTransfers(shard.now.Monotonic)
	shard.reporter.SendDueReports(shard.now.Monotonic)
	shard.home.AuditDirectories(shard.now.Monotonic)
	shard.rewrites.startRewrites()
	shard.sweeper.sweepEntries()
	shard.tickDrain()
	shard.tickHandles()
	shard.sessions.stalls.dropOldStalls()
	shard.startEventHints()
	shard.sweeper.startResultHints()
	shard.admitWaitingWork()
}
