package faulttest

import (
	"flag"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
)

var soakDuration = flag.Duration("soak", 0, "duration of TestSoak; it always runs one round")

const (
	faultsPerRound = 4
	// tombstoneLifetime covers the 10 minutes for which a deleted record keeps
	// its generation, the 10 until the next purge, and one purge that a fault postpones.
	tombstoneLifetime = 30 * time.Minute
)

// resourceLimits apply to each node after each round. None depends on the
// number of rounds, so any leak exceeds its limit in the end.
var resourceLimits = map[string]float64{
	"go_goroutines":                400,
	"go_memstats_heap_inuse_bytes": 96 << 20,
	"process_open_fds":             400,
	"roamkv_storage_disk_bytes":    32 << 20,
}

// drainedGauges return to zero once the records of a round are deleted and idle.
var drainedGauges = []string{
	"roamkv_owned_records", "roamkv_handles", "roamkv_pending_requests", "roamkv_rebuilding_directories", "roamkv_replica_copying_partitions",
}

// TestSoak runs rounds of random faults on one cluster. Each round has new keys,
// is checked by itself, and ends by deleting its records.
func TestSoak(t *testing.T) {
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
				keyCounts[time.Now()] = len(c.history.listKeys())
				c.checkResources(keyCounts)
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

// checkResources takes the number of keys of each round by the time of its end.
func (c *cluster) checkResources(keyCounts map[time.Time]int) {
	// A home drops a lost release's entry at an audit, which runs every 5 minutes.
	const directoryEntryLifetime = 15 * time.Minute
	countRecentKeys := func(age time.Duration) (count float64) {
		for endedAt, keyCount := range keyCounts {
			if time.Since(endedAt) < age {
				count += float64(keyCount)
			}
		}
		return count
	}
	for _, n := range c.nodes {
		var gauges map[string]float64
		for _, name := range drainedGauges {
			c.waitUntil(name+" of "+n.name+" is 0", func() bool {
				gauges = n.readGauges()
				require.Contains(c.t, gauges, name)
				return gauges[name] == 0
			})
		}
		for name, limit := range resourceLimits {
			require.LessOrEqual(c.t, gauges[name], limit, "%s of %s", name, n)
		}
		require.LessOrEqual(c.t, gauges["roamkv_directory_entries"], countRecentKeys(directoryEntryLifetime), "directory entries of %s", n)
		require.LessOrEqual(c.t, gauges["roamkv_storage_keys"], countRecentKeys(tombstoneLifetime), "tombstones of %s", n)
		c.logEvent("%s: %.0f goroutines, %.0f heap bytes, %.0f disk bytes, %.0f directory entries, %.0f stored keys", n, gauges["go_goroutines"],
			gauges["go_memstats_heap_inuse_bytes"], gauges["roamkv_storage_disk_bytes"], gauges["roamkv_directory_entries"], gauges["roamkv_storage_keys"])
	}
}

func (n *node) readGauges() map[string]float64 {
	t := n.cluster.t
	response, err := (&http.Client{Timeout: waitTimeout}).Get("http://" + n.process.Load().httpAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(t, err)
	gauges := map[string]float64{}
	for name, family := range families {
		gauges[name] = family.GetMetric()[0].GetGauge().GetValue()
	}
	return gauges
}
