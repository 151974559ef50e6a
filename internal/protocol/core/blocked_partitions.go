package core

// CountBlockedPartitions returns how many of the node's homes grant no record for lack of a tail (L10).
func (c *Core) CountBlockedPartitions() (blockedCount int) {
	c.visitOpenShards(func(plane *ownerPlane) { blockedCount += plane.shard.CountBlockedPartitions() })
	return blockedCount
}
