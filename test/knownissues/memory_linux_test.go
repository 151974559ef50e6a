package knownissues

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/mutation"
)

// clientBudgetMiB is a quarter of the default, which scales the tests down.
const clientBudgetMiB = 64

var smallClientBudget = clusterOptions{serveFlags: []string{
	"--max-client-memory-bytes", fmt.Sprint(clientBudgetMiB, "MiB"), "--max-output-bytes", fmt.Sprint(clientBudgetMiB/4, "MiB"), "--max-memory-bytes", "32MiB",
}}

// maxGrowthMiB allows for the garbage collector, which doubles what is in use.
const maxGrowthMiB = 4 * clientBudgetMiB

var largeValue = strings.Repeat("x", 1_000_000)

// measureGrowthMiB returns how far load raises the peak of the node's resident memory. It
// kills the node as soon as that exceeds maxGrowthMiB.
func (n *node) measureGrowthMiB(load func()) (growthMiB int) {
	initialMiB := n.readPeakResidentMiB()
	load()
	pollUntil(15*time.Second, func() bool {
		growthMiB = n.readPeakResidentMiB() - initialMiB
		return growthMiB > maxGrowthMiB
	})
	n.kill()
	return growthMiB
}

func TestPipelinedRemoteReadsStayWithinBudget(t *testing.T) {
	c := startCluster(t, smallClientBudget)
	reader, owner, keys := c.nodes[0], c.nodes[1].connect(), listKeys("large", 16)
	owner.runForEach("ROAM.ACQUIRE", append(keys, "small"))
	owner.runForEach("SET", keys, largeValue)
	owner.runCommand("SET", "small", "x")

	growthMiB := reader.measureGrowthMiB(func() {
		for range 2 {
			connection := reader.sendInline("GET small")
			_, err := connection.Read(make([]byte, 64))
			require.NoError(t, err)
			_, err = io.WriteString(connection, strings.Repeat("GET "+strings.Join(keys, "\r\nGET ")+"\r\n", 60))
			require.NoError(t, err)
		}
	})
	require.LessOrEqual(t, growthMiB, maxGrowthMiB)
}

func TestTransactionOfMultiGetsStaysWithinBudget(t *testing.T) {
	c := startCluster(t, smallClientBudget)
	c.nodes[0].connect().runCommand("SET", "m", largeValue[:8500])
	commands := slices.Repeat([]string{"MGET" + strings.Repeat(" m", 490)}, 120)

	growthMiB := c.nodes[0].measureGrowthMiB(func() { c.nodes[0].sendInline(slices.Concat([]string{"MULTI"}, commands, []string{"EXEC"})...) })
	require.LessOrEqual(t, growthMiB, maxGrowthMiB)
}

func TestHTTPReadsStayWithinBudget(t *testing.T) {
	c := startCluster(t, smallClientBudget)
	n := c.nodes[0]
	// JSON has six bytes for each of these zeros.
	n.connect().runCommands(command{"ROAM.ACQUIRE", "key"}, command{"SETRANGE", "key", 1_000_000, "x"})

	growthMiB := n.measureGrowthMiB(func() {
		for range 100 {
			connection, err := net.Dial("tcp", n.httpAddress)
			require.NoError(t, err)
			t.Cleanup(func() { connection.Close() })
			_, err = io.WriteString(connection, "GET /v1/record?key=key HTTP/1.0\r\nHost: localhost\r\n\r\n")
			require.NoError(t, err)
		}
	})
	require.LessOrEqual(t, growthMiB, maxGrowthMiB)
}

func TestRepliesBehindWaitingCommandBlockNoOtherClient(t *testing.T) {
	// A lease read has its reply at once, which is then charged to the budget.
	n := startCluster(t, clusterOptions{serveFlags: []string{"--lease-reads"}}).nodes[0]
	n.connect().runCommands(command{"ROAM.ACQUIRE", "large"}, command{"SET", "large", largeValue})
	for range 300 {
		n.sendInline("ROAM.DEPARTURES 0 20000", "GET large")
	}
	time.Sleep(2 * time.Second)

	startedAt := time.Now()
	n.connect().runCommand("SET", "other", largeValue[:100_000])
	// The waiting commands end after 1 s, and clients that do not read are disconnected after another.
	require.Less(t, time.Since(startedAt), 10*time.Second)
}

func TestMemoryLimitOutlastsPause(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 4, serveFlags: []string{"--max-memory-bytes", "8MiB"}})
	holder, handleCount := c.nodes[3].connect(), 0
	acquireUntilRefused := func() {
		c.waitUntil("the node refuses acquires", func() bool {
			var commands []command
			for _, key := range listKeys(fmt.Sprint("device:", handleCount), 200) {
				commands = append(commands, command{"MULTI"}, command{"ROAM.ACQUIRE", key}, command{"HSET", key, "state", largeValue[:1000]}, command{"EXEC"})
			}
			replies := holder.attemptPipeline(commands...)
			handleCount += len(slices.DeleteFunc(slices.Clone(replies), func(reply any) bool { _, isList := reply.([]any); return !isList }))
			return strings.Contains(fmt.Sprint(replies), "memory limit")
		})
	}
	acquireUntilRefused()
	capacity := handleCount
	c.pauseUntilExpelled(c.nodes[3])

	acquireUntilRefused()
	require.Less(t, handleCount, capacity*5/4, "handles of a node that was full")
}

func TestOneRepairPurgesAllDueTombstones(t *testing.T) {
	const keyCount, repairInterval, tombstoneLifetime = 24_000, 10 * time.Second, 12 * time.Second
	skipIfShort(t)
	t.Parallel()
	c := createCluster(t, clusterOptions{
		executable: defineExecutable(
			mutation.Patch{Scope: "protocol/placement", Old: "10 * time.Minute", New: fmt.Sprint(int64(repairInterval))},
			// A tombstone also stays for the change feed (F6).
			mutation.Patch{Scope: "protocol/membership/member", Old: "ChangeRetention:        time.Hour", New: "ChangeRetention: 0"}),
		initFlags: []string{"--partitions", "4"}, serveFlags: []string{"--idle-release", "1s"},
	})
	// The repairs keep changing the map.
	for _, n := range c.nodes {
		n.start()
	}
	c.waitUntilHealthy()
	n, keys := c.nodes[0], listKeys(largeValue[:1000], keyCount)
	n.connect().runForEach("SET", keys, "value")
	n.connect().runForEach("DEL", keys)

	time.Sleep(tombstoneLifetime + 2*repairInterval)
	c.skipUnlessTriggered(n.readMetric("roamkv_replica_purged_tombstones_total") > 0, "no purge has run")
	remainingCount := int(n.readMetric("roamkv_storage_keys"))
	require.Less(t, remainingCount, keyCount/10, "tombstones after two repairs")
}

func TestUnreadPagesOfFeedStayWithinBudget(t *testing.T) {
	n := startCluster(t, smallClientBudget).nodes[0]
	writer := n.connect()
	cursor, _ := writer.readPage("ROAM.CHANGES", "0", 1000)
	writer.runForEach("SET", listKeys("large", 6), largeValue)

	growthMiB := n.measureGrowthMiB(func() {
		for range 200 {
			n.sendInline(slices.Repeat([]string{fmt.Sprint("ROAM.CHANGES ", cursor, " 1000")}, 4)...)
		}
	})
	require.LessOrEqual(t, growthMiB, maxGrowthMiB)
}
