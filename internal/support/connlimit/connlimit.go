// Package connlimit shares the process's file descriptors between its ports, so
// that connections to one cannot starve the disk, the peers or another port.
//
//	Descriptor limit          1,024   65,536
//	Redis clients               512   57,344
//	HTTP clients                 64      256
//	Unauthenticated peers       128    4,096
//	Files and peers             320    3,840
//
// The shares follow a limit that changes while the process runs.
package connlimit

import (
	"math"
	"syscall"
)

// GetMaxClients returns the number of descriptors for Redis clients.
func GetMaxClients() int {
	limit := GetDescriptorLimit()
	return limit - min(limit/2, 4096+limit/16, 8192)
}

// GetMaxHTTPClients returns the number of descriptors for HTTP clients.
func GetMaxHTTPClients() int { return min(GetDescriptorLimit()/16, 256) }

// GetMaxHandshakes returns the number of descriptors for peers that have not yet authenticated.
func GetMaxHandshakes() int { return min(GetDescriptorLimit()/8, 4096) }

// GetDescriptorLimit returns the process's soft RLIMIT_NOFILE.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
