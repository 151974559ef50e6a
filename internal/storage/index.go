package storage

import (
	"github.com/roamkv/roamkv/internal/keytable"
	"github.com/roamkv/roamkv/internal/versioned"
)

// indexRow describes the current copy of one key.
type indexRow struct {
	header   versioned.Header
	location location
	length   int64
}

type partitionIndex struct {
	rows             keytable.Table
	syncMark         uint64
	syncMarkLocation location
	syncMarkLength   int64
}

// putRow stores last the fields that are usually 0, where they take no memory.
func (p *partitionIndex) putRow(key string, row indexRow) {
	var tombstone uint64
	if row.header.Tombstone {
		tombstone = 1
	}
	p.rows.Put(key, uint64(row.location), uint64(row.length), row.header.Version.Sequence, row.header.Version.Counter,
		row.header.Holder, tombstone, uint64(row.header.Deadline))
}

func decodeRow(encoded keytable.Row) indexRow {
	var fields [7]uint64
	encoded.Decode(fields[:])
	return indexRow{location: location(fields[0]), length: int64(fields[1]), header: versioned.Header{
		Version: versioned.Version{Sequence: fields[2], Counter: fields[3]},
		Holder:  fields[4], Tombstone: fields[5] != 0, Deadline: int64(fields[6]),
	}}
}

func (p *partitionIndex) findRow(key string) (indexRow, bool) {
	encoded, found := p.rows.Get(key)
	return decodeRow(encoded), found
}

// logIndex locates the entries that make up the current state of the log.
type logIndex struct {
	partitions map[uint32]*partitionIndex
	keyCount   int
	liveBytes  int64
}

func (x *logIndex) findRow(partition uint32, key string) (indexRow, bool) {
	if table := x.partitions[partition]; table != nil {
		return table.findRow(key)
	}
	return indexRow{}, false
}

// applyEntry makes e, which has the given location and length, take effect.
func (x *logIndex) applyEntry(e *entry, at location, length int64) {
	table := x.partitions[e.partition]
	if table == nil {
		table = &partitionIndex{}
		x.partitions[e.partition] = table
	}
	switch e.kind {
	case copyKind, tombstoneKind:
		previous, found := table.findRow(e.key)
		if !found {
			x.keyCount++
		}
		x.liveBytes += length - previous.length
		table.putRow(e.key, indexRow{header: e.copied.Header, location: at, length: length})
	case removalKind:
		if row, found := table.findRow(e.key); found {
			x.liveBytes -= row.length
			x.keyCount--
			table.rows.Delete(e.key)
		}
	case syncMarkKind:
		if e.syncMark == 0 {
			at, length = 0, 0
		}
		x.liveBytes += length - table.syncMarkLength
		table.syncMark, table.syncMarkLocation, table.syncMarkLength = e.syncMark, at, length
	}
	if table.rows.Len() == 0 && table.syncMark == 0 {
		delete(x.partitions, e.partition)
	}
}

// isLive reports whether the current state needs the entry e at the given location.
func (x *logIndex) isLive(e *entry, at location) bool {
	if e.kind == syncMarkKind {
		table := x.partitions[e.partition]
		return table != nil && table.syncMarkLocation == at
	}
	row, found := x.findRow(e.partition, e.key)
	return found && row.location == at
}
