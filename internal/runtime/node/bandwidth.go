package node

// SetBandwidthLimit injects a slow link. See transport.Transport.SetBandwidthLimit.
func (n *Node) SetBandwidthLimit(bytesPerSecond float64) {
	n.transport.SetBandwidthLimit(bytesPerSecond)
}
