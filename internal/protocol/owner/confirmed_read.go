package owner

import (
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// This file reads records for a caller that proves the ownership itself, with the read barrier (O24). It takes no lock.

// GetSelf returns the shard's incarnation.
func (shard *Shard) GetSelf() clustermap.Incarnation { return shard.self }

// ReadCommitted is ReadFenced or, if token is 0, ReadLocal, without the check of the lease.
func (shard *Shard) ReadCommitted(key string, token uint64) (record.Record, bool) {
	e := shard.entries.find(key)
	value, isRead := e.loadCommitted(token)
	if isRead {
		e.countUse()
	}
	return value, isRead
}

// CanReadCommitted reports whether ReadCommitted would succeed now, and counts no use.
func (shard *Shard) CanReadCommitted(key string, token uint64) bool {
	_, isRead := shard.entries.find(key).loadCommitted(token)
	return isRead
}

// loadCommitted accepts a nil entry.
func (e *entry) loadCommitted(token uint64) (record.Record, bool) {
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
