package simulator

import (
	"errors"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

var errDisk = errors.New("simulated disk error")

// disk is a node's data directory.
type disk struct {
	replicas   *replicationtest.Store
	controlLog [][]byte
	// holderLog has the durable writes of the holder, and holderWrite the one in progress.
	holderLog   [][]byte
	holderWrite *ownerlog.FileWrite
	// holderSnapshotIndex is that of the last snapshot in holderLog.
	holderSnapshotIndex int
}

func newEmptyDisk() *disk { return &disk{replicas: replicationtest.NewStore()} }

// clone returns a copy that has keptCount of the unsynced mutations.
func (d *disk) clone(keptCount int) *disk {
	cloned := &disk{replicas: d.replicas.Clone(), controlLog: slices.Clone(d.controlLog), holderLog: slices.Clone(d.holderLog)}
	cloned.replicas.Crash(keptCount)
	return cloned
}

// getHeader omits a copy that is stale under current, because the disk has missed a purge (R6).
func (d *disk) getHeader(current *clustermap.Map, key string) (header versioned.Header, found bool) {
	id := current.HashKey(key)
	if d.replicas.GetSyncMark(uint32(id))&^erasedFlag < current.Partitions[id].PurgedConfigNumber {
		return header, false
	}
	return d.replicas.GetHeader(uint32(id), key)
}

func (d *disk) finishHolderWrite() {
	if d.holderWrite.IsContinuation {
		d.holderLog = slices.Clone(d.holderLog[d.holderSnapshotIndex:])
	} else if d.holderWrite.IsSnapshot {
		d.holderLog = nil
	}
	if d.holderWrite.IsSnapshot {
		d.holderSnapshotIndex = len(d.holderLog)
	}
	d.holderLog, d.holderWrite = append(d.holderLog, slices.Clone(d.holderWrite.Data)), nil
}

// Append implements membership.Log.
func (d *disk) Append(entries ...[]byte) error {
	for _, entry := range entries {
		d.controlLog = append(d.controlLog, slices.Clone(entry))
	}
	return nil
}

// Replace implements membership.Log.
func (d *disk) Replace(entries ...[]byte) error {
	d.controlLog = nil
	return d.Append(entries...)
}
