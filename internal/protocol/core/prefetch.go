package core

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// Prefetch makes the next reads of keys cheaper, and has no other effect.
func (c *Core) Prefetch(keys []string) {
	var buffer [clientapi.MaxPrefetchKeys]*owner.Shard
	shards := buffer[:min(len(keys), len(buffer))]
	for index := range shards {
		shards[index] = c.findShardOfKey(keys[index]).published.Load()
	}
	owner.Prefetch(shards, keys[:len(shards)])
}
