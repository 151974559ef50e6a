package backup

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/roamkv/roamkv/internal/admin"
	"github.com/roamkv/roamkv/internal/bulk"
	"github.com/roamkv/roamkv/internal/ownership"
)

const (
	// termMargin is how often a partition may change its home after a backup
	// before its tokens reach the backup's token floor.
	termMargin = 1 << 16
)

// Create writes the cluster's records to a file with mode 0600. The file
// appears at path, replacing any other, only once it is complete and synced.
func Create(ctx context.Context, source Connection, path string, progress Progress) (Summary, error) {
	terms, err := source.checkNode(ctx)
	if err != nil {
		return Summary{}, err
	}
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return Summary{}, err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes the file of a failed backup
	writer, err := newFileWriter(file)
	if err != nil {
		return Summary{}, err
	}
	e := exporter{source: source, terms: terms, progress: progress, writer: writer}
	summary, err := e.exportCluster(ctx)
	if err != nil {
		return Summary{}, err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return Summary{}, err
	}
	return summary, syncDirectory(directory)
}

// computeTokenFloor returns the first token of the term that is termMargin above highestTerm.
func computeTokenFloor(highestTerm uint64) uint64 {
	const sampleToken = 1 << 62
	tokensPerTerm := sampleToken / ownership.GetTerm(sampleToken)
	return (highestTerm + termMargin) * tokensPerTerm
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// exporter writes concurrently read pages to one file.
type exporter struct {
	source   Connection
	terms    admin.Terms
	progress Progress

	mutex              sync.Mutex
	writer             *fileWriter
	recordCount        int64
	donePartitionCount int64
	highestTerm        uint64
}

func (e *exporter) exportCluster(ctx context.Context) (Summary, error) {
	startedAt := time.Now().UTC()
	if err := e.source.visitPages(ctx, e.terms, e.writePage); err != nil {
		return Summary{}, err
	}
	summary := Summary{
		ClusterID:   e.terms.ClusterID,
		StartedAt:   startedAt,
		FinishedAt:  time.Now().UTC(),
		RecordCount: e.recordCount,
		TokenFloor:  computeTokenFloor(max(e.terms.HighestTerm, e.highestTerm)),
	}
	return summary, e.writer.writeSummary(summary)
}

func (e *exporter) writePage(start bulk.Cursor, page bulk.Page) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, batch := range page.Batches {
		if err := e.writer.writeBlock(kindBatch, batch); err != nil {
			return err
		}
	}
	e.recordCount += int64(page.RecordCount)
	e.highestTerm = max(e.highestTerm, page.HighestTerm)
	e.donePartitionCount += int64(page.Next.Partition - start.Partition)
	e.progress("Reading partitions", e.donePartitionCount, int64(e.terms.PartitionCount))
	return nil
}
