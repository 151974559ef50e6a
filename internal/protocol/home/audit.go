package home

import (
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file removes directory entries that name no real owner (O11).

// auditor paces the audit, which visits one directory at a time.
type auditor struct {
	lastRunAt     time.Duration
	nextPartition clustermap.PartitionID
}

// AuditDirectories runs on each tick.
func (h *Home) AuditDirectories(now time.Duration) {
	h.now = now
	if len(h.directories) == 0 || h.now-h.auditor.lastRunAt < h.config.AuditInterval/time.Duration(len(h.directories)) {
		return
	}
	h.auditor.lastRunAt = h.now
	var d *directory
	for d == nil {
		d = h.directories[h.auditor.nextPartition]
		h.auditor.nextPartition = (h.auditor.nextPartition + 1) % clustermap.PartitionID(len(h.clusterMap.Partitions))
	}
	claims := claimsByNode{}
	for key, listed := range d.listings.all() {
		if h.clusterMap.IsMember(listed.owner) {
			claims[listed.owner] = append(claims[listed.owner], listed.makeClaim(key))
		} else if !h.awaitsTail(d, listed.owner) {
			h.removeListing(d, key, listed)
		}
	}
	claims.visitChunks(h.config.MaxKeysPerMessage, func(owner clustermap.Incarnation, chunk []lookup.Claim) {
		h.network.Send(owner, &lookup.Audit{Claims: chunk})
	})
}

func (h *Home) handleDisown(from clustermap.Incarnation, message *lookup.Disown) {
	for _, named := range message.Claims {
		d := h.findDirectory(named.Key)
		if d == nil {
			continue
		}
		if listed := d.listings.get(named.Key); listed.owner == from && listed.sequence == named.Sequence {
			h.removeListing(d, named.Key, listed)
		}
	}
}

// removeListing makes key unowned, unless a transfer is in flight: the owner
// may then be gone because it has handed over.
func (h *Home) removeListing(d *directory, key string, listed listing) {
	if d.findTransfer(key) == nil {
		d.hasForgottenGrant = d.hasForgottenGrant || h.clusterMap.Settings.GetTerm(listed.sequence) == d.term
		d.listings.remove(key)
	}
}

// claimsByNode groups claims by the node to which they will be sent.
type claimsByNode map[clustermap.Incarnation][]lookup.Claim

func (c claimsByNode) visitChunks(chunkSize int, visit func(clustermap.Incarnation, []lookup.Claim)) {
	for _, node := range slices.Sorted(maps.Keys(c)) {
		for chunk := range slices.Chunk(c[node], chunkSize) {
			visit(node, chunk)
		}
	}
}
