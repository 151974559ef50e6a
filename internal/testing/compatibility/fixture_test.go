package compatibility

import (
	"archive/tar"
	"compress/gzip"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/backup/backuptest"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// A fixture has one directory for each of nodeCounts. Each holds the data
// directories of a stopped cluster, its certificate and a backup.

var fixturePath = flag.String("write-fixture", "", "write a fixture to this path; see testdata/generate.sh")

const (
	backupFileName = "records.backup"
	binaryValue    = "binary\x00\xff\r\nvalue"
	generation     = 5
	century        = 100 * 365 * 24 * time.Hour
	// patchCount increments of a record with paddingValue are stored as a chain.
	patchCount = 5
)

var (
	nodeCounts   = []int{1, 3}
	paddingValue = strings.Repeat("padding", 1000)
	hashFields   = map[string]string{"user": "zoë", "empty": "", "\x00": "binary name"}
)

func getClusterDirectory(fixtureDirectory string, nodeCount int) string {
	return filepath.Join(fixtureDirectory, fmt.Sprint("cluster-of-", nodeCount))
}

func TestWriteFixture(t *testing.T) {
	if *fixturePath == "" {
		t.Skip("needs -write-fixture")
	}
	directory := t.TempDir()
	for _, nodeCount := range nodeCounts {
		writeCluster(t, getClusterDirectory(directory, nodeCount), nodeCount)
	}
	output, err := os.Create(*fixturePath)
	require.NoError(t, err)
	compressor := gzip.NewWriter(output)
	archive := tar.NewWriter(compressor)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), compressor.Close(), output.Close()))
}

func writeCluster(t *testing.T, outputDirectory string, nodeCount int) {
	require.NoError(t, os.MkdirAll(outputDirectory, 0o700))
	cluster := testcluster.Start(t, testcluster.Options{Nodes: nodeCount, Partitions: 4})
	// This adds an expulsion, a join and reconfigurations to the control logs.
	cluster.Restart(nodeCount - 1)
	cluster.WaitUntilSettled()
	writeRecords(t, cluster.Node(0), cluster.Node(nodeCount-1))
	writeSessions(t, cluster.Node(0))
	_, err := backup.Create(t.Context(), backuptest.Connect(t, cluster.Node(0)), filepath.Join(outputDirectory, backupFileName), backuptest.IgnoreProgress)
	require.NoError(t, err)
	writeUnfinishedState(t, cluster)
	cluster.StopAll()

	for index := range nodeCount {
		config := cluster.Config(index)
		require.NoError(t, os.Rename(config.DataDir, filepath.Join(outputDirectory, config.Name)))
	}
	// The fixture keeps the cluster's id, in a certificate, but no private key.
	const certificateFile = credentials.NodeCertificateFile
	require.NoError(t, os.Rename(filepath.Join(cluster.Config(0).CredentialsDir, certificateFile), filepath.Join(outputDirectory, certificateFile)))
}

func writeRecords(t *testing.T, writer, forwarder *roamkv.Node) {
	ctx := t.Context()
	requireNoError := func(_ any, err error) { require.NoError(t, err) }
	require.NoError(t, writer.Set(ctx, "string", "overwritten"))
	require.NoError(t, writer.Set(ctx, "string", binaryValue))
	require.NoError(t, writer.SetFields(ctx, "hash", hashFields))
	require.NoError(t, writer.SetWithTTL(ctx, "expiring", "value", century))
	requireNoError(writer.Acquire(ctx, "held"))
	for _, key := range []string{"idle", "held"} {
		require.NoError(t, forwarder.Set(ctx, key, "value"))
		requireNoError(forwarder.ExpireWhenIdle(ctx, key, century))
	}
	requireNoError(writer.Lock(ctx, "locked", "migration", "worker-1", century))
	require.NoError(t, writer.SetField(ctx, "patched", "padding", paddingValue))
	for range patchCount {
		requireNoError(writer.Increment(ctx, "patched", "count", 1))
	}
	requireNoError(writer.Acquire(ctx, "counter", roamkv.WithGeneration(generation)))
	requireNoError(forwarder.Increment(ctx, "counter", "count", 7, roamkv.WithRequestID(writer.NewRequestID())))

	deleted, err := writer.Acquire(ctx, "deleted", roamkv.WithGeneration(generation))
	require.NoError(t, err)
	require.NoError(t, deleted.Set(ctx, "value", roamkv.WithRequestID(writer.NewRequestID())))
	requireNoError(deleted.Delete(ctx))
	require.NoError(t, deleted.Release(ctx))
}

// makeConfigs returns the configurations of a fixture's nodes, with new
// addresses and new credentials for the cluster that its certificate names.
func makeConfigs(t *testing.T, clusterDirectory string, nodeCount int) (configs []roamkv.Config) {
	credentialsDirectory := filepath.Join(t.TempDir(), "credentials")
	certificate, err := os.ReadFile(filepath.Join(clusterDirectory, credentials.NodeCertificateFile))
	require.NoError(t, err)
	require.NoError(t, roamkv.CreateCredentials(credentialsDirectory))
	require.NoError(t, os.WriteFile(filepath.Join(credentialsDirectory, credentials.NodeCertificateFile), certificate, 0o600))
	require.NoError(t, credentials.Renew(credentialsDirectory))

	addresses := make([]string, nodeCount)
	for index := range addresses {
		addresses[index] = testcluster.PickAddress(t)
		name := fmt.Sprint("node-", index)
		config := roamkv.Config{
			Name: name, Zone: fmt.Sprint("zone-", index),
			DataDir: filepath.Join(clusterDirectory, name), CredentialsDir: credentialsDirectory,
			ListenAddress: addresses[index],
			Logger:        slog.New(slog.NewTextHandler(t.Output(), nil)),
			Timeout:       testcluster.Timeout,
		}
		if nodeCount > 1 {
			config.Join = addresses
		}
		configs = append(configs, config)
	}
	return configs
}

// startCluster returns the first node once all are ready.
func startCluster(t *testing.T, configs []roamkv.Config) *roamkv.Node {
	return startNodes(t, configs)[0]
}

func startNodes(t *testing.T, configs []roamkv.Config) (nodes []*roamkv.Node) {
	for _, config := range configs {
		started, err := roamkv.Start(config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, started.Close()) })
		nodes = append(nodes, started)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	for _, started := range nodes {
		require.NoError(t, started.WaitUntilReady(ctx))
	}
	return nodes
}

func extractFixture(t *testing.T, format int) (directory string) {
	compressed, err := os.Open(fmt.Sprintf("testdata/format-%d.tar.gz", format))
	require.NoError(t, err)
	defer compressed.Close()
	decompressor, err := gzip.NewReader(compressed)
	require.NoError(t, err)
	directory = t.TempDir()
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return directory
		}
		require.NoError(t, err)
		require.True(t, filepath.IsLocal(header.Name), header.Name)
		if path := filepath.Join(directory, header.Name); header.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(path, 0o700))
		} else {
			contents, err := io.ReadAll(archive)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, contents, 0o600))
		}
	}
}
