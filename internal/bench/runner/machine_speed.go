package runner

import (
	"crypto/sha256"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/bench/measure"
)

// measureMachineSpeed runs SHA-256 on all cores, so that a report shows which machines were slow.
func measureMachineSpeed(index int) measure.Machine {
	const duration, blockBytes = 500 * time.Millisecond, 64 << 10
	var hashedBytes atomic.Int64
	var group sync.WaitGroup
	coreCount, startedAt := runtime.GOMAXPROCS(0), time.Now()
	for range coreCount {
		group.Go(func() {
			block := make([]byte, blockBytes)
			for isRunning := true; isRunning; isRunning = time.Since(startedAt) < duration {
				sum := sha256.Sum256(block)
				copy(block, sum[:])
				hashedBytes.Add(blockBytes)
			}
		})
	}
	group.Wait()
	return measure.Machine{Index: index, CoreCount: coreCount, HashedBytesPerSecond: float64(hashedBytes.Load()) / time.Since(startedAt).Seconds()}
}
