package home

import (
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file rebuilds a partition's directory in a new home term (O8).

// resetDirectory discards the directory of an ended term (M4), and starts an
// empty one if this node is the new home.
func (h *Home) resetDirectory(id clustermap.PartitionID) {
	if old := h.directories[id]; old != nil {
		for _, key := range slices.Sorted(maps.Keys(old.queues)) {
			queue := old.queues[key]
			for _, request := range queue.waiting {
				h.queuedBytes -= request.estimateSize()
			}
			if queue.transfer != nil {
				h.transfers.Remove(queue.transfer)
			}
		}
		delete(h.directories, id)
		h.endingTerms = slices.DeleteFunc(slices.Clone(h.endingTerms), func(ending clustermap.HomeTermID) bool { return ending.Partition == id })
	}
	partition := h.clusterMap.Partitions[id]
	if partition.Home != h.self {
		return
	}
	d := &directory{
		partition:     id,
		term:          partition.HomeTerm,
		lastLookupIDs: map[clustermap.Incarnation]uint64{},
		queues:        map[string]*lookupQueue{},
		unreported:    map[clustermap.Incarnation]uint32{},
	}
	for index := range h.clusterMap.Members {
		if member := &h.clusterMap.Members[index]; mustReport(h.clusterMap, member, partition) {
			d.unreported[member.Incarnation] = 0
		}
	}
	for _, log := range h.clusterMap.ListSealedLogs() {
		d.unlistedOwners = append(d.unlistedOwners, log.ID.Owner)
	}
	h.directories[id], h.rebuildStartedAt = d, h.now
}

func (h *Home) handleReport(from clustermap.Incarnation, message *lookup.Report) {
	var ack lookup.ReportAck
	wasRebuilding := h.isRebuilding()
	for _, page := range message.Pages {
		d := h.directories[page.ID.Partition]
		if d == nil || d.term != page.ID.Term {
			continue
		}
		// A page applies once: its records may have moved on since.
		if nextIndex, isUnreported := d.unreported[from]; isUnreported && page.ID.Index == nextIndex {
			h.applyReportPage(d, from, page)
		}
		ack.Pages = append(ack.Pages, page.ID)
	}
	h.network.Send(from, &ack)
	if wasRebuilding && !h.isRebuilding() {
		h.config.Logger.Info("directories rebuilt", "epoch", h.clusterMap.Epoch, "duration", h.now-h.rebuildStartedAt,
			"last_reporter", h.clusterMap.FindMember(from).Name)
	}
}

func (h *Home) isRebuilding() bool {
	for _, d := range h.directories {
		if len(d.unreported) > 0 {
			return true
		}
	}
	return false
}

func (h *Home) applyReportPage(d *directory, from clustermap.Incarnation, page lookup.ReportPage) {
	for _, reported := range page.Claims {
		d.listings.put(reported.Key, listing{owner: from, sequence: reported.Sequence})
		h.serveQueue(d, reported.Key)
	}
	d.unreported[from]++
	if page.IsLast {
		h.markReported(d, from)
	}
}

func (h *Home) markReported(d *directory, member clustermap.Incarnation) {
	delete(d.unreported, member)
	if len(d.unreported) > 0 {
		return
	}
	d.unreported = nil
	h.serveQueues(d)
}

func (h *Home) serveQueues(d *directory) {
	for _, key := range slices.Sorted(maps.Keys(d.queues)) {
		h.serveQueue(d, key)
	}
}

func (h *Home) forgetUnreportedMembers() {
	for _, d := range h.directories {
		for member := range d.unreported {
			if !h.clusterMap.IsMember(member) {
				d.unlistedOwners = append(d.unlistedOwners, member)
				delete(d.unreported, member)
			}
		}
	}
}

// mustReport reports whether member could own a record from an earlier term.
func mustReport(clusterMap *clustermap.Map, member *clustermap.Member, partition *clustermap.Partition) bool {
	return member.JoinEpoch < partition.HomeEpoch && partition.HomeTerm > clusterMap.Settings.FirstHomeTerm
}
