package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// lockedFileSystem makes a crashFileSystem safe for the goroutines of a Log.
type lockedFileSystem struct {
	*crashFileSystem
	mutex sync.Mutex
}

type lockedFile struct {
	File
	mutex *sync.Mutex
}

func lockUntilCall(mutex *sync.Mutex) (unlock func()) {
	mutex.Lock()
	return mutex.Unlock
}

func (s *lockedFileSystem) Create(path string) (File, error) {
	defer lockUntilCall(&s.mutex)()
	file, err := s.crashFileSystem.Create(path)
	return lockedFile{file, &s.mutex}, err
}

func (s *lockedFileSystem) Open(path string) (File, error) {
	defer lockUntilCall(&s.mutex)()
	file, err := s.crashFileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	return lockedFile{file, &s.mutex}, nil
}

func (s *lockedFileSystem) Rename(oldPath, newPath string) error {
	defer lockUntilCall(&s.mutex)()
	return s.crashFileSystem.Rename(oldPath, newPath)
}

func (s *lockedFileSystem) Remove(path string) error {
	defer lockUntilCall(&s.mutex)()
	return s.crashFileSystem.Remove(path)
}

func (s *lockedFileSystem) List(path string) ([]string, error) {
	defer lockUntilCall(&s.mutex)()
	return s.crashFileSystem.List(path)
}

func (s *lockedFileSystem) SyncDirectory(path string) error {
	defer lockUntilCall(&s.mutex)()
	return s.crashFileSystem.SyncDirectory(path)
}

func (f lockedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer lockUntilCall(f.mutex)()
	return f.File.ReadAt(buffer, offset)
}

func (f lockedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer lockUntilCall(f.mutex)()
	return f.File.WriteAt(data, offset)
}

func (f lockedFile) Sync() error {
	defer lockUntilCall(f.mutex)()
	return f.File.Sync()
}

// runParallelUntilCrash mutates and syncs the log beside its maintenance, of which compaction has several workers.
func (c *crashTest) runParallelUntilCrash(hasIOErrors bool) {
	c.fileSystem.clearFailure()
	c.useLog(mustOpen(c, &lockedFileSystem{crashFileSystem: c.fileSystem}))
	c.log.maxCompactionWorkers = 4
	remainingChanges := c.random.IntN(1000)
	c.fileSystem.beforeChange = func() error {
		if remainingChanges--; remainingChanges < 0 {
			return errCrashed
		}
		if random := c.fileSystem.random; hasIOErrors && random.IntN(30) == 0 {
			return ioErrors[random.IntN(len(ioErrors))]
		}
		return nil
	}
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	requests := make(chan struct{})
	defer close(requests)
	maintenance.Go(func() {
		for range requests {
			c.log.recordMaintenanceResult(c.log.runMaintenance())
		}
	})
	for {
		for range c.random.IntN(12) {
			c.mutateLog()
		}
		if c.random.IntN(20) == 0 {
			require.True(c, c.logStates[len(c.logStates)-1].isEqual(readState(c, c.log)))
		}
		if c.random.IntN(3) == 0 {
			requests <- struct{}{}
		}
		err := c.syncLog()
		if errors.Is(err, errCrashed) {
			return
		}
		require.NotErrorIs(c, err, ErrCorrupt)
	}
}

func TestCrashBesideParallelCompactionKeepsPrefix(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCrashTest(t, rand.New(rand.NewPCG(seed, 0)))
			c.fileSystem.random, c.hasCheckpoints = rand.New(rand.NewPCG(seed, 1)), seed%4 > 0
			var compactedSegments uint64
			for round := 0; round < 6 || compactedSegments == 0; round++ {
				c.runParallelUntilCrash(seed%3 == 0)
				compactedSegments += c.log.Stats().CompactedSegments
				if c.random.IntN(3) > 0 { // Otherwise only the process dies.
					c.fileSystem.root.losePower()
				}
			}
			c.fileSystem.clearFailure()
			c.checkRecovered(mustOpen(t, c.fileSystem))
		})
	}
}
