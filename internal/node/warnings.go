package node

import "github.com/roamkv/roamkv/internal/placement"

// ListWarnings describes the node's own problems for an operator.
func (n *Node) ListWarnings() []string {
	status, warnings := n.Status(), n.listIgnoredLimits()
	for _, err := range []error{status.FatalError, status.DiskError, status.DataPathError, status.LogError, status.JoinError} {
		if err != nil {
			warnings = append(warnings, err.Error())
		}
	}
	if err := n.addressError.Load(); err != nil {
		warnings = append(warnings, (*err).Error())
	}
	for _, name := range status.EmptyCoordinators {
		warnings = append(warnings, placement.DescribeEmptyDisk(name))
	}
	return warnings
}
