package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/support/durablefile"
)

// This file opens the directory of a continuous backup, and runs its Follower.

const (
	// DefaultRetention is the default of FollowOptions.Retention.
	DefaultRetention = 24 * time.Hour

	directoryReaderCount  = 4
	directorySaveInterval = 500 * time.Millisecond
	// stopTimeout limits the wait for the last changes after ctx has ended.
	stopTimeout = 5 * time.Second
)

// FollowOptions configure Follow.
type FollowOptions struct {
	// Retention is how far back the directory can at least restore. Older files are deleted.
	Retention time.Duration
	Logger    *slog.Logger
}

// Follow writes a full backup of source and then its changes to the directory at path, or continues what that has.
// When ctx ends, it saves the writes that were acknowledged until then if it can do so within seconds. It returns the
// time before which the directory has all writes, which is zero if it has no full backup yet.
func Follow(ctx context.Context, source Connection, path string, options FollowOptions) (completeAt time.Time, err error) {
	if err := durablefile.MakeDirectory(path); err != nil {
		return time.Time{}, err
	}
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	if isLocked, err := lock.TryLock(); err != nil || !isLocked {
		return time.Time{}, fmt.Errorf("lock %s: %w", path, cmp.Or(err, errors.New("another 'roamkv backup --follow' is writing to it")))
	}
	defer lock.Close()
	saved, err := recoverDirectory(path, options.Retention)
	if err != nil {
		return time.Time{}, err
	}
	if len(saved.Chains) > 0 {
		options.Logger.Info("resuming the backup", "directory", path, "complete_at", saved.Position.CompleteAt)
	}
	writer := newDirectoryWriter(path, saved, source.WithRetriesForEver(options.Logger), options)
	follower := Follower{Source: source, Sink: writer, ReaderCount: directoryReaderCount, SaveInterval: directorySaveInterval, Logger: options.Logger}
	position := saved.Position

	followContext, stopFollowing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopFollowing()
	group, followContext := errgroup.WithContext(followContext)
	group.Go(func() error {
		select {
		case <-ctx.Done():
			writer.waitUntilCurrent(followContext)
			stopFollowing()
		case <-followContext.Done():
		}
		return nil
	})
	group.Go(func() error { return follower.Run(followContext, position) })
	if err = group.Wait(); ctx.Err() != nil && errors.Is(err, context.Canceled) {
		err = nil
	}
	if err = errors.Join(err, writer.close()); err == nil {
		err = writer.manifest.checkFiles(path)
	}
	if isDiskFull(err) {
		err = fmt.Errorf("%w\nenlarge the disk, or start again with a shorter --keep, which can delete the files before the newest full backup", err)
	}
	return writer.getCompleteAt(), err
}

// waitUntilCurrent returns once the directory has every write that was acknowledged before the call, or after stopTimeout.
func (w *directoryWriter) waitUntilCurrent(ctx context.Context) {
	const pollInterval = 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	terms, err := w.source.checkNode(ctx)
	for err == nil && !w.getCompleteAt().After(terms.ClusterTime) {
		err = sleep(ctx, pollInterval)
	}
}

// recoverDirectory returns the manifest of the directory, which it creates if there is no backup. It removes what a crash has left,
// and what retention does not need, so that a full disk has space again.
func recoverDirectory(path string, retention time.Duration) (*manifest, error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	m, err := readManifest(path)
	if errors.Is(err, fs.ErrNotExist) && !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return dataFileName.MatchString(entry.Name()) }) {
		m = &manifest{DirectoryID: max(rand.Uint32(), 1)}
		return m, errors.Join(m.writeTo(path), removeUnlistedFiles(path, m, ""))
	}
	if err != nil {
		return nil, adviseNewDirectory(err)
	}
	isPruned := m.pruneBefore(m.Position.CompleteAt.Add(-retention))
	if err := m.checkFiles(path); err != nil {
		return nil, err
	}
	if err := m.truncateLastSegment(path); err != nil {
		return nil, err
	}
	if isPruned {
		if err := m.writePruned(path, m.writeTo); err != nil {
			return nil, err
		}
	}
	return m, removeUnlistedFiles(path, m, "")
}

// writePruned calls write, which stores m. If the disk is full, it first deletes the files that m no longer lists.
// After a crash in between, the next start prunes those again before it looks for them.
func (m *manifest) writePruned(directory string, write func(directory string) error) error {
	if err := write(directory); !isDiskFull(err) {
		return err
	}
	if err := removeUnlistedFiles(directory, m, ""); err != nil {
		return err
	}
	return write(directory)
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func adviseNewDirectory(err error) error {
	return fmt.Errorf("%w\nthe backup cannot continue in this directory; keep it for what it can still restore, and name another", err)
}

// checkFiles returns an error if a listed file is missing or has a wrong size.
func (m *manifest) checkFiles(directory string) error {
	for name, expectedByteCount := range m.listFiles() {
		if err := m.checkFile(directory, name, expectedByteCount); err != nil {
			return adviseNewDirectory(err)
		}
	}
	return nil
}

func (m *manifest) checkFile(directory, name string, expectedByteCount int64) error {
	path := filepath.Join(directory, name)
	info, err := os.Stat(path)
	if err == nil {
		err = m.checkSize(name, info.Size(), expectedByteCount)
	}
	if err != nil {
		return describeFileError(path, err)
	}
	return nil
}

func (m *manifest) truncateLastSegment(directory string) error {
	name := m.getLastSegmentName()
	if name == "" {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(m.listFiles()[name]), file.Sync(), file.Close())
}

// describeFileError names a file that the manifest lists.
func describeFileError(path string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w, but %s lists it", path, ErrMissing, manifestName)
	}
	return fmt.Errorf("%s: %w", path, err)
}

// removeUnlistedFiles keeps the files that m lists, or that are no part of a backup, and the one named pendingName.
func removeUnlistedFiles(directory string, m *manifest, pendingName string) error {
	entries, err := os.ReadDir(directory)
	sizes := m.listFiles()
	for _, entry := range entries {
		name := entry.Name()
		_, isListed := sizes[name]
		if (m.mayHaveCreated(name) || temporaryFileName.MatchString(name)) && !isListed && name != pendingName {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
	}
	return err
}
