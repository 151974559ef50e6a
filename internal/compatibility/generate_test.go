//go:build fixture

package compatibility

import (
	"archive/tar"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/backup"
	"github.com/roamkv/roamkv/internal/backup/backuptest"
	"github.com/roamkv/roamkv/internal/credentials"
	"github.com/roamkv/roamkv/internal/storage"
)

// TestGenerateFixture runs through testdata/generate.sh.
func TestGenerateFixture(t *testing.T) {
	directory := t.TempDir()
	config := newConfig(t, directory)
	require.NoError(t, roamkv.CreateCredentials(config.CredentialsDir))
	require.NoError(t, roamkv.CreateCluster(config, roamkv.ClusterOptions{Nodes: 1, Partitions: 4}))
	writer := openNode(t, config)
	writeRecords(t, writer)
	_, err := backup.Create(t.Context(), backuptest.Connect(t, writer), filepath.Join(directory, backupFileName), backuptest.IgnoreProgress)
	require.NoError(t, err)
	require.NoError(t, writer.Close())

	// The fixture keeps the cluster's id, in a certificate, but no private key.
	require.NoError(t, os.Rename(filepath.Join(config.CredentialsDir, credentials.NodeCertificateFile), filepath.Join(directory, credentials.NodeCertificateFile)))
	output, err := os.Create(fmt.Sprintf("testdata/format-%d.tar.gz", storage.FormatVersion))
	require.NoError(t, err)
	compressor := gzip.NewWriter(output)
	archive := tar.NewWriter(compressor)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, compressor.Close())
	require.NoError(t, output.Close())
}

func writeRecords(t *testing.T, writer *roamkv.Node) {
	ctx := t.Context()
	requireNoError := func(_ any, err error) { require.NoError(t, err) }
	require.NoError(t, writer.Set(ctx, "string", "overwritten"))
	require.NoError(t, writer.Set(ctx, "string", binaryValue))
	require.NoError(t, writer.SetFields(ctx, "hash", hashFields))
	require.NoError(t, writer.SetWithTTL(ctx, "expiring", "value", century))
	require.NoError(t, writer.Set(ctx, "idle", "value"))
	requireNoError(writer.ExpireWhenIdle(ctx, "idle", century))
	requireNoError(writer.Lock(ctx, "locked", "migration", "worker-1", century))
	require.NoError(t, writer.Set(ctx, "deleted", "value"))
	requireNoError(writer.Delete(ctx, "deleted"))
	require.NoError(t, writer.SetField(ctx, "patched", "padding", paddingValue))
	for range patchCount {
		requireNoError(writer.Increment(ctx, "patched", "count", 1))
	}
	requireNoError(writer.Increment(ctx, "counter", "count", 7, roamkv.WithRequestID(requestID)))
	requireNoError(writer.Acquire(ctx, "counter", roamkv.WithGeneration(5)))
}
