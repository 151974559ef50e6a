// Package keytable is a hash table from a string to a few integers, for state
// that a node keeps about every record. Its rows have no pointers for the garbage
// collector to follow, and it takes about a third of the memory of a Go map.
package keytable

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"unsafe"
)

// Rows are consecutive in a block, and each is a multiple of rowAlignment.
//
//	+------------+-----+----------+----------------------+
//	| key length | key | capacity | fields, then padding |
//	+------------+-----+----------+----------------------+
//
// The key length and the fields are unsigned varints. Trailing fields that are 0
// are omitted, and the padding is zeros. The capacity is one byte: the length
// of what follows it, and deletedBit.
const (
	rowAlignment = 4
	deletedBit   = 0x80
)

// A table grows by extensions, which are blocks of an eighth of its first one. So it copies its rows
// only once for each doubling, and leaves little space unused. A smaller table is copied for each eighth.
const (
	maxExtensionCount = 8
	minExtendedBytes  = 4 << 10
	// maxGrowthFactor covers the extensions with the allocator's rounding.
	maxGrowthFactor = 3
)

// MaxFieldCount is the number of fields that always fit in a row.
const MaxFieldCount = (deletedBit - rowAlignment) / binary.MaxVarintLen64

// Table maps keys to fields, in at most 5 GiB. The zero value is an empty
// table. It is not safe for concurrent use.
type Table struct {
	// slots is probed linearly, and its length is a power of two. A slot is 0,
	// or one more than the offset of a row in units of rowAlignment. The bits that
	// no offset needs are from the key's hash, so a probe seldom reads another row.
	slots []uint32
	// rows is the first block. The bytes of a key in a block never change, so strings may alias them.
	rows []byte
	// extensions may be nil. Those that exist have equal capacities, and their offsets follow the capacity of rows.
	extensions *[maxExtensionCount][]byte
	keyCount   uint32
	// deletedSize is in units of rowAlignment.
	deletedSize uint32
}

// Row is the encoded fields of one key. It is valid until the table changes.
type Row []byte

// Decode fills fields. Those beyond the stored ones are 0.
func (r Row) Decode(fields []uint64) {
	var field uint64
	index, shift := 0, 0
	for _, part := range r {
		if field |= uint64(part&0x7f) << (shift & 63); part >= 0x80 {
			shift += 7
			continue
		}
		if index == len(fields) {
			return
		}
		fields[index], field, index, shift = field, 0, index+1, 0
	}
	clear(fields[index:])
}

var hashSeed = maphash.MakeSeed()

// Len returns the number of keys.
func (t *Table) Len() int { return int(t.keyCount) }

// CountRowBytes returns the size of the rows, for Grow.
func (t *Table) CountRowBytes() (byteCount int) {
	for _, block := range t.listBlocks() {
		byteCount += len(block)
	}
	return byteCount - t.countDeletedBytes()
}

// Grow makes space for keyCount more keys, whose rows have rowBytes.
func (t *Table) Grow(keyCount, rowBytes int) {
	if keyCount > 0 {
		t.rebuild(keyCount, rowBytes)
	}
}

// Get returns the row of key, or else a row whose fields are all 0.
func (t *Table) Get(key string) (row Row, found bool) {
	if t.keyCount == 0 {
		return nil, false
	}
	_, tail := t.findSlot(key)
	if tail == nil {
		return nil, false
	}
	return tail[1:], true
}

// LocateSlot returns the memory of the first cache miss of a lookup of key, and LocateRow that of the second.
// Either may be empty, and is only for a prefetch.
func (t *Table) LocateSlot(key string) []byte {
	if t.keyCount == 0 {
		return nil
	}
	slot, _ := t.hashKey(key)
	return unsafe.Slice((*byte)(unsafe.Pointer(&t.slots[slot])), unsafe.Sizeof(t.slots[slot]))
}

// LocateRow reads the result of LocateSlot.
func (t *Table) LocateRow(key string) []byte {
	if t.keyCount == 0 {
		return nil
	}
	const typicalFieldBytes = 40
	slot, tag := t.hashKey(key)
	for offsetMask := t.getOffsetMask(); t.slots[slot] != 0; slot = (slot + 1) & (len(t.slots) - 1) {
		if t.slots[slot]&^offsetMask == tag {
			rows := t.getRowsFrom(slot)
			return rows[:min(len(rows), len(key)+typicalFieldBytes)]
		}
	}
	return nil
}

// Put sets the fields of key, of which there are at most MaxFieldCount. It copies key.
func (t *Table) Put(key string, fields ...uint64) {
	row, _ := t.Get(key)
	t.Replace(key, row, fields...)
}

// Replace is Put without a second lookup. row is the result of Get for key, since which the table must not have changed.
func (t *Table) Replace(key string, row Row, fields ...uint64) {
	var buffer [MaxFieldCount * binary.MaxVarintLen64]byte
	encoded := buffer[:encodeFields(buffer[:], fields)]
	if row != nil {
		if len(encoded) <= len(row) {
			clear(row[copy(row, encoded):])
			return
		}
		t.Delete(key)
	}
	t.appendRow(key, encoded)
}

// Delete removes key, if it is present.
func (t *Table) Delete(key string) {
	if t.keyCount == 0 {
		return
	}
	slot, tail := t.findSlot(key)
	if tail == nil {
		return
	}
	_, _, size := parseRow(t.getRowsFrom(slot))
	tail[0] |= deletedBit
	t.keyCount--
	t.deletedSize += uint32(size / rowAlignment)
	t.clearSlot(slot)
	if t.keyCount == 0 {
		*t = Table{}
	} else if t.countDeletedBytes() > len(t.rows)/2 {
		t.rebuild(0, 0)
	}
}

// All iterates in an order that depends only on the calls made so far. The loop
// may delete the current key. A key that it keeps pins the table's present memory.
func (t *Table) All() iter.Seq2[string, Row] {
	return func(yield func(string, Row) bool) {
		for _, rest := range t.listBlocks() {
			for len(rest) > 0 {
				key, tail, size := parseRow(rest)
				if tail[0]&deletedBit == 0 && !yield(key, tail[1:]) {
					return
				}
				rest = rest[size:]
			}
		}
	}
}

// encodeFields returns the length of the encoding without its trailing zeros.
func encodeFields(buffer []byte, fields []uint64) (length int) {
	end := 0
	for _, field := range fields {
		if end += binary.PutUvarint(buffer[end:], field); field != 0 {
			length = end
		}
	}
	return length
}

// parseRow splits the first row of rows. tail begins with the capacity.
func parseRow(rows []byte) (key string, tail []byte, size int) {
	keyLength, keyStart := binary.Uvarint(rows)
	keyEnd := keyStart + int(keyLength)
	size = keyEnd + 1 + int(rows[keyEnd]&^deletedBit)
	return unsafe.String(&rows[keyStart], keyLength), rows[keyEnd:size], size
}

func (t *Table) listBlocks() (blocks [1 + maxExtensionCount][]byte) {
	if blocks[0] = t.rows; t.extensions != nil {
		copy(blocks[1:], t.extensions[:])
	}
	return blocks
}

func (t *Table) countDeletedBytes() int { return int(t.deletedSize) * rowAlignment }

func (t *Table) getOffsetMask() uint32 {
	return 1<<bits.Len(uint(cap(t.rows)/rowAlignment*maxGrowthFactor)) - 1
}

func (t *Table) getRowsFrom(slot int) []byte {
	offset := int(t.slots[slot]&t.getOffsetMask()-1) * rowAlignment
	if offset < cap(t.rows) {
		return t.rows[offset:]
	}
	offset -= cap(t.rows)
	extensionBytes := cap(t.extensions[0])
	return t.extensions[offset/extensionBytes][offset%extensionBytes:]
}

// hashKey returns the first slot to probe, and the bits of the hash that a slot holds.
func (t *Table) hashKey(key string) (slot int, tag uint32) {
	hash := maphash.String(hashSeed, key)
	return int(hash & uint64(len(t.slots)-1)), uint32(hash>>32) &^ t.getOffsetMask()
}

// findSlot returns the slot of key and the tail of its row, or else an empty slot and nil.
func (t *Table) findSlot(key string) (slot int, tail []byte) {
	slot, tag := t.hashKey(key)
	for offsetMask := t.getOffsetMask(); t.slots[slot] != 0; slot = (slot + 1) & (len(t.slots) - 1) {
		if t.slots[slot]&^offsetMask != tag {
			continue
		}
		if candidate, tail, _ := parseRow(t.getRowsFrom(slot)); candidate == key {
			return slot, tail
		}
	}
	return slot, nil
}

// fillSlot indexes the row at offset, whose key has no slot yet.
func (t *Table) fillSlot(key string, offset int) {
	slot, tag := t.hashKey(key)
	for t.slots[slot] != 0 {
		slot = (slot + 1) & (len(t.slots) - 1)
	}
	t.slots[slot] = tag | uint32(offset/rowAlignment+1)
}

// clearSlot empties a slot, and moves back the later ones whose probes crossed it.
func (t *Table) clearSlot(empty int) {
	mask := len(t.slots) - 1
	for slot := (empty + 1) & mask; t.slots[slot] != 0; slot = (slot + 1) & mask {
		key, _, _ := parseRow(t.getRowsFrom(slot))
		if firstSlot, _ := t.hashKey(key); (slot-firstSlot)&mask >= (slot-empty)&mask {
			t.slots[empty], empty = t.slots[slot], slot
		}
	}
	t.slots[empty] = 0
}

// appendRow adds a key that is absent.
func (t *Table) appendRow(key string, encoded []byte) {
	var buffer [binary.MaxVarintLen64]byte
	keyLength := binary.AppendUvarint(buffer[:0], uint64(len(key)))
	fieldsStart := len(keyLength) + len(key) + 1
	size := (fieldsStart + len(encoded) + rowAlignment - 1) / rowAlignment * rowAlignment
	block, blockOffset := t.reserveRow(size)
	rows := append(append(*block, keyLength...), key...)
	rows = append(append(rows, byte(size-fieldsStart)), encoded...)
	t.fillSlot(key, blockOffset+len(*block))
	*block = rows[:len(*block)+size] // The padding is zeros, since no block is reused.
	t.keyCount++
}

// reserveRow returns the last block, which then has space for size bytes, and the offset of its start.
func (t *Table) reserveRow(size int) (block *[]byte, blockOffset int) {
	block, extensionCount := &t.rows, 0
	for ; t.extensions != nil && extensionCount < maxExtensionCount && t.extensions[extensionCount] != nil; extensionCount++ {
		block, blockOffset = &t.extensions[extensionCount], blockOffset+cap(*block)
	}
	hasFreeSlot, extensionBytes := t.Len() < len(t.slots)*3/4, cap(t.rows)/8
	if hasFreeSlot && len(*block)+size <= cap(*block) {
		return block, blockOffset
	}
	if !hasFreeSlot || cap(t.rows) < minExtendedBytes || extensionCount == maxExtensionCount || size > extensionBytes/8 || t.countDeletedBytes() > extensionBytes {
		t.rebuild(0, size)
		return &t.rows, 0
	}
	if t.extensions == nil {
		t.extensions = new([maxExtensionCount][]byte)
	}
	t.extensions[extensionCount] = allocateBlock(extensionBytes)
	return &t.extensions[extensionCount], blockOffset + cap(*block)
}

// allocateBlock includes the allocator's rounding in the capacity, which is a multiple of rowAlignment.
func allocateBlock(minBytes int) []byte { return slices.Grow([]byte(nil), minBytes) }

// rebuild moves the live rows to one new block, with space for one more row, or else extraKeyCount,
// of extraBytes. The rows can then grow by an eighth, where append would waste more.
func (t *Table) rebuild(extraKeyCount, extraBytes int) {
	blocks, liveBytes := t.listBlocks(), t.CountRowBytes()
	t.rows, t.extensions, t.deletedSize = allocateBlock(liveBytes+liveBytes/8+extraBytes), nil, 0
	t.slots = make([]uint32, 1<<bits.Len(uint((t.Len()+extraKeyCount)*4/3+4)))
	for _, rest := range blocks {
		for len(rest) > 0 {
			key, tail, size := parseRow(rest)
			if tail[0]&deletedBit == 0 {
				t.fillSlot(key, len(t.rows))
				t.rows = append(t.rows, rest[:size]...)
			}
			rest = rest[size:]
		}
	}
}
