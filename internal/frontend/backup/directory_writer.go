package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/support/durablefile"
)

const (
	// A segment ends at either limit, so that a copy of the directory can skip most files.
	maxSegmentBytes    = 1 << 30
	maxSegmentDuration = time.Hour

	// A full backup is due once the changes exceed both limits. That bounds what a restore
	// reads to five times a full backup, and what full backups add to a quarter of the changes.
	changesPerFullFactor = 4
	minChangesPerFull    = 256 << 20

	// fileCheckInterval limits for how long the manifest is rewritten after the loss of a file.
	fileCheckInterval = 2 * time.Second
)

// directoryWriter is the Sink of a continuous backup.
type directoryWriter struct {
	path    string
	source  Connection
	options FollowOptions

	// stopRefresh ends the full backup that runs beside a chain, and refreshes waits for that.
	stopRefresh context.CancelFunc
	refreshes   sync.WaitGroup

	mutex    sync.Mutex
	manifest *manifest
	// chain is the one that gets the changes. It joins the manifest with its first full backup.
	chain *chain
	// segment is nil, or writes the last element of chain.Segments.
	segment *segmentWriter
	// pendingFull has the number of the full backup in progress, or is zero.
	pendingFull fullBackup
	refreshErr  error
	// segmentErr is the first failure of a segment, whose end is unknown afterwards. Nothing is appended or saved then.
	segmentErr     error
	filesCheckedAt time.Time
	// completeAt is that of the manifest on the disk.
	completeAt time.Time
}

type segmentWriter struct {
	*fileWriter
	file      *os.File
	createdAt time.Time
}

func newDirectoryWriter(path string, saved *manifest, source Connection, options FollowOptions) *directoryWriter {
	w := &directoryWriter{path: path, source: source, options: options, manifest: saved, stopRefresh: func() {}, completeAt: saved.Position.CompleteAt}
	if len(saved.Chains) > 0 {
		w.chain = saved.Chains[len(saved.Chains)-1]
	}
	return w
}

func (w *directoryWriter) getCompleteAt() time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.completeAt
}

// close removes an unfinished full backup. It must not overlap a call of the Sink.
func (w *directoryWriter) close() error {
	w.stopRefresh()
	w.refreshes.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := w.endSegment()
	if w.pendingFull.Number != 0 {
		err = errors.Join(err, os.RemoveAll(filepath.Join(w.path, w.pendingFull.getName())))
	}
	w.pendingFull, w.refreshErr = fullBackup{}, nil
	return err
}

// BeginCopy implements Sink. The earlier chains stay, since they restore the times before the gap.
func (w *directoryWriter) BeginCopy(context.Context, admin.Terms) error {
	if err := w.close(); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.chain = new(chain)
	return errors.Join(removeUnlistedFiles(w.path, w.manifest, ""), w.beginFull())
}

// beginFull reserves a number below those of all segments with a change that the scan may lack.
func (w *directoryWriter) beginFull() error {
	w.manifest.LastNumber++
	w.pendingFull = fullBackup{Number: w.manifest.LastNumber}
	return w.endSegment()
}

// createFile appends, so that a file which is truncated meanwhile stays too short. A write at its former offset would hide that.
func (w *directoryWriter) createFile(name string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(w.path, name), os.O_WRONLY|os.O_APPEND|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := durablefile.SyncDirectory(w.path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// CopyRecords implements Sink. It writes the full backup that beginFull has begun.
func (w *directoryWriter) CopyRecords(ctx context.Context, initial admin.Terms) error {
	w.mutex.Lock()
	full := w.pendingFull
	w.mutex.Unlock()
	w.options.Logger.Info("taking a full backup", "file", full.getName())
	terms, err := w.source.readUnchangedTerms(ctx, initial)
	if err != nil {
		return err
	}
	file, err := w.createFile(full.getName())
	if err != nil {
		return err
	}
	output := &countingWriter{output: file}
	if full.Summary, err = exportCluster(ctx, w.source, terms, output, ignoreProgress); err == nil {
		full.Bytes = output.byteCount
		// This precedes the pruning of the files that it replaces.
		err = new(manifest).checkFile(w.path, full.getName(), full.Bytes)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	w.options.Logger.Info("finished the full backup", "file", full.getName(), "records", full.Summary.RecordCount, "bytes", full.Bytes)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingFull = full
	return nil
}

type countingWriter struct {
	output    io.Writer
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	size, err := w.output.Write(data)
	w.byteCount += int64(size)
	return size, err
}

// WriteChanges implements Sink.
func (w *directoryWriter) WriteChanges(_ context.Context, changes []bulk.Change, _ time.Time) error {
	var highestSequence uint64
	for _, change := range changes {
		highestSequence = max(highestSequence, change.Version.Sequence)
	}
	for _, batch := range bulk.SplitChanges(changes) {
		if err := w.appendBlock(batch.Encode(), highestSequence); err != nil {
			return err
		}
	}
	return nil
}

func (w *directoryWriter) appendBlock(payload []byte, highestSequence uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.segmentErr == nil {
		w.segmentErr = w.appendBlockLocked(payload, highestSequence)
	}
	return w.segmentErr
}

func (w *directoryWriter) appendBlockLocked(payload []byte, highestSequence uint64) error {
	if w.segment == nil {
		if err := w.beginSegment(); err != nil {
			return err
		}
	}
	if err := w.segment.writeBlock(kindChanges, payload); err != nil {
		return err
	}
	last := &w.chain.Segments[len(w.chain.Segments)-1]
	last.Bytes, last.Checksum = w.segment.offset, w.segment.checksum.Sum32()
	w.manifest.HighestSequence = max(w.manifest.HighestSequence, highestSequence)
	if last.Bytes >= maxSegmentBytes || time.Since(w.segment.createdAt) >= maxSegmentDuration {
		return w.endSegment()
	}
	return nil
}

func (w *directoryWriter) beginSegment() error {
	w.manifest.LastNumber++
	next := segment{Number: w.manifest.LastNumber}
	file, err := w.createFile(next.getName())
	if err != nil {
		return err
	}
	writer, err := segmentFormat.newWriter(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	w.segment, w.chain.Segments = &segmentWriter{writer, file, time.Now()}, append(w.chain.Segments, next)
	return nil
}

func (w *directoryWriter) endSegment() error {
	if w.segment == nil {
		return nil
	}
	file := w.segment.file
	w.segment = nil
	return errors.Join(file.Sync(), file.Close())
}

// SavePosition implements Sink. It also prunes the directory, and starts the next full backup if that is due.
func (w *directoryWriter) SavePosition(ctx context.Context, position Position) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.segment != nil && w.segmentErr == nil {
		w.segmentErr = w.segment.file.Sync()
	}
	if err := cmp.Or(w.segmentErr, w.refreshErr); err != nil {
		return err
	}
	if time.Since(w.filesCheckedAt) >= fileCheckInterval {
		if err := w.manifest.checkFiles(w.path); err != nil {
			return err
		}
		w.filesCheckedAt = time.Now()
	}
	w.addFinishedFull(position)
	w.manifest.Position = position
	w.chain.recordPosition(position)
	isPruned := w.manifest.pruneBefore(position.CompleteAt.Add(-w.options.Retention))
	if err := w.manifest.writeTo(w.path); err != nil {
		return err
	}
	if w.completeAt = position.CompleteAt; isPruned {
		if err := removeUnlistedFiles(w.path, w.manifest, w.pendingFull.getName()); err != nil {
			return err
		}
	}
	if w.pendingFull.Number == 0 && w.isFullDue() {
		return w.startRefresh(ctx, position.getTerms())
	}
	return nil
}

// addFinishedFull waits for a position from after the scan, which shows that the source and its user are still the same.
func (w *directoryWriter) addFinishedFull(position Position) {
	isFirst := len(w.chain.Fulls) == 0
	if w.pendingFull.Bytes == 0 || !isFirst && position.SavedAt.Before(w.pendingFull.Summary.FinishedAt) {
		return
	}
	if isFirst {
		w.manifest.Chains = append(w.manifest.Chains, w.chain)
	}
	w.chain.Fulls, w.pendingFull = append(w.chain.Fulls, w.pendingFull), fullBackup{}
}

// isFullDue also asks for a full backup once in each retention period, without which nothing could be pruned.
func (w *directoryWriter) isFullDue() bool {
	newest, changeBytes := w.chain.Fulls[len(w.chain.Fulls)-1], int64(0)
	for _, s := range w.chain.listSegmentsAfter(newest) {
		changeBytes += s.Bytes
	}
	isOld := w.chain.CompleteAt.Sub(newest.Summary.FinishedAt) >= w.options.Retention
	return changeBytes > max(changesPerFullFactor*newest.Bytes, minChangesPerFull) || isOld && changeBytes > 0
}

func (w *directoryWriter) startRefresh(ctx context.Context, terms admin.Terms) error {
	if err := w.beginFull(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	w.stopRefresh = cancel
	w.refreshes.Go(func() {
		defer cancel()
		err := w.CopyRecords(ctx, terms)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.refreshErr = err
	})
	return nil
}
