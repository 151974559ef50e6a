package ownership

import (
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/clustermap"
)

// This file removes directory entries that name no real owner (O11).

// auditor paces the audit, which visits one directory at a time.
type auditor struct {
	lastRunAt     time.Duration
	nextPartition clustermap.PartitionID
}

func (l *Layer) auditDirectories() {
	if len(l.directories) == 0 || l.now.Monotonic-l.auditor.lastRunAt < l.config.AuditInterval/time.Duration(len(l.directories)) {
		return
	}
	l.auditor.lastRunAt = l.now.Monotonic
	var d *directory
	for d == nil {
		d = l.directories[l.auditor.nextPartition]
		l.auditor.nextPartition = (l.auditor.nextPartition + 1) % clustermap.PartitionID(len(l.clusterMap.Partitions))
	}
	claims := claimsByNode{}
	for key, listed := range d.listings.all() {
		if l.clusterMap.IsMember(listed.owner) {
			claims[listed.owner] = append(claims[listed.owner], listed.makeClaim(key))
		} else {
			d.removeListing(key)
		}
	}
	claims.visitChunks(l.config.MaxKeysPerMessage, func(owner clustermap.Incarnation, chunk []claim) {
		l.host.Send(owner, &audit{Claims: chunk})
	})
}

func (l *Layer) handleAudit(message *audit) {
	absent := slices.DeleteFunc(message.Claims, func(named claim) bool {
		return l.findEntry(named.Key) != nil || l.findOutstanding(named.Key, named.LookupID) != nil
	})
	l.sendDisowns(absent...)
}

// sendDisowns tells the homes that this node does not hold the given records.
func (l *Layer) sendDisowns(absent ...claim) {
	if len(absent) == 0 {
		return
	}
	claims := claimsByNode{}
	for _, named := range absent {
		if home := l.findPartition(named.Key).Home; home != 0 {
			claims[home] = append(claims[home], named)
		}
	}
	claims.visitChunks(l.config.MaxKeysPerMessage, func(home clustermap.Incarnation, chunk []claim) {
		l.host.Send(home, &disown{Claims: chunk})
	})
}

func (l *Layer) handleDisown(from clustermap.Incarnation, message *disown) {
	for _, named := range message.Claims {
		d := l.findDirectory(named.Key)
		if d == nil {
			continue
		}
		if listed := d.listings.get(named.Key); listed.owner == from && listed.sequence == named.Sequence {
			d.removeListing(named.Key)
		}
	}
}

// removeListing makes key unowned, unless a transfer is in flight: the owner
// may then be gone because it has handed over.
func (d *directory) removeListing(key string) {
	if d.findTransfer(key) == nil {
		d.listings.remove(key)
	}
}

// claimsByNode groups claims by the node to which they will be sent.
type claimsByNode map[clustermap.Incarnation][]claim

func (c claimsByNode) visitChunks(chunkSize int, visit func(clustermap.Incarnation, []claim)) {
	for _, node := range slices.Sorted(maps.Keys(c)) {
		for chunk := range slices.Chunk(c[node], chunkSize) {
			visit(node, chunk)
		}
	}
}
