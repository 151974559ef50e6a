package node

// GetEpoch returns the epoch of the newest map, or 0 before the first.
func (n *Node) GetEpoch() uint64 {
	if current := n.core.Map(); current != nil {
		return current.Epoch
	}
	return 0
}

// publishNewMap wakes the data loop, which installs the map, and those who wait for it.
func (n *Node) publishNewMap() {
	if n.core.HasUninstalledMap() {
		n.markActive()
		n.dataSignal.Raise()
	}
	if epoch := n.GetEpoch(); n.publishedEpoch.Swap(epoch) != epoch {
		n.mapChanges.Notify()
	}
}
