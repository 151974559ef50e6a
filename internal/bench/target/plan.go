package target

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/bench/workload"
)

// PortsPerNode is the number of consecutive ports reserved for each node.
const PortsPerNode = 4

// Machine is one host of a benchmark.
type Machine struct {
	Host string
	// Port serves the exchange between machines. The nodes' ports follow it.
	Port int
}

// Plan is what runners and workers know about a run before it starts.
type Plan struct {
	Workload *workload.Workload
	// Target, Interface and Durability are the values of the command's flags.
	Target, Interface, Durability string
	// Options holds the values of --target-option. Deploy refuses unknown names.
	Options  map[string]string
	Machines []Machine
	// FirstNodeMachine is the index of the first machine that runs nodes: 0, or 1
	// if the first machine only coordinates the run.
	FirstNodeMachine int
	// MachineIndex is the index of this machine in Machines.
	MachineIndex int
	// ListenHost is the host on which this machine's processes listen.
	ListenHost string
	// DataDirectory contains the data directories of this machine's nodes.
	DataDirectory string
	// CredentialsDirectory has the same contents on every machine.
	CredentialsDirectory string
	// IsResumed is set if this machine rejoins a run after it was killed.
	IsResumed bool
}

// FindMachine returns the index of the machine that runs node. Zones and machines
// are paired in rotation, so a machine has several zones or a zone has several
// machines. In the second case, the zone's nodes rotate over its machines.
func (p *Plan) FindMachine(node int) int {
	zone, indexInZone := node/p.Workload.NodesPerZone, node%p.Workload.NodesPerZone
	zoneCount, machineCount := p.Workload.CountZones(), p.CountNodeMachines()
	if machineCount <= zoneCount {
		return p.FirstNodeMachine + zone%machineCount
	}
	zone %= zoneCount // added zones share the machines of the first ones
	machinesInZone := (machineCount - zone + zoneCount - 1) / zoneCount
	return p.FirstNodeMachine + zone + indexInZone%machinesInZone*zoneCount
}

// CountNodeMachines returns the number of machines that run nodes.
func (p *Plan) CountNodeMachines() int { return len(p.Machines) - p.FirstNodeMachine }

// ListNodes returns the nodes of a machine, including those that events add.
func (p *Plan) ListNodes(machine int) []int {
	var nodes []int
	for node := range p.Workload.CountAllNodes() {
		if p.FindMachine(node) == machine {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GetPort returns one of the ports of node. offset is below PortsPerNode.
func (p *Plan) GetPort(node, offset int) int {
	machine, localIndex := p.FindMachine(node), 0
	for earlier := range node {
		if p.FindMachine(earlier) == machine {
			localIndex++
		}
	}
	return p.Machines[machine].Port + 1 + localIndex*PortsPerNode + offset
}

// GetAddress returns the host:port at which others reach a port of node.
func (p *Plan) GetAddress(node, offset int) string {
	return net.JoinHostPort(p.Machines[p.FindMachine(node)].Host, strconv.Itoa(p.GetPort(node, offset)))
}

// GetListenAddress returns the host:port on which node listens for GetAddress.
func (p *Plan) GetListenAddress(node, offset int) string {
	return net.JoinHostPort(p.ListenHost, strconv.Itoa(p.GetPort(node, offset)))
}

// GetNodeDirectory returns the directory that a kill event keeps, wipes or reverts.
func (p *Plan) GetNodeDirectory(node int) string {
	return filepath.Join(p.DataDirectory, FormatNodeName(node))
}

// FormatNodeName returns the name of node.
func FormatNodeName(node int) string { return fmt.Sprintf("node-%d", node) }

// Homes holds the home node of each partition, or -1.
type Homes []int

// FindHome returns the home node of key. It hashes as clustermap.Map.HashKey does.
func (h Homes) FindHome(key string) int { return h[xxh3.HashString(key)%uint64(len(h))] }
