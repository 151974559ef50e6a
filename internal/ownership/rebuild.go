package ownership

import (
	"cmp"
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/clustermap"
)

// This file rebuilds a partition's directory in a new home term (O8).

// mustReport reports whether member could own a record from an earlier term.
func (l *Layer) mustReport(member *clustermap.Member, partition *clustermap.Partition) bool {
	return member.JoinEpoch < partition.HomeEpoch && partition.HomeTerm > l.clusterMap.Settings.FirstHomeTerm
}

// resetDirectory discards the directory of an ended term (M4), and starts an
// empty one if this node is the new home.
func (l *Layer) resetDirectory(id clustermap.PartitionID) {
	if old := l.directories[id]; old != nil {
		for _, key := range slices.Sorted(maps.Keys(old.queues)) {
			queue := old.queues[key]
			for _, request := range queue.waiting {
				l.queuedBytes -= request.estimateSize()
			}
			if queue.transfer != nil {
				l.transfers.remove(queue.transfer)
			}
		}
		delete(l.directories, id)
	}
	partition := l.clusterMap.Partitions[id]
	if partition.Home != l.self {
		return
	}
	d := &directory{
		term:       partition.HomeTerm,
		queues:     map[string]*lookupQueue{},
		unreported: map[clustermap.Incarnation]uint32{},
	}
	for index := range l.clusterMap.Members {
		if member := &l.clusterMap.Members[index]; l.mustReport(member, partition) {
			d.unreported[member.Incarnation] = 0
		}
	}
	l.directories[id] = d
}

func (l *Layer) handleReport(from clustermap.Incarnation, message *report) {
	var ack reportAck
	for _, page := range message.Pages {
		d := l.directories[page.ID.Partition]
		if d == nil || d.term != page.ID.Term {
			continue
		}
		// A page applies once: its records may have moved on since.
		if nextIndex, isUnreported := d.unreported[from]; isUnreported && page.ID.Index == nextIndex {
			l.applyReportPage(d, from, page)
		}
		ack.Pages = append(ack.Pages, page.ID)
	}
	l.host.Send(from, &ack)
}

func (l *Layer) applyReportPage(d *directory, from clustermap.Incarnation, page reportPage) {
	for _, reported := range page.Claims {
		d.listings.put(reported.Key, listing{owner: from, sequence: reported.Sequence})
		l.serveQueue(d, reported.Key)
	}
	d.unreported[from]++
	if page.IsLast {
		l.markReported(d, from)
	}
}

func (l *Layer) markReported(d *directory, member clustermap.Incarnation) {
	delete(d.unreported, member)
	if len(d.unreported) > 0 {
		return
	}
	d.unreported = nil
	for _, key := range slices.Sorted(maps.Keys(d.queues)) {
		l.serveQueue(d, key)
	}
}

func (l *Layer) forgetUnreportedMembers() {
	for _, id := range slices.Sorted(maps.Keys(l.directories)) {
		d := l.directories[id]
		for member := range d.unreported {
			if !l.clusterMap.IsMember(member) {
				l.markReported(d, member)
			}
		}
	}
}

// pendingReport is the snapshot of this node's records in one partition that
// the new home has yet to acknowledge.
type pendingReport struct {
	nextPage pageID
	home     clustermap.Incarnation
	claims   []claim
	timer    retryTimer
}

// startReports takes the snapshots for the partitions whose term has changed.
func (l *Layer) startReports(changed []clustermap.PartitionID) {
	l.reports = slices.DeleteFunc(l.reports, func(pending *pendingReport) bool {
		return pending.nextPage.Term != l.clusterMap.Partitions[pending.nextPage.Partition].HomeTerm
	})
	self := l.clusterMap.FindMember(l.self)
	started := map[clustermap.PartitionID]*pendingReport{}
	for _, id := range changed {
		if partition := l.clusterMap.Partitions[id]; self != nil && partition.Home != 0 && l.mustReport(self, partition) {
			started[id] = &pendingReport{nextPage: pageID{Partition: id, Term: partition.HomeTerm}, home: partition.Home}
			l.reports = append(l.reports, started[id])
		}
	}
	if len(started) == 0 {
		return
	}
	for _, e := range l.entrySet {
		if pending := started[e.partition]; pending != nil {
			pending.claims = append(pending.claims, claim{Key: e.key, Sequence: e.sequence})
		}
	}
	slices.SortStableFunc(l.reports, func(a, b *pendingReport) int { return cmp.Compare(a.home, b.home) })
	l.sendDueReports()
}

// sendDueReports sends the next page of each report that is due. Reports are
// sorted by home, so that those for one home share a message.
func (l *Layer) sendDueReports() {
	var message report
	keyCount := 0
	for index, pending := range l.reports {
		if pending.timer.isDue(l.now.Monotonic, l.host, pending.home) {
			pending.timer.schedule(l.now.Monotonic, &l.config)
			count := min(len(pending.claims), l.config.MaxKeysPerMessage)
			message.Pages = append(message.Pages, reportPage{
				ID: pending.nextPage, Claims: pending.claims[:count], IsLast: count == len(pending.claims),
			})
			keyCount += count
		}
		isLastForHome := index+1 == len(l.reports) || l.reports[index+1].home != pending.home
		if len(message.Pages) > 0 && (isLastForHome || keyCount >= l.config.MaxKeysPerMessage) {
			l.host.Send(pending.home, &report{Pages: message.Pages})
			message.Pages, keyCount = nil, 0
		}
	}
}

func (l *Layer) handleReportAck(message *reportAck) {
	hasNextPage := false
	l.reports = slices.DeleteFunc(l.reports, func(pending *pendingReport) bool {
		if !slices.Contains(message.Pages, pending.nextPage) {
			return false
		}
		if len(pending.claims) <= l.config.MaxKeysPerMessage {
			return true
		}
		pending.claims = pending.claims[l.config.MaxKeysPerMessage:]
		pending.nextPage.Index++
		pending.timer, hasNextPage = retryTimer{}, true
		return false
	})
	if hasNextPage {
		l.sendDueReports()
	}
}
