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
	e, value := shard.loadCommitted(key, token)
	if e != nil {
		e.countUse()
	}
	return value, e != nil
}

// CanReadCommitted reports whether ReadCommitted would succeed now, and counts no use.
func (shard *Shard) CanReadCommitted(key string, token uint64) bool {
	e, _ := shard.loadCommitted(key, token)
	return e != nil
}

func (shard *Shard) loadCommitted(key string, token uint64) (*entry, record.Record) {
	e := shard.entries.find(key)
	if e == nil {
		return nil, ""
	}
	value, isServed := e.readable.load()
	if !isServed || shard.closed.Load() || token != 0 && !e.hasHandle(token) {
		return nil, ""
	}
	if expiry := value.NextExpiry(); expiry != 0 && mayHaveExpired(expiry, shard.host.Now()) {
		return nil, ""
	}
	return e, value
}

// mayHaveExpired excludes a local read, because an expiry must commit as a write before anyone observes it.
func mayHaveExpired(expiry int64, now clock.Instant) bool {
	return expiry <= now.UnixMilli() || !now.IsSynchronized()
}
