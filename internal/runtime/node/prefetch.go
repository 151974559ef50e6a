package node

// Prefetch makes the next reads of keys cheaper, and has no other effect.
func (n *Node) Prefetch(keys []string) { n.core.Prefetch(keys) }
