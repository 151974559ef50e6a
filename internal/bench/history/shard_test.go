package history

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestEntriesReachShardsWithoutClosingTheWriter(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "history")
	writer, err := CreateWriter(path)
	require.NoError(t, err)
	defer writer.Close()

	const keyCount, entryCount = 10, 4*chunkEntryCount + 7
	first, err := writer.Append(Entry{Outcome: OutcomeUnknown})
	require.NoError(t, err)
	for index := 1; index < entryCount; index++ {
		_, err := writer.Append(Entry{Key: uint32(index % keyCount), Invoked: time.Duration(index), Outcome: OutcomeOK})
		require.NoError(t, err)
	}
	first.Outcome = OutcomeOK // its chunk has left the resident set

	shardPaths := []string{filepath.Join(directory, "0"), filepath.Join(directory, "1"), filepath.Join(directory, "2")}
	require.NoError(t, Split([]string{path}, shardPaths))
	require.NoFileExists(t, path)

	var foundKeys, foundEntries int
	for _, shardPath := range shardPaths {
		contents, err := os.ReadFile(shardPath)
		require.NoError(t, err)
		entries, err := AppendEntries(nil, iotest.HalfReader(bytes.NewReader(contents)))
		require.NoError(t, err)
		for group := range GroupByKey(entries) {
			for index, entry := range group {
				require.Equal(t, Entry{Key: group[0].Key, Invoked: time.Duration(index*keyCount) + time.Duration(entry.Key), Outcome: OutcomeOK}, entry)
			}
			foundKeys++
			foundEntries += len(group)
		}
	}
	require.Equal(t, keyCount, foundKeys)
	require.Equal(t, entryCount, foundEntries)
}

func TestConcurrentAppendsKeepEveryEntry(t *testing.T) {
	const writerCount, entryCount = 8, chunkEntryCount + 1
	path := filepath.Join(t.TempDir(), "history")
	writer, err := CreateWriter(path)
	require.NoError(t, err)
	var group errgroup.Group
	for key := range uint32(writerCount) {
		group.Go(func() error {
			for index := range time.Duration(entryCount) {
				if _, err := writer.Append(Entry{Key: key, Invoked: index, Outcome: OutcomeOK}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.NoError(t, writer.Close())

	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	entries, err := AppendEntries(nil, bytes.NewReader(contents))
	require.NoError(t, err)
	require.Len(t, entries, writerCount*entryCount)
	for recordEntries := range GroupByKey(entries) {
		for index, entry := range recordEntries {
			require.EqualValues(t, index, entry.Invoked)
		}
	}
}

func BenchmarkParallelAppend(b *testing.B) {
	writer, err := CreateWriter(filepath.Join(b.TempDir(), "history"))
	require.NoError(b, err)
	defer writer.Close()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if _, err := writer.Append(Entry{Outcome: OutcomeOK}); err != nil {
				b.Error(err)
			}
		}
	})
}

func TestTruncatedDownloadIsAnError(t *testing.T) {
	_, err := AppendEntries(nil, iotest.ErrReader(io.ErrUnexpectedEOF))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
