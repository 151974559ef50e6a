package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// This file applies the segments of a directory to one of its full backups, and so yields each record's state at one time.

// replay has the changes that follow a full backup.
type replay struct {
	until     time.Time
	selection Selection
	segments  []openSegment
	// latest has the newest change of each key, by the key's hash, unless the full backup has a newer state.
	latest     map[xxh3.Uint128]changeLocation
	blockCount int32
}

type openSegment struct {
	segment
	file *os.File
}

// changeLocation names a change by the number of its block among all segments, and its index there.
type changeLocation struct {
	version      versioned.Version
	block, index int32
	// isEmpty is set if the change has neither contents nor locks.
	isEmpty bool
}

func (r *replay) close() (err error) {
	for _, s := range r.segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

func (r *replay) countBytes() (byteCount int64) {
	for _, s := range r.segments {
		byteCount += s.Bytes
	}
	return byteCount
}

// visitBlocks verifies the segments, and passes each block to visit with its number. It reports progress in bytes.
func (r *replay) visitBlocks(phase string, progress Progress, visit func(block int32, payload []byte) error) error {
	var block int32
	var doneBytes int64
	totalBytes := r.countBytes()
	for _, s := range r.segments {
		err := readSegment(io.NewSectionReader(s.file, 0, s.Bytes), s.segment, func(payload []byte, offset int64) error {
			progress(phase, doneBytes+offset, totalBytes)
			block++
			return visit(block-1, payload)
		})
		if err != nil {
			return describeFileError(s.file.Name(), err)
		}
		doneBytes += s.Bytes
	}
	return nil
}

// readSegment passes each block to visit with the offset of its end. It fails unless input is the segment that expected describes.
func readSegment(input io.Reader, expected segment, visit func(payload []byte, offset int64) error) error {
	reader, err := segmentFormat.newReader(bufio.NewReader(input))
	for err == nil && reader.offset < expected.Bytes {
		var payload []byte
		if _, payload, err = reader.readBlock(kindChanges); err == nil {
			err = visit(payload, reader.offset)
		}
	}
	if err == nil && reader.checksum.Sum32() != expected.Checksum {
		return fmt.Errorf("%w: it is not the file that %s lists under this name", ErrDamaged, manifestName)
	}
	return err
}

func decodeChanges(payload []byte) ([]bulk.Change, error) {
	batch, err := bulk.DecodeChangeBatch(payload)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return batch.Changes, nil
}

// indexChanges fills latest.
func (r *replay) indexChanges(ctx context.Context, progress Progress) error {
	r.latest = map[xxh3.Uint128]changeLocation{}
	until := r.until.UnixMilli()
	return r.visitBlocks("Verifying changes", progress, func(block int32, payload []byte) error {
		changes, err := decodeChanges(payload)
		for index, change := range changes {
			// A time is rounded down to a millisecond, so a write within the millisecond of until may be later than that.
			if change.Time >= until || !r.selection.ContainsKey(change.Key) {
				continue
			}
			if hash := xxh3.HashString128(change.Key); change.Version.Compare(r.latest[hash].version) > 0 {
				r.latest[hash] = changeLocation{change.Version, block, int32(index), change.IsDeleted() && change.Record.RetainUntil() == 0}
			}
		}
		r.blockCount = block + 1
		return errors.Join(err, context.Cause(ctx))
	})
}

// countUnchanged returns how many entries of the full backup remain. It drops the changes that are older than their entry.
func (r *replay) countUnchanged(batch *bulk.Batch) (count int64) {
	for _, entry := range batch.Entries {
		hash := xxh3.HashString128(entry.Key)
		if change, found := r.latest[hash]; !found || change.version.Compare(entry.Record.Revision()) < 0 {
			delete(r.latest, hash)
			count++
		}
	}
	return count
}

func (r *replay) countChanged() (count int64) {
	for _, change := range r.latest {
		if !change.isEmpty {
			count++
		}
	}
	return count
}

// omitChanged returns the entries of a batch of the full backup that no change replaces.
func (r *replay) omitChanged(batch *bulk.Batch) *bulk.Batch {
	unchanged := new(bulk.Batch)
	for _, entry := range batch.Entries {
		if _, found := r.latest[xxh3.HashString128(entry.Key)]; !found {
			unchanged.Add(entry)
		}
	}
	return unchanged
}

// visitChanged passes the latest state of each key that has changed and still has a record.
func (r *replay) visitChanged(phase string, progress Progress, visit func(*bulk.Batch) error) error {
	indexes := make([][]int32, r.blockCount)
	for _, change := range r.latest {
		if !change.isEmpty {
			indexes[change.block] = append(indexes[change.block], change.index)
		}
	}
	batch := new(bulk.Batch)
	err := r.visitBlocks(phase+" changes", progress, func(block int32, payload []byte) error {
		if block >= r.blockCount || len(indexes[block]) == 0 {
			return nil
		}
		changes, err := decodeChanges(payload)
		for _, index := range indexes[block] {
			if err == nil && int(index) >= len(changes) {
				err = fmt.Errorf("%w: it has changed since it was verified", ErrDamaged)
			}
			if err != nil {
				break
			}
			if batch.Add(changes[index].Entry); batch.IsFull() {
				batch, err = new(bulk.Batch), visit(batch)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return visit(batch)
}

// openListedFile opens a file of the manifest, and checks its size.
func (m *manifest) openListedFile(directory, name string, expectedByteCount int64) (*os.File, error) {
	path := filepath.Join(directory, name)
	file, err := os.Open(path)
	if err != nil {
		return nil, describeFileError(path, err)
	}
	info, err := file.Stat()
	if err == nil {
		err = m.checkSize(name, info.Size(), expectedByteCount)
	}
	if err != nil {
		return nil, errors.Join(describeFileError(path, err), file.Close())
	}
	return file, nil
}
