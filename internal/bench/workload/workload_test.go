package workload

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const requiredFields = `"name": "test", "nodes": 4, "records": 100, "duration_s": 10, "ops_per_s": 50`

func parseFields(fields string) (*Workload, error) {
	return Parse(strings.NewReader("{" + requiredFields + ",\n" + fields + "}"))
}

func TestShippedWorkloadsAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../workloads/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		load, err := ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, filepath.Base(path), load.Name+".json")
	}
}

func TestParseFillsDefaultsAndSkipsByteOrderMark(t *testing.T) {
	load, err := Parse(strings.NewReader("\ufeff{\r\n" + requiredFields + "\r\n}\r\n"))
	require.NoError(t, err)
	require.Equal(t, ByteRange{Min: 1024, Max: 1024}, load.ValueBytes)
	require.Equal(t, time.Second, load.ReconnectSpread.Duration())
	require.Equal(t, "zone-3", load.GetZone(3))
}

// A report has its workload in this form.
func TestEncodedWorkloadIsParsedAgain(t *testing.T) {
	load, err := parseFields(`"hot_keys": {"holder": null}`)
	require.NoError(t, err)
	encoded, err := json.Marshal(load)
	require.NoError(t, err)
	parsed, err := Parse(bytes.NewReader(encoded))
	require.NoError(t, err)
	require.Equal(t, load, parsed)
}

func TestParseNamesTheProblem(t *testing.T) {
	const partitionFields = `"events": [{"action":"partition","nodes":[1],"duration_s":1,`
	_, err := Parse(strings.NewReader(`{"name": "test"}`))
	require.ErrorContains(t, err, `"nodes" is missing`)
	for fields, expected := range map[string]string{
		`"speed": 1`:                  `unknown field "speed"`,
		`"seed": 1,`:                  "line 2: invalid JSON",
		`"seed": "1"`:                 `line 2: field "seed"`,
		`"write_fraction": 1.5`:       "write_fraction is 1.5, expected 0 to 1",
		`"moves_per_s": 51`:           "moves_per_s (part of ops_per_s) is 51",
		`"write_mix": {}`:             "write_mix has no positive weight",
		`"value_bytes": {"max": 100}`: "value_bytes.max is 100",

		`"write_fraction": null`:                                     `line 2: field "write_fraction" is null`,
		`"write_mix": null`:                                          `field "write_mix" is null`,
		`"write_mix": {"update": 1, "lock": null}`:                   `field "lock" is null`,
		`"events": [{"action": "kill", "nodes": [1, null]}]`:         `field "nodes[1]" is null`,
		`"events": [{"action": "kill", "nodes": [1], "at_s": null}]`: `field "at_s" is null`,
		`"Nodes": 5`: `line 2: field "nodes" appears twice`,

		`"hot_keys": {"count": 1, "nodes": 1, "holder": 9}`:                         "hot_keys.holder is 9",
		`"closed_loop_callers": 1, "churn_per_s": 1`:                                "closed_loop_callers cannot be combined",
		`"hot_keys": {"count": 1, "nodes": 5}`:                                      "hot_keys.nodes is 5",
		`"events": [{"action": "reboot"}]`:                                          `events[0]: action is "reboot"`,
		`"events": [{"action": "pause", "nodes": [1]}]`:                             "requires duration_s",
		`"events": [{"action": "kill", "nodes": [1], "factor": 2}]`:                 "does not take factor",
		`"events": [{"action": "kill", "nodes": [4]}]`:                              "nodes[0] is 4, expected 0 to 3",
		`"events": [{"action": "kill", "nodes": [1], "at_s": 11}]`:                  "at_s is 11",
		`"events": [{"action": "kill", "nodes": [1], "watcher": "stop"}]`:           `watcher is "stop"`,
		`"events": [{"action": "kill", "nodes": [1], "disk": "full"}]`:              `disk is "full"`,
		`"events": [{"action":"kill","nodes":[1]}, {"action":"drain","nodes":[1]}]`: "has stopped node 1",

		`"events": [{"action": "kill"}]`:                                             "requires nodes or role",
		`"events": [{"action": "kill", "role": "Leader"}]`:                           `role is "Leader"`,
		`"events": [{"action": "kill", "role": "voter", "nodes": [1]}]`:              "role cannot be combined",
		`"events": [{"action": "kill", "role": "voter", "external": true}]`:          "role cannot be combined",
		`"events": [{"action": "slow", "role": "voter", "duration_s": 1}]`:           "requires cpu_fraction, link_mbit_s, sync_delay_s or full_disk",
		`"events": [{"action":"slow","nodes":[1],"duration_s":1,"cpu_fraction":10}]`: "cpu_fraction is 10",

		`"disconnects_per_s": 1`: "disconnects_per_s requires offline_records",
		`"offline_records": 9, "moves_per_s": 30, "disconnects_per_s": 21`:     "is 21, expected 0 to 20",
		`"events": [{"action": "poll_status", "nodes": [1], "duration_s": 1}]`: "does not take nodes",
		partitionFields + `"devices_write":true}]`:                             "devices_write requires devices_wait",

		`"stable_nodes": 4`:                                          "stable_nodes is 4, expected 0 to 3",
		`"stable_nodes": 1`:                                          "stable_nodes must be at least 2",
		`"paced_accepts": true`:                                      "requires goroutine_per_device",
		`"balancer": "roundrobin"`:                                   `balancer is "roundrobin"`,
		`"events": [{"action":"kill","zones":[4]}]`:                  "zones[0] is 4, expected 0 to 3",
		`"events": [{"action":"kill","zones":[1],"peer_zones":[2]}]`: "does not take peers or peer_zones",

		partitionFields + `"peers":[4]}]`:                        "peers[0] is 4, expected 0 to 3",
		partitionFields + `"peer_zones":[1]}]`:                   "node 1 is on both sides",
		partitionFields + `"loss_fraction":2}]`:                  "loss_fraction is 2",
		partitionFields + `"one_way":true,"inbound_only":true}]`: "one_way cannot be combined",
	} {
		_, err := parseFields(fields)
		require.ErrorContains(t, err, expected, fields)
	}
}

func TestOnlyIsolationDisplacesDevices(t *testing.T) {
	for fields, expected := range map[string]bool{`"inbound_only": true`: true, `"peer_zones": [0]`: false, `"loss_fraction": 0.5`: false} {
		load, err := parseFields(`"nodes_per_zone": 2, "events": [{"action": "partition", "zones": [1], "duration_s": 5, ` + fields + `}]`)
		require.NoError(t, err)
		require.Equal(t, []int{2, 3}, load.Events[0].Nodes)
		require.Equal(t, expected, load.Events[0].DisplacesDevices(), fields)
	}
}

func TestLatestOpenWindowWins(t *testing.T) {
	load, err := parseFields(`"events": [
		{"at_s": 3, "action": "kill", "nodes": [1]}, {"at_s": 1, "action": "rate", "factor": 2, "duration_s": 5}]`)
	require.NoError(t, err)
	for second, expected := range []int{Steady, 1, 1, 0, 0, 1, 1, 1, Steady} {
		require.Equal(t, expected, load.FindWindow(time.Duration(second)*time.Second), second)
	}
}

func TestZipfDrawsMatchItsProbabilities(t *testing.T) {
	const rankCount, drawCount = 10, 50_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, exponent := range []float64{0, 0.6, 1, 1.5} {
		zipf := NewZipf(rankCount, exponent)
		var counts [rankCount]float64
		for range drawCount {
			counts[zipf.DrawRank(random)]++
		}
		for rank, count := range counts {
			require.InDelta(t, zipf.GetProbability(uint32(rank)), count/drawCount, 0.01)
		}
	}
	zipf := NewZipf(1000, 1)
	require.InEpsilon(t, 10, zipf.GetProbability(9)/zipf.GetProbability(99), 0.01)
}
