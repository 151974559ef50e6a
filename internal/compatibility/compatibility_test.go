package compatibility

import (
	"archive/tar"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/backup"
	"github.com/roamkv/roamkv/internal/backup/backuptest"
	"github.com/roamkv/roamkv/internal/credentials"
	"github.com/roamkv/roamkv/internal/storage"
	"github.com/roamkv/roamkv/internal/testcluster"
)

// The contents of every fixture.
const (
	backupFileName = "records.backup"
	binaryValue    = "binary\x00\xff\r\nvalue"
	requestID      = "request-1"
	century        = 100 * 365 * 24 * time.Hour
)

// Since format 2, one record is large enough to be stored as a chain of patches.
const patchCount = 5

var paddingValue = strings.Repeat("padding", 1000)

var hashFields = map[string]string{"user": "zoë", "empty": "", "\x00": "binary name"}

func TestNodeOpensDataDirectoryOfEveryFormat(t *testing.T) {
	for format := 1; format <= storage.FormatVersion; format++ {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			reader, ctx := openNode(t, newConfig(t, extractFixture(t, format))), t.Context()
			count, err := reader.Increment(ctx, "counter", "count", 7, roamkv.WithRequestID(requestID))
			require.NoError(t, err)
			require.EqualValues(t, 7, count, "the request id must prevent a second increment")
			_, err = reader.Acquire(ctx, "counter", roamkv.WithGeneration(4))
			require.ErrorIs(t, err, roamkv.ErrStaleGeneration)
			requireRecords(t, reader)
			if format >= 2 {
				patched, err := reader.Get(ctx, "patched")
				require.NoError(t, err)
				require.Equal(t, map[string]string{"padding": paddingValue, "count": fmt.Sprint(patchCount)}, maps.Collect(patched.Fields()))
			}
		})
	}
}

func TestBackupOfEveryFormatRestores(t *testing.T) {
	for format := 1; format <= storage.FormatVersion; format++ {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			file, err := backup.Open(t.Context(), filepath.Join(extractFixture(t, format), backupFileName), backuptest.IgnoreProgress)
			require.NoError(t, err)
			defer file.Close()
			target := backuptest.StartCluster(t, testcluster.Options{Nodes: 1}, file.Summary.FormatID()).Node(0)
			_, err = file.Restore(t.Context(), backuptest.Connect(t, target), backuptest.IgnoreProgress)
			require.NoError(t, err)
			requireRecords(t, target)
		})
	}
}

func TestNodeRefusesNewerFormat(t *testing.T) {
	config := newConfig(t, extractFixture(t, storage.FormatVersion))
	path := filepath.Join(config.DataDir, "identity.json")
	identity, err := os.ReadFile(path)
	require.NoError(t, err)
	newer := regexp.MustCompile(`"format":\d+`).ReplaceAll(identity, fmt.Appendf(nil, `"format":%d`, storage.FormatVersion+1))
	require.NoError(t, os.WriteFile(path, newer, 0o600))

	_, err = roamkv.Start(config)
	require.ErrorIs(t, err, storage.ErrNewerFormat)
	require.ErrorContains(t, err, config.DataDir)
	require.ErrorContains(t, err, fmt.Sprintf("it has format %d and this release supports up to %d; upgrade roamkv", storage.FormatVersion+1, storage.FormatVersion))

	require.NoError(t, os.WriteFile(path, identity, 0o600))
	requireRecords(t, openNode(t, config)) // the refusal has left the data as it was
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
	require.False(t, getRecord("deleted").Exists())
	for _, key := range []string{"expiring", "idle"} {
		require.Equal(t, "value", getRecord(key).Value())
		requireCentury(getRecord(key).ExpiresAt())
	}
	_, err := reader.Acquire(t.Context(), "idle")
	require.NoError(t, err)
	require.Zero(t, getRecord("idle").ExpiresAt(), "a handle must suspend the idle expiry")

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

// newConfig returns the configuration of a fixture's node. If the fixture has a
// certificate, it issues new credentials for the cluster that it names.
func newConfig(t *testing.T, fixtureDirectory string) roamkv.Config {
	config := roamkv.Config{
		Name:           "fixture",
		Zone:           "zone-1",
		DataDir:        filepath.Join(fixtureDirectory, "data"),
		CredentialsDir: filepath.Join(t.TempDir(), "credentials"),
		ListenAddress:  testcluster.PickAddress(t),
		Logger:         slog.New(slog.NewTextHandler(t.Output(), nil)),
		Timeout:        testcluster.Timeout,
	}
	if certificate, err := os.ReadFile(filepath.Join(fixtureDirectory, credentials.NodeCertificateFile)); err == nil {
		require.NoError(t, roamkv.CreateCredentials(config.CredentialsDir))
		require.NoError(t, os.WriteFile(filepath.Join(config.CredentialsDir, credentials.NodeCertificateFile), certificate, 0o600))
		require.NoError(t, credentials.Renew(config.CredentialsDir))
	}
	return config
}

func openNode(t *testing.T, config roamkv.Config) *roamkv.Node {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	opened, err := roamkv.Open(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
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
