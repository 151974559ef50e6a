package core

// IsAtMemoryLimit reports whether the node takes no new records. Unlike Stats, it takes constant time.
func (c *Core) IsAtMemoryLimit() bool {
	plane := c.lockShardOfPartition(0)
	defer plane.unlock()
	return plane.shard != nil && plane.shard.IsAtMemoryLimit()
}
