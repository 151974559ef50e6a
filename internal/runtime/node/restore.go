package node

// EvictRecords frees the memory of those of keys that the node owns and that
// nobody uses. Their copies remain on the voters.
func (n *Node) EvictRecords(keys []string) {
	n.core.EvictRecords(keys)
	n.Flush()
}
