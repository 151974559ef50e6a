// Package storage keeps a node's data on disk: the replica log, which holds
// the copies of records, and the control log, which holds the membership state.
//
//	identity.json               format version, cluster ID, node name and creation
//	lock                        held by the process that has the directory open
//	last-lease                  written by package node
//	*/end                       see end_marker.go
//	control/log                 see control.go
//	owner-logs/even, odd        see holder_log.go
//	owner-logs/second/          see holder_store.go
//	replicas/manifest           see manifest.go
//	replicas/NUMBER.segment     batches (batch.go) of entries (entry.go)
//	replicas/NUMBER.checkpoint  see checkpoint.go
//	replicas/damaged            see scrub.go
//
// docs/protocol/storage.md explains the design.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/roamkv/roamkv/internal/support/durablefile"
)

// The errors of this package, for errors.Is.
var (
	ErrLocked      = errors.New("in use by another process")
	ErrWrongOwner  = errors.New("belongs to another cluster or node")
	ErrNewerFormat = errors.New("written in a newer format")
	ErrCorrupt     = errors.New("corrupt data")
	ErrClosed      = errors.New("storage is closed")
)

const (
	lockFileName         = "lock"
	controlDirectoryName = "control"
	replicaDirectoryName = "replicas"
)

// Options configure Open.
type Options struct {
	// ClusterID and NodeName must match those with which the directory was created.
	ClusterID, NodeName string
	// Logger is nil to log nothing.
	Logger *slog.Logger
	// FileSystem is nil for OSFileSystem.
	FileSystem FileSystem
	// MinSegmentBytes is the segment size of a small replica log. 0 means 1 MiB.
	MinSegmentBytes int64
	// MinCheckpointBytes is the live data from which the replica log has a checkpoint. 0 means 256 MiB.
	MinCheckpointBytes int64
	// MaxUnsyncedBytes is the threshold of Log.IsBacklogged. 0 means 16 MiB.
	MaxUnsyncedBytes int64
	// CheckUpgrade, if not nil, can refuse a directory of an earlier release before it is changed.
	// It gets the entries of the control log.
	CheckUpgrade func(controlEntries [][]byte) error
}

func (o Options) applyDefaults() Options {
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.FileSystem == nil {
		o.FileSystem = OSFileSystem{}
	}
	o.MinSegmentBytes = cmp.Or(o.MinSegmentBytes, 1<<20)
	o.MinCheckpointBytes = cmp.Or(o.MinCheckpointBytes, 256<<20)
	o.MaxUnsyncedBytes = cmp.Or(o.MaxUnsyncedBytes, 16<<20)
	return o
}

// Directory is an open data directory.
type Directory struct {
	path    string
	options Options

	identityMutex sync.Mutex
	identity      identity

	lock           io.Closer
	replicas       *Log
	control        *ControlLog
	controlEntries [][]byte
	holder         *HolderStore
	holderWrites   [][]byte

	closeOnce sync.Once
	closeErr  error
}

// Open locks the data directory at path, creating it if need be, and recovers
// its logs. Everything that it finds is durable when it returns (R1). A
// corrupt log is renamed, reported to the logger and replaced by an empty one.
func Open(path string, options Options) (*Directory, error) {
	if path == "" {
		return nil, errors.New("the data directory path is empty")
	}
	d := &Directory{path: filepath.Clean(path), options: options.applyDefaults()}
	if err := d.open(); err != nil {
		d.Close()
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	d.replicas.startMaintenance()
	return d, nil
}

func (d *Directory) open() (err error) {
	fileSystem := d.options.FileSystem
	if err := durablefile.MakeDirectoryIn(fileSystem, d.path); err != nil {
		return err
	}
	if d.lock, err = fileSystem.Lock(filepath.Join(d.path, lockFileName)); err != nil {
		return err
	}
	identityPath, owner := filepath.Join(d.path, identityFileName), newIdentity(baseFormatVersion, d.options.ClusterID, d.options.NodeName)
	if d.identity, err = d.establishIdentity(identityPath, owner); err != nil {
		return err
	}
	format := d.identity.Format
	err = d.openSubdirectory(controlDirectoryName, func(path string) (err error) {
		d.control, d.controlEntries, err = openControlLog(fileSystem, path)
		return err
	})
	if err != nil {
		return err
	}
	err = d.openSubdirectory(holderDirectoryName, func(path string) (err error) {
		d.holder, d.holderWrites, err = openHolderStore(fileSystem, path)
		return err
	})
	if err != nil {
		return err
	}
	err = d.openSubdirectory(replicaDirectoryName, func(path string) (err error) {
		d.replicas, err = openLog(path, d.options, func() error { return d.raiseFormat(FormatVersion) })
		return err
	})
	if err != nil {
		return err
	}
	if d.options.CheckUpgrade != nil {
		if err := d.options.CheckUpgrade(d.controlEntries); err != nil {
			return fmt.Errorf("it keeps format %d, so its release can still use it: %w", format, err)
		}
	}
	// Until now the previous release could still open the directory. It must
	// refuse it before either log gets an entry of the new format.
	d.replicas.needsNewestFormat.Store(format == FormatVersion)
	return d.raiseFormat(baseFormatVersion)
}

// establishIdentity checks the identity file, or writes it, and returns its
// contents. Logs whose owner cannot be verified are quarantined first.
func (d *Directory) establishIdentity(path string, expected identity) (identity, error) {
	stored, cause := checkIdentity(d.options.FileSystem, path, expected)
	if !errors.Is(cause, fs.ErrNotExist) && !errors.Is(cause, ErrCorrupt) {
		return stored, cause
	}
	for _, name := range []string{controlDirectoryName, holderDirectoryName, replicaDirectoryName} {
		if err := d.quarantineSubdirectory(name, cause); err != nil {
			return identity{}, err
		}
	}
	return expected, writeIdentity(d.options.FileSystem, path, expected)
}

// openSubdirectory calls open, and again on an empty subdirectory if it reports corruption.
func (d *Directory) openSubdirectory(name string, open func(path string) error) error {
	path := filepath.Join(d.path, name)
	createAndOpen := func() error {
		if err := durablefile.MakeDirectoryIn(d.options.FileSystem, path); err != nil {
			return err
		}
		// A killed process may have left names that are visible but not durable.
		if err := d.options.FileSystem.SyncDirectory(path); err != nil {
			return err
		}
		return open(path)
	}
	cause := createAndOpen()
	if !errors.Is(cause, ErrCorrupt) {
		return cause
	}
	if err := d.quarantineSubdirectory(name, cause); err != nil {
		return err
	}
	return createAndOpen()
}

// quarantineSubdirectory renames a subdirectory, if it exists, to NAME.corrupt-N.
func (d *Directory) quarantineSubdirectory(name string, cause error) error {
	fileSystem := d.options.FileSystem
	names, err := fileSystem.List(d.path)
	if err != nil || !slices.Contains(names, name) {
		return err
	}
	newName := name
	for number := 1; slices.Contains(names, newName); number++ {
		newName = fmt.Sprintf("%s.corrupt-%d", name, number)
	}
	newPath := filepath.Join(d.path, newName)
	if err := fileSystem.Rename(filepath.Join(d.path, name), newPath); err != nil {
		return err
	}
	d.options.Logger.Error("a log is damaged, so the node starts without it; delete the moved copy once the cluster is healthy",
		"log", name, "moved_to", newPath, "error", cause)
	return fileSystem.SyncDirectory(d.path)
}

// Replicas returns the replica log.
func (d *Directory) Replicas() *Log { return d.replicas }

// Control returns the control log and the entries that it held at Open.
func (d *Directory) Control() (*ControlLog, [][]byte) { return d.control, d.controlEntries }

// TakeHolderStore returns the holder store and, at the first call, the writes that it held at Open.
func (d *Directory) TakeHolderStore() (_ *HolderStore, writes [][]byte) {
	writes, d.holderWrites = d.holderWrites, nil
	return d.holder, writes
}

// Close syncs and closes the logs, and releases the lock. It is idempotent.
func (d *Directory) Close() error {
	d.closeOnce.Do(func() {
		if d.replicas != nil {
			d.closeErr = d.replicas.close()
		}
		if d.control != nil {
			d.closeErr = errors.Join(d.closeErr, d.control.close())
		}
		if d.holder != nil {
			d.closeErr = errors.Join(d.closeErr, d.holder.close())
		}
		if d.lock != nil {
			d.closeErr = errors.Join(d.closeErr, d.lock.Close())
		}
	})
	return d.closeErr
}
