package core

// Prefetch makes the next reads of keys cheaper, and has no other effect.
func (c *Core) Prefetch(keys []string) {
	if shard := c.shards[0].published.Load(); shard != nil {
		shard.Prefetch(keys)
	}
}
