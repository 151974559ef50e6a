package simulator

import (
	"errors"
	"slices"

	"github.com/roamkv/roamkv/internal/replication/replicationtest"
)

var errDisk = errors.New("simulated disk error")

// disk is a node's data directory.
type disk struct {
	replicas   *replicationtest.Store
	controlLog [][]byte
}

func newEmptyDisk() *disk { return &disk{replicas: replicationtest.NewStore()} }

// clone returns a copy that has keptCount of the unsynced mutations.
func (d *disk) clone(keptCount int) *disk {
	cloned := &disk{d.replicas.Clone(), slices.Clone(d.controlLog)}
	cloned.replicas.Crash(keptCount)
	return cloned
}

// controlLog implements membership.Log.
type controlLog struct {
	disk *disk
	// admitWrite, if not nil, runs before each write. It returns whether the
	// write reaches the disk, and the error that the writer sees.
	admitWrite func() (bool, error)
}

func (l *controlLog) Append(entries ...[]byte) error { return l.write(l.disk.controlLog, entries) }

func (l *controlLog) Replace(entries ...[]byte) error { return l.write(nil, entries) }

func (l *controlLog) write(prefix, entries [][]byte) (err error) {
	if l.admitWrite != nil {
		var isStored bool
		if isStored, err = l.admitWrite(); !isStored {
			return err
		}
	}
	for _, entry := range entries {
		prefix = append(prefix, slices.Clone(entry))
	}
	l.disk.controlLog = prefix
	return err
}
