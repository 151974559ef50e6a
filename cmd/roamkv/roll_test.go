package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestRollRestartsEachZoneIncludingThatOfItsOwnNode(t *testing.T) {
	const nodeCount, zoneCount = 4, 3
	parseIndex := func(name string) int { return int(name[len("node-")] - '0') }
	cluster := testcluster.Start(t, testcluster.Options{Nodes: nodeCount, Configure: func(config *roamkv.Config) {
		config.Zone = fmt.Sprint("zone-", parseIndex(config.Name)%zoneCount)
	}})
	config := admin.Config{Address: testcluster.PickAddress(t)}
	server, err := admin.Listen(config, cluster.Node(0))
	require.NoError(t, err)
	defer func() { server.Close() }()
	t.Setenv("ROAMKV_ADDRESS", config.Address)

	require.Contains(t, requireExitCode(t, exitSuccess, "safe-to-stop", "--zone", "zone-0"), "safe to stop node-0, node-3.")
	requireExitCode(t, exitNegative, "safe-to-stop", "--zone", "zone-0", "node-1")
	require.Contains(t, requireExitCode(t, exitNegative, "safe-to-stop", "--zone", ""), `no member is in zone ""`)
	require.Contains(t, requireExitCode(t, exitUsage, "roll", "--", "true"), "{node}")
	require.Contains(t, requireExitCode(t, exitFailure, "roll", "--zone", "zone-1", "--", "false", "{host}"), `["false" "127.0.0.1"]: exit status 1`)

	// The command only requests a restart, which this goroutine then performs.
	requestDirectory, finished := t.TempDir(), make(chan string, 1)
	go func() {
		exitCode, output := captureCommand(t, "", "roll", "--timeout", testcluster.Timeout.String(), "--", "touch", requestDirectory+"/{node}.{zone}")
		assert.Equal(t, exitSuccess, exitCode, output)
		finished <- output
	}()
	var restartedZones []string
	for ticks := time.Tick(testcluster.PollInterval); len(finished) == 0; <-ticks {
		requests, err := os.ReadDir(requestDirectory)
		require.NoError(t, err)
		for _, request := range requests {
			require.NoError(t, os.Remove(filepath.Join(requestDirectory, request.Name())))
			index := parseIndex(request.Name())
			restartedZones = append(restartedZones, filepath.Ext(request.Name()))
			require.NoError(t, cluster.Node(index).Drain(t.Context()))
			if cluster.Restart(index); index == 0 {
				require.NoError(t, server.Close())
				server, err = admin.Listen(config, cluster.Node(0))
				require.NoError(t, err)
			}
		}
	}
	require.Equal(t, []string{".zone-0", ".zone-0", ".zone-1", ".zone-2"}, restartedZones)
	require.Contains(t, <-finished, "[3/3] zone-2: done in")
}
