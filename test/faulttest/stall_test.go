package faulttest

import (
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	// renewalInterval is the longest that a running node is silent.
	renewalInterval = 100 * time.Millisecond
	// maxToleratedSilence is what a node that pauses for toleratedPause can cause.
	maxToleratedSilence = toleratedPause + renewalInterval
	probeInterval       = 20 * time.Millisecond
	// minProbeDelay is below toleratedPause, because a machine does not delay
	// all of its processes equally.
	minProbeDelay = 100 * time.Millisecond
)

// interval is a period of time.
type interval struct{ start, end time.Time }

func (i interval) overlaps(other interval) bool {
	return i.start.Before(other.end) && other.start.Before(i.end)
}

// machineStalls lists the probes that were delayed.
var machineStalls struct {
	sync.Mutex
	intervals []interval
}

func hasMachineStalled(during interval) bool {
	machineStalls.Lock()
	defer machineStalls.Unlock()
	return slices.ContainsFunc(machineStalls.intervals, during.overlaps)
}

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
				machineStalls.Lock()
				machineStalls.intervals = append(machineStalls.intervals, interval{startedAt, endedAt})
				machineStalls.Unlock()
			}
			startedAt = endedAt
		}
	}()
	return nil
}

// requireUnlessStalled fails the test if isTrue is false, unless the machine
// stalled a node other than faulty for longer than roamkv promises to tolerate,
// since network.resetSilence. The node's silence alone is no evidence, because a
// defect can cause it, so a probe must have been delayed during that silence. The
// history is checked either way.
func (c *cluster) requireUnlessStalled(isTrue bool, description string, faulty ...*node) {
	c.t.Helper()
	if isTrue {
		return
	}
	for _, n := range excludeNodes(c.listRunning(), faulty...) {
		if slices.ContainsFunc(c.network.listSilences(n), hasMachineStalled) {
			c.logEvent("not checked, because the machine stalled %s: %s", n, description)
			c.skippedChecks = append(c.skippedChecks, description)
			return
		}
	}
	c.t.Fatal("violated: " + description)
}
