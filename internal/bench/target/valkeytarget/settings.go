package valkeytarget

import (
	"errors"
	"flag"
	"math"
	"time"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/peer"
)

const (
	// A server needs a client port and a cluster bus port.
	portsPerServer    = 2
	maxServersPerNode = target.PortsPerNode / portsPerServer
	// minFailoverShardCount is the fewest primaries of which a majority survives a crash.
	minFailoverShardCount = 3
)

// settings are the values of --target-option. journal/measurements/peer-setup.md has the
// measurements behind the defaults.
type settings struct {
	shardCount, replicaCount int
	// readConnectionCount and writeConnectionCount are per worker and shard.
	readConnectionCount, writeConnectionCount int
	maxBatchSize                              int
	// A batchInterval of 4 ms saves about 40% of the CPU at light load, but quadruples
	// the median latency. It is 0 unless only CPU is compared.
	batchInterval     time.Duration
	ioThreadCount     int
	useNativeCommands bool
	nodeTimeout       time.Duration
}

func parseSettings(plan *target.Plan) (*settings, error) {
	load := plan.Workload
	maxServerCount := load.Nodes * maxServersPerNode
	// Without faults, Valkey avoids the cost of being ready for one.
	minShardCount, replicaCount, nodeTimeout := 1, 1, 15*time.Second
	if peer.HasFaults(load) {
		minShardCount, nodeTimeout = minFailoverShardCount, time.Second
		if maxServerCount >= 3*minShardCount {
			replicaCount = 2 // with one, no write is acknowledged until the server is back
		}
	}
	s := new(settings)
	known := flag.NewFlagSet("valkey", flag.ContinueOnError)
	known.IntVar(&s.shardCount, "shards", 0, "")
	known.IntVar(&s.replicaCount, "replicas", replicaCount, "")
	known.IntVar(&s.readConnectionCount, "read-connections", 1, "")
	known.IntVar(&s.writeConnectionCount, "write-connections", 1, "")
	known.IntVar(&s.maxBatchSize, "batch", peer.GetMaxBatchSize(plan, 1024), "")
	known.DurationVar(&s.batchInterval, "batch-interval", 0, "")
	known.IntVar(&s.ioThreadCount, "io-threads", 1, "")
	known.BoolVar(&s.useNativeCommands, "native", true, "")
	known.DurationVar(&s.nodeTimeout, "node-timeout", nodeTimeout, "")
	if err := peer.ApplyOptions(plan, known); err != nil {
		return nil, err
	}
	if err := peer.CheckRange("replicas", s.replicaCount, 1, min(4, maxServerCount-1)); err != nil {
		return nil, err
	}
	maxShardCount := maxServerCount / (1 + s.replicaCount)
	if _, isSet := plan.Options["shards"]; !isSet {
		s.shardCount = min(max(minShardCount, estimateShardCount(plan)), maxShardCount)
	}
	return s, errors.Join(
		peer.CheckRange("shards", s.shardCount, 1, maxShardCount),
		peer.CheckRange("read-connections", s.readConnectionCount, 1, 64),
		peer.CheckRange("write-connections", s.writeConnectionCount, 1, 64),
		peer.CheckRange("batch", s.maxBatchSize, 1, 1024),
		peer.CheckRange("batch-interval (ms)", int(s.batchInterval.Milliseconds()), 0, 100),
		peer.CheckRange("io-threads", s.ioThreadCount, 1, 64),
		peer.CheckRange("node-timeout (ms)", int(s.nodeTimeout.Milliseconds()), 100, 60_000),
	)
}

// estimateShardCount returns few shards, because larger batches cost less CPU, but
// enough to sustain the offered rate. A shard's only thread also waits for fsync.
func estimateShardCount(plan *target.Plan) int {
	const opsPerDiskShard, opsPerMemoryShard = 25_000, 75_000
	rate := plan.Workload.OpsPerSecond + plan.Workload.GetPeakStormRate()
	if plan.Durability == "disk" {
		return int(math.Ceil(rate / opsPerDiskShard))
	}
	return 1 + int(math.Round(rate/opsPerMemoryShard))
}
