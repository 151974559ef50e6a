package target

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

func TestZonesAndMachinesArePairedInRotation(t *testing.T) {
	for _, expected := range [][][]int{
		{{0, 1, 2, 3, 8, 9, 10, 11}, {4, 5, 6, 7}},
		{{0, 2}, {4, 6}, {8, 9, 10, 11}, {1, 3}, {5, 7}},
	} {
		plan := &Plan{Workload: &workload.Workload{Nodes: 12, NodesPerZone: 4}, Machines: make([]Machine, len(expected))}
		for machine, nodes := range expected {
			require.Equal(t, nodes, plan.ListNodes(machine))
			for localIndex, node := range nodes {
				require.Equal(t, 1+localIndex*PortsPerNode, plan.GetPort(node, 0))
			}
		}
	}
}
