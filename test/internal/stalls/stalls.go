// Package stalls records when the machine has delayed its processes. Its probes run no code of
// roamkv, so only the machine's processors or disk can delay them.
package stalls

import (
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	probeInterval = 20 * time.Millisecond
	// minProbeDelay is below the pause that a node tolerates, because a machine
	// does not delay all of its processes equally.
	minProbeDelay = 100 * time.Millisecond
)

// Stall is a period in which a probe was delayed.
type Stall struct{ Start, End time.Time }

var recorded struct {
	sync.Mutex
	stalls []Stall
}

// List returns the stalls that have ended.
func List() []Stall {
	recorded.Lock()
	defer recorded.Unlock()
	return slices.Clone(recorded.stalls)
}

// StartDiskProbe syncs a file in directory until the process exits.
func StartDiskProbe(directory string) error {
	file, err := os.Create(filepath.Join(directory, "probe"))
	if err != nil {
		return err
	}
	go runProbe(func() error {
		if _, err := file.WriteAt([]byte{0}, 0); err != nil {
			return err
		}
		return file.Sync()
	})
	return nil
}

// runProbe repeats a sleep and step until step fails.
func runProbe(step func() error) {
	for startedAt := time.Now(); ; {
		time.Sleep(probeInterval)
		if err := step(); err != nil {
			log.Printf("a stall probe has stopped: %v", err)
			return
		}
		endedAt := time.Now()
		if endedAt.Sub(startedAt) > probeInterval+minProbeDelay {
			recorded.Lock()
			recorded.stalls = append(recorded.stalls, Stall{startedAt, endedAt})
			recorded.Unlock()
		}
		startedAt = endedAt
	}
}
