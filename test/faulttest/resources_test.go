package faulttest

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
)

// This file bounds what a cluster holds after a round of the soak, when the
// round's records are deleted. No limit depends on the number of rounds.

// resourceLimits apply to each node.
var resourceLimits = map[string]float64{
	"go_goroutines":                 256,
	"go_memstats_heap_inuse_bytes":  96 << 20,
	"process_resident_memory_bytes": 192 << 20,
	"process_open_fds":              256,
	"roamkv_storage_disk_bytes":     32 << 20,
}

// drainedGauges return to zero once the records of a round are idle.
var drainedGauges = []string{
	"roamkv_owned_records", "roamkv_handles", "roamkv_pending_requests", "roamkv_rebuilding_directories", "roamkv_replica_copying_partitions",
}

func (c *cluster) checkNodeResources() {
	for _, n := range c.nodes {
		for _, name := range drainedGauges {
			c.waitUntil(name+" of "+n.name+" is 0", func() bool { return n.readGauge(name) == 0 })
		}
	}
	for _, name := range slices.Sorted(maps.Keys(resourceLimits)) {
		if *raceNodes && name == "process_resident_memory_bytes" {
			continue // the race detector multiplies it
		}
		values := c.listGauges(name)
		c.logEvent("%s: %.0f", name, values)
		require.LessOrEqual(c.t, slices.Max(values), resourceLimits[name], name)
	}
}

// checkDirectoryEntries allows for releases that a fault lost, which stay until an
// audit. The limit must be below one round's keys, because a change of home would
// discard older leaked entries.
func (c *cluster) checkDirectoryEntries(roundKeyCount int) {
	limit, entryCount := float64(roundKeyCount/2), 0.0
	c.waitUntil(fmt.Sprint("the homes have at most ", limit, " directory entries"), func() bool {
		entryCount = c.sumGauges("roamkv_directory_entries")
		return entryCount <= limit
	})
	c.logEvent("%.0f directory entries, limit %.0f", entryCount, limit)
}

// checkTombstones takes the number of keys of each round by the time of its end.
// Only a soak of more than twice tombstoneLifetime would notice the lack of purges.
func (c *cluster) checkTombstones(keyCounts map[time.Time]int) {
	// tombstoneLifetime covers the 10 minutes for which a deleted record keeps its generation,
	// the hour that the change feed adds (F6), and the 10 minutes until the next purge.
	const tombstoneLifetime = 80 * time.Minute
	// A node keeps a partition for 5 minutes after it has left its configuration, so under
	// continual faults every node can have a copy.
	copiesPerKey := len(c.nodes)
	limit := 0.0
	for endedAt, keyCount := range keyCounts {
		if time.Since(endedAt) < tombstoneLifetime {
			limit += float64(copiesPerKey * keyCount)
		}
	}
	tombstoneCount := c.sumGauges("roamkv_storage_keys")
	c.logEvent("%.0f tombstones, limit %.0f", tombstoneCount, limit)
	require.LessOrEqual(c.t, tombstoneCount, limit, "tombstones of all nodes")
}

func (c *cluster) listGauges(name string) (values []float64) {
	for _, n := range c.nodes {
		values = append(values, n.readGauge(name))
	}
	return values
}

func (c *cluster) sumGauges(name string) (sum float64) {
	for _, value := range c.listGauges(name) {
		sum += value
	}
	return sum
}

// readGauge fails the test if the node has no such gauge, so that no limit passes by default.
func (n *node) readGauge(name string) float64 {
	return n.readMetric(name, dto.MetricType_GAUGE).GetGauge().GetValue()
}

func (n *node) readCounter(name string) float64 {
	return n.readMetric(name, dto.MetricType_COUNTER).GetCounter().GetValue()
}

func (n *node) readMetric(name string, expectedType dto.MetricType) *dto.Metric {
	t := n.cluster.t
	client := http.Client{Timeout: waitTimeout, Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}
	response, err := client.Get("http://" + n.process.Load().httpAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(t, err)
	metrics := families[name].GetMetric()
	require.True(t, len(metrics) == 1 && families[name].GetType() == expectedType, "%s must export one %s named %s", n, expectedType, name)
	return metrics[0]
}
