package node

// StartOnFileSystem lets tests inject faults into the data directory.
var StartOnFileSystem = startOnFileSystem

// SetControlHook sets Node.controlHook.
func (n *Node) SetControlHook(hook func()) { n.controlHook.Store(&hook) }
