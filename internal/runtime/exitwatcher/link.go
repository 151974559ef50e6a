package exitwatcher

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// Config configures a Link.
type Config struct {
	// SharedFile is the path that a separate process passes to WatchFile. If it is
	// empty, the Link runs the watcher as a child process, which requires Enable.
	SharedFile           string
	CredentialsDirectory string
	Logger               *slog.Logger
}

// Link is the node's side of the shared page. It implements core.ExitWatcher.
type Link struct {
	config       Config
	file         *os.File
	page         *page
	releaseFutex func()
	// incarnation is the highest that a plan has named.
	incarnation clustermap.Incarnation

	childPID       atomic.Int64
	stopSupervisor context.CancelFunc
	supervisor     sync.WaitGroup
}

// Open creates the shared page, and starts the watcher unless that runs separately.
func Open(config Config) (_ *Link, err error) {
	if config.CredentialsDirectory, err = filepath.Abs(config.CredentialsDirectory); err != nil {
		return nil, err
	}
	l := &Link{config: config}
	if config.SharedFile == "" {
		l.file, err = createAnonymousFile()
	} else {
		l.file, err = openSharedFile(config.SharedFile)
	}
	if err != nil {
		return nil, err
	}
	if err := l.acquirePage(); err != nil {
		return nil, errors.Join(err, l.closeFile())
	}
	ctx, cancel := context.WithCancel(context.Background())
	l.stopSupervisor = cancel
	if config.SharedFile == "" {
		l.supervisor.Go(func() { l.superviseChild(ctx) })
	}
	return l, nil
}

func (l *Link) acquirePage() (err error) {
	if l.config.SharedFile != "" {
		if err := unix.Flock(int(l.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
			return fmt.Errorf("lock %s, which only one node can use: %w", l.file.Name(), err)
		}
	}
	if l.page, err = mapPage(l.file); err != nil {
		return err
	}
	// A lease check may still read the page after Close.
	runtime.AddCleanup(l, (*page).unmap, l.page)
	l.releaseFutex, err = l.page.futex.acquire()
	l.page.minIncarnation.Store(0)
	return err
}

// IsRevoked implements core.ExitWatcher.
func (l *Link) IsRevoked(incarnation clustermap.Incarnation) bool {
	isRevoked := l.page.isRevoked(incarnation)
	runtime.KeepAlive(l)
	return isRevoked
}

// SetPlan implements core.ExitWatcher.
func (l *Link) SetPlan(next membership.ExitPlan) {
	if next.Incarnation > l.incarnation {
		l.incarnation = next.Incarnation
		l.page.minIncarnation.Store(uint64(next.Incarnation))
	}
	if err := l.page.writePlan(plan{next, l.config.CredentialsDirectory, getOwnProcessID()}); err != nil {
		l.config.Logger.Warn("cannot update the exit watcher", "error", err)
	}
}

// GetChildPID returns the process id of the watcher, or 0 unless it runs as a child.
func (l *Link) GetChildPID() int { return int(l.childPID.Load()) }

// Close makes the watcher report the node's exit, and waits until a child has ended.
func (l *Link) Close() error {
	l.stopSupervisor()
	l.releaseFutex()
	l.supervisor.Wait()
	return l.closeFile()
}

// closeFile unlocks explicitly, because the mapping keeps the file open.
func (l *Link) closeFile() error {
	return errors.Join(unix.Flock(int(l.file.Fd()), unix.LOCK_UN), l.file.Close())
}
