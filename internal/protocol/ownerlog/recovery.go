package ownerlog

import (
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// HintFunc runs an empty call on key (H12), and then calls done exactly once.
type HintFunc func(key string, done func(error))

// RecoveryHost is the environment of a Recovery.
type RecoveryHost interface {
	Host
	// HasConsumed reports whether peer has handled or lost every message that was
	// sent to it up to sentAt. If that is not known, the host finds out (B4).
	HasConsumed(peer clustermap.Incarnation, sentAt time.Duration) bool
}

// Recovery reports one shard's part of the tails that a node holds to the homes (L9), and gives each of
// their records an owner, after which the log can be removed (L12).
type Recovery struct {
	config     Config
	self       clustermap.Incarnation
	clusterMap *clustermap.Map
	host       RecoveryHost
	zoneRule   clustermap.ZoneRule
	hint       HintFunc
	decoded    *decodedTails
	logs       []*recoveringLog
	// invalidLogs are those whose tail on this node does not decode. Another holder must report them.
	invalidLogs []clustermap.LogID
}

type recoveringLog struct {
	id      clustermap.LogID
	records map[clustermap.PartitionID][]TailRecord
	// homes has the node for which each partition's records have been queued.
	homes    []clustermap.Incarnation
	reports  []*homeReport
	lastPage uint64

	// unhintedKeys wait for hintsStartAt, or for a free slot.
	unhintedKeys []string
	hintsStartAt time.Duration
	// blockedKeys are unhinted keys whose voters have no quorum. One at a time gets a hint,
	// since an owner may answer without them.
	blockedKeys    []string
	hasBlockedHint bool

	// unanswered has the partitions that still have unanswered keys.
	unanswered map[clustermap.PartitionID]*partitionProgress
	// obsoletePartitions is reported to the leader, and recomputed from nextProgressAt (L15).
	obsoletePartitions clustermap.PartitionSet
	nextProgressAt     time.Duration
}

type partitionProgress struct {
	keyCount int
	// isStuck is set once a hint has failed, or its key was found blocked.
	isStuck bool
}

// homeReport has the pages that one home has not acknowledged. Only the first is in flight.
type homeReport struct {
	home  clustermap.Incarnation
	pages []*TailReport
	// lastPageBytes is the size of the records in the last page.
	lastPageBytes int
	retries       backoff
	// sentAt is the monotonic time of the first page's last transmission.
	sentAt time.Duration
}

// NewRecovery returns the Recovery of incarnation self.
func NewRecovery(config Config, self clustermap.Incarnation, clusterMap *clustermap.Map, host RecoveryHost, hint HintFunc) *Recovery {
	return &Recovery{config: config, self: self, clusterMap: clusterMap, zoneRule: clusterMap.GetZoneRule(), host: host, hint: hint, decoded: &config.getSequencer().tails}
}

// InstallMap forgets the removed logs, and reports the others to any new homes.
func (r *Recovery) InstallMap(clusterMap *clustermap.Map) {
	r.clusterMap, r.zoneRule = clusterMap, clusterMap.GetZoneRule()
	r.logs = slices.DeleteFunc(r.logs, func(log *recoveringLog) bool { return clusterMap.FindLog(log.id) == nil })
	r.invalidLogs = slices.DeleteFunc(r.invalidLogs, func(id clustermap.LogID) bool { return clusterMap.FindLog(id) == nil })
	r.decoded.forgetRemovedLogs(clusterMap)
	for _, log := range r.logs {
		log.unhintedKeys, log.blockedKeys = append(log.unhintedKeys, log.blockedKeys...), nil
		r.startReports(log)
	}
}

// AddTails starts the recovery of those of tails that are new, and sealed in the installed map.
func (r *Recovery) AddTails(tails []Tail) {
	for _, tail := range tails {
		listed := r.clusterMap.FindLog(tail.Log)
		if listed == nil || !r.clusterMap.IsSealed(listed) || r.findLog(tail.Log) != nil || slices.Contains(r.invalidLogs, tail.Log) {
			continue
		}
		records, err := r.decoded.takePart(tail, r.config.Shard, r.clusterMap)
		if err != nil {
			r.invalidLogs = append(r.invalidLogs, tail.Log)
			r.config.Logger.Error("this node's copy of an owner log is invalid, so its records wait for another holder", "owner", tail.Log.Owner, "error", err)
			continue
		}
		log := &recoveringLog{
			id: tail.Log, records: map[clustermap.PartitionID][]TailRecord{},
			homes:        make([]clustermap.Incarnation, len(r.clusterMap.Partitions)),
			unanswered:   map[clustermap.PartitionID]*partitionProgress{},
			hintsStartAt: r.host.Now().Monotonic + r.computeHintDelay(listed),
		}
		for _, record := range records {
			partition := r.clusterMap.HashKey(record.Key)
			log.records[partition] = append(log.records[partition], record)
			log.unhintedKeys = append(log.unhintedKeys, record.Key)
		}
		for partition, records := range log.records {
			log.unanswered[partition] = &partitionProgress{keyCount: len(records)}
		}
		r.logs = append(r.logs, log)
		r.startReports(log)
	}
}

// computeHintDelay lets the takeovers go first, and then the holders in turn, since one suffices.
func (r *Recovery) computeHintDelay(log *clustermap.Log) time.Duration {
	delay := r.config.FlushInterval / 2
	for _, holder := range log.Holders {
		if member := r.clusterMap.FindMemberByName(holder.Name); member != nil && member.Incarnation < r.self {
			delay += r.config.MaxTimeout
		}
	}
	return delay
}

func (r *Recovery) findLog(id clustermap.LogID) *recoveringLog {
	for _, log := range r.logs {
		if log.id == id {
			return log
		}
	}
	return nil
}

// startReports sends the records of each partition whose home has changed.
func (r *Recovery) startReports(log *recoveringLog) {
	started := map[clustermap.Incarnation]*homeReport{}
	for index, partition := range r.clusterMap.Partitions {
		home := partition.Home
		if home == 0 || home == log.homes[index] || !r.config.Shard.HasPartition(clustermap.PartitionID(index)) {
			continue
		}
		report := started[home]
		if log.homes[index] = home; report == nil {
			report = &homeReport{home: home}
			started[home], log.reports = report, append(log.reports, report)
			log.addPage(report, r.config.Shard)
		}
		page := report.pages[len(report.pages)-1]
		for _, record := range log.records[clustermap.PartitionID(index)] {
			if report.lastPageBytes >= r.config.MaxMessageBytes {
				page = log.addPage(report, r.config.Shard)
			}
			page.Records = append(page.Records, record)
			report.lastPageBytes += len(record.Key) + len(record.Payload)
		}
		page.Partitions = append(page.Partitions, clustermap.PartitionID(index))
	}
	r.sendDuePages(log, r.host.Now().Monotonic)
}

func (l *recoveringLog) addPage(report *homeReport, shard sharding.Assignment) *TailReport {
	l.lastPage++
	page := &TailReport{TailReply: TailReply{Log: l.id, Page: shard.MakeID(l.lastPage)}}
	report.pages, report.lastPageBytes = append(report.pages, page), 0
	return page
}

func (r *Recovery) sendDuePages(log *recoveringLog, now time.Duration) {
	log.reports = slices.DeleteFunc(log.reports, func(report *homeReport) bool {
		return len(report.pages) == 0 || !r.clusterMap.IsMember(report.home)
	})
	for _, report := range log.reports {
		r.sendDuePage(report, now)
	}
}

// sendDuePage repeats no page that may still be queued (B4). Every home gets pages, so a holder that is late would add many to its backlog.
func (r *Recovery) sendDuePage(report *homeReport, now time.Duration) {
	isOverdue := report.retries != backoff{} && now >= report.retries.dueAt
	if isOverdue && !r.host.HasConsumed(report.home, report.sentAt) {
		return
	}
	if len(report.pages) > 0 && report.retries.fire(now, &r.config) {
		report.sentAt = now
		r.host.Send(report.home, wire.DataLane, report.pages[0])
	}
}

// HandleReply sends the page that follows an acknowledged one.
func (r *Recovery) HandleReply(reply *TailReply) {
	log := r.findLog(reply.Log)
	for index := 0; log != nil && index < len(log.reports); index++ {
		if report := log.reports[index]; len(report.pages) > 0 && report.pages[0].Page == reply.Page {
			report.pages, report.retries = report.pages[1:], backoff{}
			r.sendDuePage(report, r.host.Now().Monotonic)
		}
	}
}

// Tick repeats the pages that are overdue, and starts up to hintLimit hints.
func (r *Recovery) Tick(hintLimit int) {
	for _, log := range r.logs {
		now := r.host.Now().Monotonic
		if r.sendDuePages(log, now); now >= log.hintsStartAt {
			hintLimit -= r.startHints(log, hintLimit)
			r.updateObsoletePartitions(log, now)
		}
	}
}

func (r *Recovery) startHints(log *recoveringLog, limit int) (startedCount int) {
	// A hint may fail at once, which queues its key again.
	for remainingCount := len(log.unhintedKeys); remainingCount > 0 && startedCount < limit; remainingCount-- {
		key := log.unhintedKeys[0]
		log.unhintedKeys = log.unhintedKeys[1:]
		switch partition := r.clusterMap.HashKey(key); {
		case !r.clusterMap.IsLogInEffect(log.id, partition):
			log.recordAnswer(partition)
		case !r.clusterMap.CanCommit(r.zoneRule, r.clusterMap.Partitions[partition], r.clusterMap.IsWritable):
			log.blockedKeys, log.unanswered[partition].isStuck = append(log.blockedKeys, key), true
		default:
			r.startHint(log, key, func() {})
			startedCount++
		}
	}
	if len(log.blockedKeys) > 0 && !log.hasBlockedHint && startedCount < limit {
		key := log.blockedKeys[0]
		log.blockedKeys, log.hasBlockedHint = log.blockedKeys[1:], true
		r.startHint(log, key, func() { log.hasBlockedHint = false })
		startedCount++
	}
	return startedCount
}

func (r *Recovery) startHint(log *recoveringLog, key string, onEnd func()) {
	partition := r.clusterMap.HashKey(key)
	r.hint(key, func(err error) {
		if onEnd(); err != nil {
			log.unhintedKeys, log.unanswered[partition].isStuck = append(log.unhintedKeys, key), true
		} else {
			log.recordAnswer(partition)
		}
	})
}

func (l *recoveringLog) recordAnswer(partition clustermap.PartitionID) {
	if l.unanswered[partition].keyCount--; l.unanswered[partition].keyCount == 0 {
		delete(l.unanswered, partition)
	}
}

// updateObsoletePartitions waits until only stuck partitions remain, so an ordinary recovery changes the map once.
func (r *Recovery) updateObsoletePartitions(log *recoveringLog, now time.Duration) {
	if now < log.nextProgressAt {
		return
	}
	for _, progress := range log.unanswered {
		if !progress.isStuck {
			return
		}
	}
	log.nextProgressAt = now + r.config.MaxTimeout
	log.obsoletePartitions = clustermap.MakeComplementSet(len(r.clusterMap.Partitions), maps.Keys(log.unanswered))
}

// ListObsoleteLogs returns the sealed logs whose hints have all been answered (L12).
func (r *Recovery) ListObsoleteLogs() (ids []clustermap.LogID) {
	for _, log := range r.logs {
		if len(log.unanswered) == 0 {
			ids = append(ids, log.id)
		}
	}
	return ids
}

// ListPartlyObsoleteLogs returns the other sealed logs, if they have obsolete partitions that the map lacks (L15).
func (r *Recovery) ListPartlyObsoleteLogs() (logs []clustermap.PartlyObsoleteLog) {
	for _, log := range r.logs {
		if listed := r.clusterMap.FindLog(log.id).ObsoletePartitions; len(log.unanswered) > 0 && listed.Union(log.obsoletePartitions) != listed {
			logs = append(logs, clustermap.PartlyObsoleteLog{ID: log.id, Partitions: log.obsoletePartitions})
		}
	}
	return logs
}
