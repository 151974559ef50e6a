package compatibility

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/runtime/storage"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// runOnEveryFormat runs test on the clusters of each earlier format's fixture,
// and on the same clusters as this build writes them.
func runOnEveryFormat(t *testing.T, test func(t *testing.T, clusterDirectory string, format, nodeCount int)) {
	for format := storage.OldestFormatVersion; format <= wire.Version; format++ {
		for _, nodeCount := range nodeCounts {
			t.Run(fmt.Sprintf("format %d, %d nodes", format, nodeCount), func(t *testing.T) {
				t.Parallel()
				directory := t.TempDir()
				if format < wire.Version {
					directory = getClusterDirectory(extractFixture(t, format), nodeCount)
				} else {
					writeCluster(t, directory, nodeCount)
				}
				test(t, directory, format, nodeCount)
			})
		}
	}
}

func TestClusterOpensDataDirectoriesOfEveryFormat(t *testing.T) {
	runOnEveryFormat(t, func(t *testing.T, clusterDirectory string, format, nodeCount int) {
		configs := makeConfigs(t, clusterDirectory, nodeCount)
		t.Run("first start", func(t *testing.T) { requireMetadata(t, startCluster(t, configs), format) })
		// The logs now have entries of both formats.
		t.Run("second start", func(t *testing.T) { requireContents(t, startCluster(t, configs), format) })
	})
}

func TestDataOfEveryFormatOutlastsRaise(t *testing.T) {
	runOnEveryFormat(t, func(t *testing.T, clusterDirectory string, format, nodeCount int) {
		if format == wire.Version {
			t.Skip("the format cannot rise")
		}
		configs := makeConfigs(t, clusterDirectory, nodeCount)
		t.Run("raise", func(t *testing.T) {
			nodes := startNodes(t, configs)
			for _, started := range nodes {
				node.From(started).SetFormatRaiseDelay(0)
			}
			require.Eventually(t, func() bool {
				current := node.From(nodes[0]).Map()
				isUnconverted := func(partition *clustermap.Partition) bool { return !partition.HasSets || len(partition.ClosedSets) > 0 }
				return current.GetFormatVersion() == wire.Version && !slices.ContainsFunc(current.Partitions, isUnconverted)
			}, testcluster.Timeout, testcluster.PollInterval)
		})
		t.Run("restart", func(t *testing.T) { requireContents(t, startCluster(t, configs), format) })
	})
}

// requireContents checks all that the fixture of format has, and changes some of it.
func requireContents(t *testing.T, reader *roamkv.Node, format int) {
	requireMetadata(t, reader, format)
	requireRecords(t, reader)
	if format >= firstSessionFormat {
		requireQueues(t, reader)
		requireSessions(t, reader, format)
	}
	if format >= firstUnfinishedFormat {
		requireUnfinishedState(t, reader)
	}
}

func TestBackupOfEveryFormatRestores(t *testing.T) {
	runOnEveryFormat(t, func(t *testing.T, clusterDirectory string, format, _ int) {
		file, err := backup.Open(t.Context(), filepath.Join(clusterDirectory, backupFileName), backuptest.IgnoreProgress)
		require.NoError(t, err)
		defer file.Close()
		target := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, file.Summary.FormatID()).Node(0)
		_, err = file.Restore(t.Context(), backuptest.Connect(t, target), backuptest.IgnoreProgress)
		require.NoError(t, err)
		requireRecords(t, target)
		if format >= firstSessionFormat {
			requireQueues(t, target)
		}
	})
}

func TestNodeRefusesUnsupportedFormats(t *testing.T) {
	const oldest, newest = storage.OldestFormatVersion, storage.FormatVersion
	configs := makeConfigs(t, getClusterDirectory(extractFixture(t, oldest), 1), 1)
	path := filepath.Join(configs[0].DataDir, "identity.json")
	identity, err := os.ReadFile(path)
	require.NoError(t, err)
	for format, expected := range map[int]string{
		newest + 1: fmt.Sprintf("it has format %d and this release supports up to %d; upgrade roamkv", newest+1, newest),
		oldest - 1: fmt.Sprintf("it has format %d and this release supports %d to %d", oldest-1, oldest, newest),
	} {
		changed := regexp.MustCompile(`"format":\d+`).ReplaceAll(identity, fmt.Appendf(nil, `"format":%d`, format))
		require.NoError(t, os.WriteFile(path, changed, 0o600))
		_, err = roamkv.Start(configs[0])
		require.ErrorContains(t, err, configs[0].DataDir)
		require.ErrorContains(t, err, expected)
	}
	require.NoError(t, os.WriteFile(path, identity, 0o600))
	requireRecords(t, startCluster(t, configs)) // The refusals have left the data as it was.
}

// lastPlainIDFormat is the last format whose fixture has request ids without a time.
const lastPlainIDFormat = 5

// requirePlainRequestIDs repeats them below the public API, which accepts none.
func requirePlainRequestIDs(t *testing.T, reader *roamkv.Node, format int) {
	for key, first := range map[string]struct {
		operation record.Operation
		number    int64
	}{"counter": {record.IncrementField("count", 7), 7}, "deleted": {record.Set("value", 0), 0}} {
		repeat := owner.Request{
			Key:     key,
			Payload: &owner.Execute{Step: owner.Step{RequestID: "request-1", Operations: []record.Operation{first.operation}}},
		}
		if err := node.From(reader).Execute(t.Context(), &repeat); format == 2 {
			// Its ids have no fingerprint, so a repeat looks like another write.
			require.ErrorIs(t, err, roamkv.ErrRequestIDExpired)
		} else {
			require.NoError(t, err)
			require.Equal(t, first.number, repeat.GetResults()[0].Number, "the request id must prevent a second write")
		}
	}
}

// requireMetadata checks the request ids and generations, which a backup omits.
func requireMetadata(t *testing.T, reader *roamkv.Node, format int) {
	ctx := t.Context()
	if format <= lastPlainIDFormat {
		requirePlainRequestIDs(t, reader, format)
	}
	deleted, err := reader.Get(ctx, "deleted")
	require.NoError(t, err)
	require.False(t, deleted.Exists(), "the tombstone's request id must prevent a second write")
	for _, key := range []string{"counter", "deleted"} {
		_, err = reader.Acquire(ctx, key, roamkv.WithGeneration(generation-1))
		require.ErrorIs(t, err, roamkv.ErrStaleGeneration, key)
	}
}

func requireRecords(t *testing.T, reader *roamkv.Node) {
	getRecord := func(key string) roamkv.Record {
		stored, err := reader.Get(t.Context(), key)
		require.NoError(t, err)
		return stored
	}
	requireCentury := func(expiresAt time.Time) { require.InDelta(t, 2127, expiresAt.Year(), 50) }
	require.Equal(t, binaryValue, getRecord("string").Value())
	require.Zero(t, getRecord("string").ExpiresAt())
	require.Equal(t, hashFields, maps.Collect(getRecord("hash").Fields()))
	require.Equal(t, map[string]string{"count": "7"}, maps.Collect(getRecord("counter").Fields()))
	require.Equal(t, map[string]string{"padding": paddingValue, "count": fmt.Sprint(patchCount)}, maps.Collect(getRecord("patched").Fields()))
	require.False(t, getRecord("deleted").Exists())
	for _, key := range []string{"expiring", "idle"} {
		require.Equal(t, "value", getRecord(key).Value())
		requireCentury(getRecord(key).ExpiresAt())
	}
	for _, key := range []string{"idle", "held"} {
		handle, err := reader.Acquire(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, "value", getRecord(key).Value())
		require.Zero(t, getRecord(key).ExpiresAt(), "a handle must suspend the idle expiry")
		require.NoError(t, handle.Release(t.Context()))
		requireCentury(getRecord(key).ExpiresAt())
	}

	lock, found := getRecord("locked").Lock("migration")
	require.True(t, found)
	require.Equal(t, "worker-1", lock.Holder)
	requireCentury(lock.ExpiresAt)
	unlocked, err := reader.Unlock(t.Context(), "locked", lock.Name, lock.Token)
	require.NoError(t, err)
	require.True(t, unlocked)
	next, err := reader.Lock(t.Context(), "locked", lock.Name, "worker-2", time.Minute)
	require.NoError(t, err)
	require.Greater(t, next.Token, lock.Token)
}
