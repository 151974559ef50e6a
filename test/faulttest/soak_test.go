package faulttest

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/roamkv/roamkv"
)

var soakDuration = flag.Duration("soak", 0, "duration of TestSoak; it always runs one round")

const faultsPerRound = 4

// TestSoak runs rounds of random faults on one cluster. Each round has new keys,
// is checked by itself, and ends by deleting its records.
func TestSoak(t *testing.T) {
	if deadline, found := t.Deadline(); found && *soakDuration > 0 && time.Until(deadline) < *soakDuration+waitTimeout {
		t.Fatalf("-timeout would end a soak of %v; pass -timeout 0", *soakDuration)
	}
	t.Parallel()
	for _, durability := range durabilities {
		t.Run(string(durability), func(t *testing.T) {
			c := createClusterForRandomFaults(t, durability)
			keyCounts := map[time.Time]int{}
			for deadline := time.Now().Add(*soakDuration); ; c.history = newHistory() {
				c.runRound(func(c *cluster) {
					for range faultsPerRound {
						c.injectRandomFaults()
					}
				})
				keyCount := len(c.history.listKeys())
				keyCounts[time.Now()] = keyCount
				c.checkNodeResources()
				c.checkDirectoryEntries(keyCount)
				c.checkTombstones(keyCounts)
				if t.Failed() || time.Now().After(deadline) {
					return
				}
			}
		})
	}
}

// createClusterForRandomFaults starts a cluster, and saves the disk that injectRandomFaults restores.
func createClusterForRandomFaults(t *testing.T, durability roamkv.Durability) *cluster {
	c := createCluster(t, clusterOptions{nodeCount: 6, durability: durability})
	c.repairAll()
	c.nodes[0].kill()
	c.nodes[0].saveDisk()
	c.repairAll()
	return c
}

// getSurvivor returns the node that injectRandomFaults never stops.
func (c *cluster) getSurvivor() *node { return c.nodes[len(c.nodes)-1] }

// injectRandomFaults stays within the assumptions: one bad disk at a time and,
// with memory durability, one crash at a time. The last node never restarts, so
// that its leaks accumulate.
func (c *cluster) injectRandomFaults() {
	mayCrashMany := c.options.durability == roamkv.DiskDurability
	survivor := c.getSurvivor()
	crashed := c.pickNode(survivor)
	crash := func() {
		change := pickOne(restartChanges)
		if change.name == "old disk" {
			crashed = c.nodes[0]
		}
		crashed.kill()
		change.inject(crashed)
		if rand.IntN(2) == 0 {
			crashed.start()
		}
	}
	injectors := []func(){
		pickOne([]func(){crash, crash, crashed.beginDrain}),
		func() { pickOne(c.nodes).pause() },
		func() {
			c.network.isolateNodes(pickOne([]linkState{linkDropping, linkDelaying}), pickOne(c.nodes), pickOne(c.nodes))
		},
		func() { c.network.setLinks([]*node{pickOne(c.nodes)}, c.nodes[rand.IntN(len(c.nodes)):], linkDropping) },
	}
	if mayCrashMany {
		injectors = append(injectors, func() { pickOne(excludeNodes(c.nodes, survivor)).kill() })
	}
	for _, index := range rand.Perm(len(injectors))[:1+rand.IntN(3)] {
		injectors[index]()
		time.Sleep(rand.N(faultDuration))
	}
	c.repairAll()
	c.waitForProgress()
}
