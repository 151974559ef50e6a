package storage

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

var ioErrors = []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EIO, syscall.EROFS}

// failChange fails the change that follows skippedCount others.
func (c *crashFileSystem) failChange(skippedCount int, failure error) {
	c.beforeChange = func() error {
		if skippedCount--; skippedCount == -1 {
			return failure
		}
		return nil
	}
}

func (c *crashFileSystem) clearFailure() { c.beforeChange = func() error { return nil } }

func TestFailedCommitIsRepeated(t *testing.T) {
	for _, failure := range ioErrors {
		random := rand.New(rand.NewPCG(1, 0))
		fileSystem, d, latest := fillDirectory(t, random)
		l := d.Replicas()
		for attempt := range 20 {
			fileSystem.failChange(attempt%2, failure) // The write or the sync.
			latest.mutateRandomly(random, l, 12)
			_, err := l.Sync()
			require.ErrorIs(t, err, failure)
		}
		require.ErrorIs(t, l.Err(), failure)
		require.True(t, l.IsBacklogged() && l.IsDirty())
		require.Equal(t, latest, readState(t, l))

		syncLog(t, l)
		require.NoError(t, l.Err())
		require.False(t, l.IsBacklogged() || l.IsDirty())
		fileSystem.root.losePower()
		require.Equal(t, latest, readState(t, mustOpen(t, fileSystem).Replicas()))
	}
}

// Any write, sync, create, rename or remove may fail. The process then either
// continues, or is restarted with or without its page cache.
func TestIOErrorsLoseNothingAndEndWithoutRestart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(56) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := newCrashTest(t, random)
			c.hasCheckpoints = seed >= 40
			for range 30 {
				d := mustOpen(t, c.fileSystem)
				c.useLog(d)
				c.runWithIOErrors(d)
				if random.IntN(2) == 0 {
					require.NoError(t, c.syncLog())
					c.log.recordMaintenanceResult(c.log.runMaintenance())
					require.NoError(t, c.log.Err())
					require.False(t, c.log.needsPreallocation() || c.log.needsCompaction() || c.log.IsBacklogged())
					require.NoError(t, d.control.Replace())
					require.NoError(t, d.control.Append([]byte("entry")))
					c.controlStates = [][]string{{"entry"}}
				}
				if random.IntN(2) == 0 {
					c.fileSystem.root.losePower()
				}
			}
		})
	}
}

func (c *crashTest) runWithIOErrors(d *Directory) {
	failureInterval := 3 + c.random.IntN(20)
	c.fileSystem.beforeChange = func() error {
		if c.random.IntN(failureInterval) == 0 {
			return ioErrors[c.random.IntN(len(ioErrors))]
		}
		return nil
	}
	defer c.fileSystem.clearFailure()
	for range c.random.IntN(200) {
		if err := c.runStep(d, 1+c.random.IntN(stepChoiceCount-1)); err != nil {
			require.ErrorAs(c, err, new(syscall.Errno))
		}
	}
}

func TestRestartAfterFailedSyncMakesWhatItFindsDurable(t *testing.T) {
	value := strings.Repeat("v", 10*sectorBytes)
	for name, write := range map[string]func(*Directory) error{
		"control log": func(d *Directory) error { return d.control.Append([]byte(value)) },
		"manifest":    func(d *Directory) error { return d.replicas.rewriteManifest() },
		"replica log": func(d *Directory) error {
			d.replicas.Put(0, "key", versioned.Copy{Value: value})
			_, err := d.replicas.Sync()
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := newCrashFileSystem(nil)
			d := mustOpen(t, fileSystem)
			d.replicas.SetSyncMark(0, 1)
			syncLog(t, d.replicas)
			fileSystem.failChange(1, syscall.EIO)
			require.ErrorIs(t, write(d), syscall.EIO)
			mustOpen(t, fileSystem)
			requireDurable(t, fileSystem.root)
		})
	}
}

func TestCompactionFreesSpaceWhileNoSegmentCanBeCreated(t *testing.T) {
	fileSystem := &restrictedFileSystem{FileSystem: newCrashFileSystem(nil)}
	l := mustOpen(t, fileSystem).Replicas()
	for !l.needsCompaction() || !l.needsPreallocation() {
		require.NoError(t, l.serveUrgentWork())
		l.Put(0, "key", versioned.Copy{Value: strings.Repeat("v", 300)})
		syncLog(t, l)
	}
	fileSystem.createError = syscall.EMFILE
	l.recordMaintenanceResult(l.runMaintenance())
	require.NoError(t, l.Err())
	require.False(t, l.needsCompaction() || l.needsPreallocation())
}

func TestShortageFailsLogOnlyBeforeActiveSegmentOverflows(t *testing.T) {
	fileSystem := &restrictedFileSystem{FileSystem: newCrashFileSystem(nil)}
	l := mustOpen(t, fileSystem).Replicas()
	for _, step := range []struct {
		activeEnd             int64
		createError, expected error
	}{{maxActiveBytes - 1, syscall.EMFILE, nil}, {maxActiveBytes, syscall.EMFILE, syscall.EMFILE}, {maxActiveBytes, nil, nil}} {
		l.active.end, fileSystem.createError = step.activeEnd, step.createError
		l.recordMaintenanceResult(l.runMaintenance())
		require.ErrorIs(t, l.Err(), step.expected)
		require.Equal(t, step.expected != nil, l.IsBacklogged())
	}
}

// restrictedFileSystem can fail Create, and the sync of testPath's parent.
type restrictedFileSystem struct {
	FileSystem
	createError, parentSyncError error
}

func (r *restrictedFileSystem) Create(path string) (File, error) {
	if r.createError != nil {
		return nil, r.createError
	}
	return r.FileSystem.Create(path)
}

func (r *restrictedFileSystem) SyncDirectory(path string) error {
	if r.parentSyncError != nil && path == filepath.Dir(testPath) {
		return r.parentSyncError
	}
	return r.FileSystem.SyncDirectory(path)
}

func TestOpenAcceptsParentThatCannotBeSynced(t *testing.T) {
	for failure, expected := range map[error]error{syscall.EINVAL: nil, syscall.EROFS: nil, syscall.ENOTSUP: nil, syscall.EIO: syscall.EIO} {
		_, err := openWithoutMaintenance(&restrictedFileSystem{FileSystem: newCrashFileSystem(nil), parentSyncError: failure})
		require.ErrorIs(t, err, expected)
	}
}
