package node

import (
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// A node's resident memory is about three times that of its records. The default limit therefore
// leaves over half of the memory to the application, to the page cache and to other nodes.
const (
	memoryLimitDivisor = 8
	// Up to smallMemoryLimitBytes a node may use most of a small host.
	smallMemoryLimitDivisor = 4
	smallMemoryLimitBytes   = 1 << 30
	// maxDefaultMemoryLimitBytes holds about five million records of 1 KB. A larger host probably runs several nodes.
	maxDefaultMemoryLimitBytes = 8 << 30
)

// computeDefaultMemoryLimit returns the default of Config.MaxMemoryBytes for availableBytes, which is 0 if unknown.
func computeDefaultMemoryLimit(availableBytes int64) int64 {
	if availableBytes == 0 {
		return smallMemoryLimitBytes
	}
	smallLimit := min(availableBytes/smallMemoryLimitDivisor, smallMemoryLimitBytes)
	return min(max(availableBytes/memoryLimitDivisor, smallLimit), maxDefaultMemoryLimitBytes)
}

// readAvailableMemory returns the least of the host's memory, the cgroup's limit and GOMEMLIMIT, or 0 if none is known.
func readAvailableMemory() int64 {
	readRuntimeLimit := func() (uint64, error) { return uint64(debug.SetMemoryLimit(-1)), nil }
	return findLowestLimit(memlimit.FromSystem, memlimit.FromCgroup, readRuntimeLimit)
}

func findLowestLimit(providers ...memlimit.Provider) (lowestBytes int64) {
	const unlimitedBytes = 1 << 62
	for _, provider := range providers {
		if limit, err := provider(); err == nil && limit > 0 && limit < unlimitedBytes && (lowestBytes == 0 || int64(limit) < lowestBytes) {
			lowestBytes = int64(limit)
		}
	}
	return lowestBytes
}
