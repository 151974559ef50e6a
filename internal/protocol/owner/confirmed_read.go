package owner

import (
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// This file reads records for a caller that proves the ownership itself, with the read barrier (O24). It takes no lock.

// Reference leads to an owned record without a lookup of its key. It reads nothing once
// that record has left the node, even if it returns. The zero Reference has no record.
type Reference struct {
	entry *entry
	// token is that of the handle which the record must have, or 0.
	token uint64
}

// FindReference returns the record of key. Unless token is 0, its reads need the handle with that token.
func (shard *Shard) FindReference(key string, token uint64) Reference {
	return Reference{shard.entries.findConcurrently(key), token}
}

// GetReference returns the record of h, if that is current.
func (h *Handle) GetReference() Reference { return Reference{h.entry.Load(), h.token} }

// GetOwner returns the incarnation that owns the record, or 0 if there is no record, and its partition.
func (r Reference) GetOwner() (clustermap.Incarnation, clustermap.PartitionID) {
	if r.entry == nil {
		return 0, 0
	}
	return r.entry.shard.self, r.entry.partition
}

// ReadCommitted is Shard.ReadFenced or, without a token, Shard.ReadLocal, without the check of the lease.
func (r Reference) ReadCommitted() (record.Record, bool) {
	value, isRead := r.loadCommitted()
	if isRead {
		r.entry.countUse()
	}
	return value, isRead
}

// CanReadCommitted reports whether ReadCommitted would succeed now, and counts no use.
func (r Reference) CanReadCommitted() bool {
	_, isRead := r.loadCommitted()
	return isRead
}

func (r Reference) loadCommitted() (record.Record, bool) {
	e, token := r.entry, r.token
	if e == nil {
		return "", false
	}
	value, isServed := e.readable.load()
	if !isServed || e.shard.closed.Load() || token != 0 && !e.hasHandle(token) {
		return "", false
	}
	if expiry := value.NextExpiry(); expiry != 0 && mayHaveExpired(expiry, e.shard.host.Now()) {
		return "", false
	}
	return value, true
}

// mayHaveExpired excludes a local read, because an expiry must commit as a write before anyone observes it.
func mayHaveExpired(expiry int64, now clock.Instant) bool {
	return expiry <= now.UnixMilli() || !now.IsSynchronized()
}
