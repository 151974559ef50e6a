// Package upgrade starts this build on the files that the executables of earlier releases have written.
package upgrade

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/command/devcluster"
	"github.com/roamkv/roamkv/internal/support/freeport"
	"github.com/roamkv/roamkv/internal/testing/release"
)

const (
	nodeCount   = 3
	recordCount = 20_000
	batchSize   = 500
	timeToLive  = 24 * time.Hour
)

func TestDataAndBackupOfEveryReleaseOpenWhole(t *testing.T) {
	release.RunOnEach(t, func(t *testing.T, _, sourceDirectory string) {
		earlier, current := buildExecutable(t, sourceDirectory), buildExecutable(t, release.FindRootDirectory(t))
		dataDirectory, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "records.backup")
		basePort, err := freeport.Default.Reserve(nodeCount * devcluster.PortsPerNode)
		require.NoError(t, err)

		original := startCluster(t, earlier, dataDirectory, basePort)
		original.writeRecords()
		original.runCommand("backup", backupPath)
		original.stop()

		upgraded := startCluster(t, current, dataDirectory, basePort)
		upgraded.requireRecords()
		upgraded.stop()

		var summary struct {
			ID string `json:"id"`
		}
		require.NoError(t, json.Unmarshal([]byte(release.RunCommand(t, ".", current, "restore", "--check", "--json", backupPath)), &summary))
		restored := startCluster(t, current, t.TempDir(), basePort, "--restore", summary.ID)
		restored.runCommand("restore", backupPath)
		restored.requireRecords()
	})
}

func buildExecutable(t *testing.T, sourceDirectory string) (path string) {
	path = filepath.Join(t.TempDir(), "roamkv")
	// With -trimpath, the build cache does not depend on the temporary directory.
	release.RunCommand(t, sourceDirectory, "go", "build", "-trimpath", "-o", path, "./cmd/roamkv")
	return path
}

// cluster is a running 'roamkv dev', with a client of its first node.
type cluster struct {
	t                       *testing.T
	executable, httpAddress string
	client                  *redis.Client
	stop                    func()
}

func startCluster(t *testing.T, executable, dataDirectory string, basePort int, flags ...string) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	command := exec.CommandContext(ctx, executable, append([]string{"dev", "--data-dir", dataDirectory, "--base-port", strconv.Itoa(basePort)}, flags...)...)
	command.Stderr, command.Cancel = t.Output(), func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	c := &cluster{t: t, executable: executable, httpAddress: freeport.FormatAddress(basePort + 2)}
	c.client = redis.NewClient(&redis.Options{Addr: freeport.FormatAddress(basePort + 1), ReadTimeout: time.Minute, IdentitySuffix: "read_timeout=1m"})
	c.stop = sync.OnceFunc(func() {
		cancel()
		assert.ErrorIs(t, command.Wait(), context.Canceled)
		assert.NoError(t, c.client.Close())
	})
	t.Cleanup(c.stop)
	require.True(t, bufio.NewScanner(output).Scan(), "%s exited before its cluster was ready", command)
	return c
}

func (c *cluster) runCommand(name, path string) {
	release.RunCommand(c.t, ".", c.executable, name, "--address", c.httpAddress, path)
}

type recordKind int

const (
	stringRecord recordKind = iota
	expiringRecord
	hashRecord
	deletedRecord
	kindCount
)

// testRecord is the index of a record, which determines its key, kind and value.
type testRecord int

func (r testRecord) getKey() string { return fmt.Sprint("record:", r) }

func (r testRecord) getKind() recordKind { return recordKind(r) % kindCount }

func (r testRecord) getValue() string { return strings.Repeat(r.getKey()+"\x00\xff", int(r%97)) }

// mayResultFromExpulsion also accepts a TRYAGAIN without a reason, which is all that go-redis gets from v0.4.0 on.
func mayResultFromExpulsion(err error) bool {
	return err.Error() == "TRYAGAIN" || strings.Contains(err.Error(), "the node has left the cluster")
}

// runPipelines returns the commands that addCommands has added for each record. Those must be
// idempotent, because a batch is repeated if a busy machine has caused an expulsion.
func (c *cluster) runPipelines(addCommands func(redis.Pipeliner, testRecord)) (commands []redis.Cmder) {
	const maxAttemptCount = 5
	for first, attemptCount := 0, 1; first < recordCount; attemptCount++ {
		batch, err := c.client.Pipelined(c.t.Context(), func(pipeline redis.Pipeliner) error {
			for index := first; index < min(first+batchSize, recordCount); index++ {
				addCommands(pipeline, testRecord(index))
			}
			return nil
		})
		if err != nil && mayResultFromExpulsion(err) && attemptCount < maxAttemptCount {
			c.t.Logf("repeating the batch from record %d: %v", first, err)
			continue
		}
		require.NoError(c.t, err)
		commands, first, attemptCount = append(commands, batch...), first+batchSize, 0
	}
	return commands
}

// writeRecords changes every record after its creation, so that the logs have outdated versions too.
func (c *cluster) writeRecords() {
	ctx := c.t.Context()
	c.runPipelines(func(pipeline redis.Pipeliner, record testRecord) {
		pipeline.HSet(ctx, record.getKey(), "value", record.getValue(), "state", "created")
	})
	c.runPipelines(func(pipeline redis.Pipeliner, record testRecord) {
		switch key := record.getKey(); record.getKind() {
		case stringRecord:
			pipeline.Set(ctx, key, record.getValue(), 0)
		case expiringRecord:
			pipeline.Set(ctx, key, record.getValue(), timeToLive)
		case hashRecord:
			pipeline.HSet(ctx, key, "state", "changed")
		default:
			pipeline.Del(ctx, key)
		}
	})
}

func (c *cluster) requireRecords() {
	t, ctx := c.t, c.t.Context()
	var expectedKeys []string
	contents := c.runPipelines(func(pipeline redis.Pipeliner, record testRecord) {
		if kind := record.getKind(); kind == stringRecord || kind == expiringRecord {
			pipeline.Get(ctx, record.getKey())
		} else {
			pipeline.HGetAll(ctx, record.getKey())
		}
	})
	expiries := c.runPipelines(func(pipeline redis.Pipeliner, record testRecord) { pipeline.TTL(ctx, record.getKey()) })
	for record := range testRecord(recordCount) {
		key, remaining := record.getKey(), expiries[record].(*redis.DurationCmd).Val()
		switch record.getKind() {
		case deletedRecord:
			require.Empty(t, contents[record].(*redis.MapStringStringCmd).Val(), key)
			continue
		case hashRecord:
			require.Equal(t, map[string]string{"value": record.getValue(), "state": "changed"}, contents[record].(*redis.MapStringStringCmd).Val(), key)
		default:
			require.Equal(t, record.getValue(), contents[record].(*redis.StringCmd).Val(), key)
		}
		if expectedKeys = append(expectedKeys, key); record.getKind() == expiringRecord {
			require.InDelta(t, timeToLive, remaining, float64(time.Hour), key)
		} else {
			require.Negative(t, remaining, key)
		}
	}

	keys := c.client.Scan(ctx, 0, "", batchSize).Iterator()
	scannedKeys := slices.Sorted(keys.Vals(ctx))
	require.NoError(t, keys.Err())
	slices.Sort(expectedKeys)
	require.Equal(t, expectedKeys, scannedKeys)
}
