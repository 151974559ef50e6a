package storage

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"github.com/roamkv/roamkv/internal/versioned"
)

const tombstoneBit = 1 << 31

// indexRow describes the current copy of one key in 48 bytes without pointers.
type indexRow struct {
	version  versioned.Version
	deadline int64
	holder   uint64
	location location
	// lengthAndFlag is the entry's length, and tombstoneBit.
	lengthAndFlag uint32
	keyOffset     uint32
}

func (r *indexRow) getLength() int64 { return int64(r.lengthAndFlag &^ tombstoneBit) }

func (r *indexRow) getHeader() versioned.Header {
	return versioned.Header{Version: r.version, Deadline: r.deadline, Holder: r.holder, Tombstone: r.lengthAndFlag&tombstoneBit != 0}
}

// keyTable is a hash table with linear probing. It consists of three arrays
// that the garbage collector does not scan.
type keyTable struct {
	// slots holds indexes into rows plus one, or 0. Its length is a power of two.
	slots []uint32
	rows  []indexRow
	// keys holds length-prefixed keys. Its bytes never change, so strings may alias them.
	keys         []byte
	deadKeyBytes int
}

var hashSeed = maphash.MakeSeed()

func (t *keyTable) getKey(row *indexRow) string {
	reader := fieldReader{input: t.keys[row.keyOffset:]}
	return reader.readString()
}

func (t *keyTable) hashKey(key string) int {
	return int(maphash.String(hashSeed, key) & uint64(len(t.slots)-1))
}

// findSlot returns the slot that holds key, or else the empty slot where it belongs.
func (t *keyTable) findSlot(key string) int {
	slot := t.hashKey(key)
	for t.slots[slot] != 0 && t.getKey(&t.rows[t.slots[slot]-1]) != key {
		slot = (slot + 1) & (len(t.slots) - 1)
	}
	return slot
}

// findRow returns the row of key, or nil. The pointer is valid until the table changes.
func (t *keyTable) findRow(key string) *indexRow {
	if len(t.rows) == 0 {
		return nil
	}
	if rowNumber := t.slots[t.findSlot(key)]; rowNumber != 0 {
		return &t.rows[rowNumber-1]
	}
	return nil
}

// insertRow adds an empty row for a key that is absent.
func (t *keyTable) insertRow(key string) *indexRow {
	if len(t.rows) >= len(t.slots)*3/4 {
		t.rebuildSlots()
	}
	t.rows = append(reserveCapacity(t.rows, 1), indexRow{keyOffset: uint32(len(t.keys))})
	t.keys = appendField(reserveCapacity(t.keys, binary.MaxVarintLen32+len(key)), key)
	t.slots[t.findSlot(key)] = uint32(len(t.rows))
	return &t.rows[len(t.rows)-1]
}

// reserveCapacity grows by an eighth, where append would waste up to half.
func reserveCapacity[T any](elements []T, extraCount int) []T {
	if len(elements)+extraCount <= cap(elements) {
		return elements
	}
	return append(make([]T, 0, len(elements)+len(elements)/8+4*extraCount), elements...)
}

// removeRow removes a key that is present, and fills its gap with the last row.
func (t *keyTable) removeRow(key string) {
	slot := t.findSlot(key)
	rowNumber, last := t.slots[slot], &t.rows[len(t.rows)-1]
	t.slots[t.findSlot(t.getKey(last))] = rowNumber
	t.rows[rowNumber-1], t.rows = *last, t.rows[:len(t.rows)-1]
	t.clearSlot(slot)
	if t.deadKeyBytes += 1 + len(key); t.deadKeyBytes > len(t.keys)/2 || len(t.rows) == 0 {
		t.shrinkArrays()
	}
}

// clearSlot empties a slot, and moves back the later ones whose probes crossed it.
func (t *keyTable) clearSlot(empty int) {
	mask := len(t.slots) - 1
	for slot := (empty + 1) & mask; t.slots[slot] != 0; slot = (slot + 1) & mask {
		start := t.hashKey(t.getKey(&t.rows[t.slots[slot]-1]))
		if (slot-start)&mask >= (slot-empty)&mask {
			t.slots[empty], empty = t.slots[slot], slot
		}
	}
	t.slots[empty] = 0
}

func (t *keyTable) rebuildSlots() {
	t.slots = make([]uint32, 1<<bits.Len(uint(len(t.rows)*4/3+4)))
	for index := range t.rows {
		t.slots[t.findSlot(t.getKey(&t.rows[index]))] = uint32(index + 1)
	}
}

func (t *keyTable) shrinkArrays() {
	keys := make([]byte, 0, len(t.keys)-t.deadKeyBytes)
	rows := make([]indexRow, len(t.rows))
	for index, row := range t.rows {
		rows[index] = row
		rows[index].keyOffset = uint32(len(keys))
		keys = appendField(keys, t.getKey(&row))
	}
	*t = keyTable{rows: rows, keys: keys}
	t.rebuildSlots()
}

type partitionIndex struct {
	keyTable
	syncMark         uint64
	syncMarkLocation location
	syncMarkLength   int64
}

// logIndex locates the entries that make up the current state of the log.
type logIndex struct {
	partitions map[uint32]*partitionIndex
	keyCount   int
	liveBytes  int64
}

func (x *logIndex) findRow(partition uint32, key string) *indexRow {
	if table := x.partitions[partition]; table != nil {
		return table.findRow(key)
	}
	return nil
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
		row := table.findRow(e.key)
		if row == nil {
			row = table.insertRow(e.key)
			x.keyCount++
		}
		x.liveBytes += length - row.getLength()
		row.version, row.deadline, row.holder = e.copied.Version, e.copied.Deadline, e.copied.Holder
		row.location, row.lengthAndFlag = at, uint32(length)
		if e.kind == tombstoneKind {
			row.lengthAndFlag |= tombstoneBit
		}
	case removalKind:
		if row := table.findRow(e.key); row != nil {
			x.liveBytes -= row.getLength()
			x.keyCount--
			table.removeRow(e.key)
		}
	case syncMarkKind:
		if e.syncMark == 0 {
			at, length = 0, 0
		}
		x.liveBytes += length - table.syncMarkLength
		table.syncMark, table.syncMarkLocation, table.syncMarkLength = e.syncMark, at, length
	}
	if len(table.rows) == 0 && table.syncMark == 0 {
		delete(x.partitions, e.partition)
	}
}

// isLive reports whether the current state needs the entry e at the given location.
func (x *logIndex) isLive(e *entry, at location) bool {
	if e.kind == syncMarkKind {
		table := x.partitions[e.partition]
		return table != nil && table.syncMarkLocation == at
	}
	row := x.findRow(e.partition, e.key)
	return row != nil && row.location == at
}
