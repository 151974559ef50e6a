package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/support/durablefile"
)

// Create writes the cluster's records to a file with mode 0600. The file
// appears at path only once it is complete and synced. If path exists by then, it
// stays as it is, and the error matches [fs.ErrExist].
func Create(ctx context.Context, source Connection, path string, progress Progress) (Summary, error) {
	return writeFile(ctx, source, path, progress, func(file *renameio.PendingFile) error { return publishNewFile(file, path) })
}

// CreateOrReplace is Create, except that it replaces a file at path.
func CreateOrReplace(ctx context.Context, source Connection, path string, progress Progress) (Summary, error) {
	return writeFile(ctx, source, path, progress, (*renameio.PendingFile).CloseAtomicallyReplace)
}

// publishNewFile gives file the name path, unless that exists.
func publishNewFile(file *renameio.PendingFile, path string) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Link(file.Name(), path); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	// On a file system without hard links, an empty file reserves the name.
	reserved, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(reserved.Close(), file.CloseAtomicallyReplace())
}

// Stream is Create for a pipe or another output that has no name. After an error,
// the output lacks its summary, so that no restore accepts it.
func Stream(ctx context.Context, source Connection, output io.Writer, progress Progress) (Summary, error) {
	terms, err := source.checkNode(ctx)
	if err != nil {
		return Summary{}, err
	}
	return exportCluster(ctx, source, terms, output, progress)
}

func writeFile(ctx context.Context, source Connection, path string, progress Progress, publish func(*renameio.PendingFile) error) (Summary, error) {
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return Summary{}, err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes the temporary name
	summary, err := Stream(ctx, source, file, progress)
	if err != nil {
		return Summary{}, err
	}
	if err := publish(file); err != nil {
		return Summary{}, err
	}
	return summary, durablefile.SyncDirectory(directory)
}

// exporter writes concurrently read pages to one file.
type exporter struct {
	counter *partitionCounter

	mutex           sync.Mutex
	writer          *fileWriter
	recordCount     int64
	highestSequence uint64
}

func exportCluster(ctx context.Context, source Connection, terms admin.Terms, output io.Writer, progress Progress) (Summary, error) {
	writer, err := newFileWriter(output)
	if err != nil {
		return Summary{}, err
	}
	cursors := listRanges(Selection{}, terms.PartitionCount)
	e := exporter{counter: newPartitionCounter(cursors, progress), writer: writer}
	if err := source.visitPages(ctx, terms, cursors, e.writePage); err != nil {
		return Summary{}, err
	}
	// Only a reading that follows the scan bounds its states, whatever the delays of the replies and the rate of cluster time.
	finalTerms, err := source.readUnchangedTerms(ctx, terms)
	if err != nil {
		return Summary{}, err
	}
	summary := Summary{
		ClusterID:   terms.ClusterID,
		StartedAt:   terms.ClusterTime.UTC(),
		FinishedAt:  selectLater(terms.ClusterTime, finalTerms.ClusterTime).UTC(),
		RecordCount: e.recordCount,
		Ceiling:     terms.Ceiling,
		Prefixes:    terms.Prefixes,
	}
	summary.TokenFloor = computeTokenFloor(terms, e.highestSequence, summary.FinishedAt)
	return summary, e.writer.writeSummary(summary)
}

func (e *exporter) writePage(_ context.Context, start bulk.Cursor, page bulk.Page, _ time.Time) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, batch := range page.Batches {
		if err := e.writer.writeBlock(kindBatch, batch); err != nil {
			return err
		}
	}
	e.recordCount += int64(page.RecordCount)
	e.highestSequence = max(e.highestSequence, page.HighestSequence)
	e.counter.countPage(start, page)
	return nil
}
