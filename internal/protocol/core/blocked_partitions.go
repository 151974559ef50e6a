package core

// CountBlockedPartitions returns how many of the node's homes grant no record for lack of a tail (L10).
func (c *Core) CountBlockedPartitions() int {
	c.owner.mutex.Lock()
	defer c.owner.mutex.Unlock()
	if c.owner.shard == nil {
		return 0
	}
	return c.owner.shard.CountBlockedPartitions()
}
