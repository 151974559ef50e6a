package core

// IsAtMemoryLimit reports whether the node takes no new records. Unlike Stats, it takes constant time.
func (c *Core) IsAtMemoryLimit() bool {
	c.owner.mutex.Lock()
	defer c.owner.mutex.Unlock()
	return c.owner.shard != nil && c.owner.shared.IsAtMemoryLimit()
}
