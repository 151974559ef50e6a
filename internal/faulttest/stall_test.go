package faulttest

import (
	"log"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

const (
	// renewalInterval is the longest that a running node is silent.
	renewalInterval = 100 * time.Millisecond
	probeInterval   = 20 * time.Millisecond
	// minProbeDelay is below toleratedPause, because a machine does not delay
	// all of its processes equally.
	minProbeDelay = 100 * time.Millisecond
)

// machineStalledAt is when the latest delayed probe ended, or nil.
var machineStalledAt atomic.Pointer[time.Time]

// startStallProbe repeats a sleep and an fsync until the process exits. It runs
// no code of roamkv, so only the machine's processors or disk can delay it.
func startStallProbe(directory string) error {
	file, err := os.Create(filepath.Join(directory, "probe"))
	if err != nil {
		return err
	}
	go func() {
		for startedAt := time.Now(); ; {
			time.Sleep(probeInterval)
			if _, err = file.WriteAt([]byte{0}, 0); err == nil {
				err = file.Sync()
			}
			if err != nil {
				log.Printf("the stall probe has stopped: %v", err)
				return
			}
			endedAt := time.Now()
			if endedAt.Sub(startedAt) > probeInterval+minProbeDelay {
				machineStalledAt.Store(&endedAt)
			}
			startedAt = endedAt
		}
	}()
	return nil
}

// requireUnlessStalled fails the test if isTrue is false, unless the machine
// stalled a node other than faulty for longer than roamkv promises to tolerate,
// since network.resetSilence. The node's silence alone is no evidence, because a
// defect can cause it. The history is checked either way.
func (c *cluster) requireUnlessStalled(isTrue bool, description string, faulty ...*node) {
	c.t.Helper()
	if isTrue {
		return
	}
	if stalledAt := machineStalledAt.Load(); stalledAt != nil && stalledAt.After(c.network.silenceResetAt) {
		for _, n := range excludeNodes(c.listRunning(), faulty...) {
			if silence := c.network.getMaxSilence(n); silence > toleratedPause+renewalInterval {
				c.logEvent("not checked, because %s stalled for %v: %s", n, silence, description)
				return
			}
		}
	}
	c.t.Fatal("violated: " + description)
}
