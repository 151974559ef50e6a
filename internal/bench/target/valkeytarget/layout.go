package valkeytarget

import (
	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/peer"
)

const slotCount = 16384

// server is the position of one valkey-server process.
type server struct {
	node int
	// portOffset is that of the client port. The cluster bus port follows it.
	portOffset int
	address    string
}

// placeServers returns the servers of each shard, its first primary first.
func placeServers(plan *target.Plan, s *settings) [][]server {
	placement := peer.NewPlacement(plan.Workload)
	shards := make([][]server, s.shardCount)
	shardNodes := make([][]int, s.shardCount)
	for range 1 + s.replicaCount {
		for index := range shards {
			node, localIndex := placement.AddServer(shardNodes[index], maxServersPerNode)
			offset := localIndex * portsPerServer
			shards[index] = append(shards[index], server{node: node, portOffset: offset, address: plan.GetAddress(node, offset)})
			shardNodes[index] = append(shardNodes[index], node)
		}
	}
	return shards
}

// getFirstSlot returns the lowest slot that findShard maps to shardIndex.
func getFirstSlot(shardIndex, shardCount int) int {
	return (shardIndex*slotCount + shardCount - 1) / shardCount
}

func findShard(key string, shardCount int) int { return computeSlot(key) * shardCount / slotCount }

// computeSlot is CRC-16/XMODEM modulo slotCount. The benchmark's keys have no hash tags.
func computeSlot(key string) int {
	var checksum uint16
	for index := range len(key) {
		mixed := checksum>>8 ^ uint16(key[index])
		mixed ^= mixed >> 4
		checksum = checksum<<8 ^ mixed<<12 ^ mixed<<5 ^ mixed
	}
	return int(checksum) % slotCount
}
