package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// maxLogsPerOwner bounds the map while an owner cannot empty its closed logs.
const maxLogsPerOwner = 4

// syncMarksPerRepair is how often the holders' sync marks enter the map in each Config.RepairInterval.
const syncMarksPerRepair = 10

// logPlanner lists, closes and removes owner logs during one leader term (L1, L7, L12).
type logPlanner struct {
	config  Config
	reports map[clustermap.Incarnation]*clustermap.LogReport
	// plannedEpoch needed no change, and no report has brought news since. It is 0 otherwise.
	plannedEpoch uint64
	batchEndsAt  time.Duration
	// slowHolders is the latest Input.SlowHolders.
	slowHolders []clustermap.Incarnation
	// nextSyncMarksAt is the earliest time for a change that only raises sync marks.
	nextSyncMarksAt time.Duration
}

func newLogPlanner(config Config) logPlanner {
	return logPlanner{config: config, reports: map[clustermap.Incarnation]*clustermap.LogReport{}}
}

func (p *logPlanner) recordReport(from clustermap.Incarnation, report *clustermap.LogReport) {
	previous := p.reports[from]
	if previous == nil || previous.LogEpoch != report.LogEpoch || previous.CanHold != report.CanHold || previous.SyncMark != report.SyncMark ||
		len(report.Obsolete)+len(report.Missing)+len(report.PartlyObsolete) > 0 {
		p.reports[from], p.plannedEpoch = new(*report), 0
	}
}

// plan adds the changes of logs to planned, which may be nil, and returns it or nil for
// no change. A holder is thus replaced in the change that expels or demotes it.
func (p *logPlanner) plan(current *clustermap.Map, planned *clustermap.Delta, input Input) *clustermap.Delta {
	if !slices.Equal(p.slowHolders, input.SlowHolders) {
		p.slowHolders, p.plannedEpoch = input.SlowHolders, 0
	}
	isDue := planned != nil || len(input.LostDisks) > 0 || p.plannedEpoch != current.Epoch && input.Now >= p.batchEndsAt
	if !isDue {
		return nil
	}
	p.plannedEpoch, p.batchEndsAt = current.Epoch, input.Now+p.config.BatchInterval
	maps.DeleteFunc(p.reports, func(from clustermap.Incarnation, _ *clustermap.LogReport) bool { return !current.IsMember(from) })
	if !current.MayHaveLogs() && !p.needsLogs(current) {
		return planned
	}
	delta := cmp.Or(planned, &clustermap.Delta{BaseEpoch: current.Epoch})
	draft := mustApply(current, delta)
	if needsLogs := p.needsLogs(draft); needsLogs != draft.MayHaveLogs() && len(draft.Logs) == 0 {
		if delta.Settings = new(draft.Settings); needsLogs {
			delta.Settings.LogEpoch = draft.Epoch
		} else {
			delta.Settings.LogEpoch = 0
		}
	} else {
		p.planLogs(draft, delta, input.LostDisks, draft.Settings.LeaderlessEpoch != current.Settings.LeaderlessEpoch)
		p.planSyncMarks(draft, delta, input.Now)
	}
	if planned == nil && delta.Settings == nil && len(delta.Logs)+len(delta.RemovedLogs) == 0 {
		return nil
	}
	p.plannedEpoch = 0
	return delta
}

// needsLogs reports whether any member should have a log. An ephemeral one always should (L16).
func (p *logPlanner) needsLogs(m *clustermap.Map) bool {
	return (p.needsStableLogs(m) || m.CountStableMembers() < len(m.Members)) && m.Settings.AwaitedBackup == "" && isPlaced(m)
}

// computeKeptLogMemberCount returns a third less than minMemberCount, so that the loss of one zone in three changes nothing.
func computeKeptLogMemberCount(minMemberCount int) int { return minMemberCount - minMemberCount/3 }

func (p *logPlanner) needsStableLogs(m *clustermap.Map) bool {
	minMemberCount := p.config.MinLogMemberCount
	if m.MayHaveLogs() {
		minMemberCount = computeKeptLogMemberCount(minMemberCount)
	}
	return m.CountStableMembers() >= minMemberCount
}

// isAnnounced reports whether every member and every voter knows that the cluster may have
// logs. A scan whose map has none can then trust its voters' replies (L13).
func (p *logPlanner) isAnnounced(draft *clustermap.Map) bool {
	isUninformed := func(incarnation clustermap.Incarnation) bool {
		return p.reports[incarnation] == nil || p.reports[incarnation].LogEpoch != draft.Settings.LogEpoch
	}
	return len(draft.Logs) > 0 ||
		!slices.ContainsFunc(draft.Members, func(member clustermap.Member) bool { return isUninformed(member.Incarnation) }) &&
			!slices.ContainsFunc(draft.Partitions, func(partition *clustermap.Partition) bool {
				for replica := range partition.ListReplicas() {
					if isUninformed(replica.Incarnation) {
						return true
					}
				}
				return false
			})
}

func (p *logPlanner) planLogs(draft *clustermap.Map, delta *clustermap.Delta, lostDisks []string, areMarksOverdue bool) {
	var chosen holderChoices
	if p.needsLogs(draft) && p.isAnnounced(draft) {
		chosen = chooseHolders(draft, p.listCandidates(draft), p.needsStableLogs(draft))
	}
	isObsolete, obsoletePartitions := map[clustermap.LogID]bool{}, map[clustermap.LogID]clustermap.PartitionSet{}
	for _, report := range p.reports {
		for _, id := range report.Obsolete {
			isObsolete[id] = true
		}
		for _, log := range report.PartlyObsolete {
			obsoletePartitions[log.ID] = obsoletePartitions[log.ID].Union(log.Partitions)
		}
	}
	for _, log := range draft.Logs {
		revised := p.reviseHolders(draft, log, lostDisks)
		for index := range revised.Holders {
			revised.Holders[index].IsOverdue = revised.Holders[index].IsOverdue || areMarksOverdue
		}
		if revised.IsClosed = log.IsClosed || !chosen.matches(&log); !revised.IsClosed {
			delete(chosen, log.ID.Owner)
		}
		revised.ObsoletePartitions = log.ObsoletePartitions.Union(obsoletePartitions[log.ID])
		hasDisk := slices.ContainsFunc(revised.Holders, func(holder clustermap.Replica) bool { return !holder.DiskLost })
		if isObsolete[log.ID] || !hasDisk && draft.IsSealed(&log) {
			delta.RemovedLogs = append(delta.RemovedLogs, log.ID)
		} else if revised.IsClosed != log.IsClosed || revised.ObsoletePartitions != log.ObsoletePartitions || !slices.Equal(revised.Holders, log.Holders) {
			delta.Logs = append(delta.Logs, revised)
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(chosen)) {
		if len(draft.ListLogs(owner)) < maxLogsPerOwner {
			delta.Logs = append(delta.Logs, chosen.makeLog(clustermap.LogID{Owner: owner, Epoch: draft.Epoch}))
		}
	}
}

// planSyncMarks gives the logs that delta changes, and periodically all others, the latest marks
// of their holders. The disk of a holder is known to be old if it lacks its mark (L8).
func (p *logPlanner) planSyncMarks(draft *clustermap.Map, delta *clustermap.Delta, now time.Duration) {
	// A new leader has no reports yet.
	marks := map[clustermap.Incarnation]uint64{}
	for _, log := range draft.Logs {
		for _, holder := range log.Holders {
			marks[holder.Incarnation] = max(marks[holder.Incarnation], holder.SyncMark)
		}
	}
	for incarnation, report := range p.reports {
		marks[incarnation] = max(marks[incarnation], report.SyncMark)
	}
	if now >= p.nextSyncMarksAt {
		for _, log := range draft.Logs {
			isChanged := slices.Contains(delta.RemovedLogs, log.ID) || slices.ContainsFunc(delta.Logs, func(changed clustermap.Log) bool { return changed.ID == log.ID })
			if !isChanged && slices.ContainsFunc(log.Holders, func(holder clustermap.Replica) bool { return holder.SyncMark < marks[holder.Incarnation] }) {
				log.Holders = slices.Clone(log.Holders)
				delta.Logs, p.nextSyncMarksAt = append(delta.Logs, log), now+p.config.RepairInterval/syncMarksPerRepair
			}
		}
	}
	for _, log := range delta.Logs {
		for index := range log.Holders {
			holder := &log.Holders[index]
			holder.SyncMark, holder.IsOverdue = marks[holder.Incarnation], holder.IsOverdue && p.reports[holder.Incarnation] == nil
		}
	}
}

// listCandidates returns the members on which others' writes may depend. As in a partition (R20),
// a member that delays only some writes is one if its zone is needed.
func (p *logPlanner) listCandidates(draft *clustermap.Map) (candidates []*clustermap.Member) {
	// A new leader has no reports yet, but a holder has stored its incarnation.
	isHolder := map[clustermap.Incarnation]bool{}
	for _, log := range draft.Logs {
		for _, holder := range log.Holders {
			isHolder[holder.Incarnation] = true
		}
	}
	var demoted []*clustermap.Member
	for member := range draft.ListStableMembers() {
		switch report := p.reports[member.Incarnation]; {
		case !isHolder[member.Incarnation] && (report == nil || !report.CanHold):
		case canJoinSet(member):
			candidates = append(candidates, member)
		case canKeepReplicas(member) && !isSlow(member.Demotion):
			demoted = append(demoted, member)
		}
	}
	if countMemberZones(candidates) >= replicaCount {
		return p.removeSlowHolders(draft, candidates)
	}
	return append(candidates, slices.DeleteFunc(demoted, func(member *clustermap.Member) bool { return hasZone(candidates, member.Zone) })...)
}

// removeSlowHolders leaves the logs on at least half of the stable members, and on half of those of each zone that
// every log needs. No holder thus gets more than twice its share, and no log loses a zone (D13).
func (p *logPlanner) removeSlowHolders(draft *clustermap.Map, candidates []*clustermap.Member) []*clustermap.Member {
	for _, incarnation := range p.slowHolders {
		slow := draft.FindMember(incarnation)
		if !slices.Contains(candidates, slow) {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(candidates), func(member *clustermap.Member) bool { return member == slow })
		zoneSize, remainingCount := 0, 0
		for member := range draft.ListStableMembers() {
			if member.Zone == slow.Zone {
				if zoneSize++; slices.Contains(others, member) {
					remainingCount++
				}
			}
		}
		otherZoneCount := countMemberZones(others) - min(remainingCount, 1)
		if 2*len(others) >= draft.CountStableMembers() && (2*remainingCount >= zoneSize || otherZoneCount >= replicaCount) {
			candidates = others
		}
	}
	return candidates
}

// reviseHolders returns log with the disks marked that are declared lost, or block its recovery (L8).
func (p *logPlanner) reviseHolders(draft *clustermap.Map, log clustermap.Log, lostDisks []string) clustermap.Log {
	log.Holders = slices.Clone(log.Holders)
	for index := range log.Holders {
		holder := &log.Holders[index]
		if draft.IsMember(holder.Incarnation) {
			continue
		}
		holder.DiskLost = draft.IsLostAfterDeclaration(*holder, log.Holders, lostDisks)
		if member := draft.FindMemberByName(holder.Name); member != nil {
			if report := p.reports[member.Incarnation]; report != nil && slices.Contains(report.Missing, log.ID) {
				holder.EmptyIncarnation = member.Incarnation
			}
		}
	}
	return log
}
