package core

// Prefetch makes the next reads of keys cheaper, and has no other effect.
func (c *Core) Prefetch(keys []string) {
	if layer := c.owner.published.Load(); layer != nil {
		layer.Prefetch(keys)
	}
}
