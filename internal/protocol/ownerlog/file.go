package ownerlog

import (
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// A Holder's state changes only by records, which it also queues for its file. A
// snapshot is the series of records that rebuilds the state, and replaces the file.
// A continuation is a snapshot without the batches that were written since the last one of either kind (L17).

type recordKind uint8

const (
	// incarnationRecord says that an incarnation ran on this disk.
	incarnationRecord recordKind = iota + 1
	// batchRecord adds a start position and a batch to a copy.
	batchRecord
	// sealRecord says that a copy is complete.
	sealRecord
)

type fileRecord struct {
	Kind        recordKind
	Incarnation clustermap.Incarnation
	Append      Append
}

// makeSyncMarkRecord stores mark as the start position of a log without an owner, whose epoch
// is incarnation. Earlier releases can read that, and discard it like any log that the map lacks.
func makeSyncMarkRecord(incarnation clustermap.Incarnation, mark uint64) *fileRecord {
	return &fileRecord{Kind: batchRecord, Append: Append{Log: clustermap.LogID{Epoch: uint64(incarnation)}, Start: mark}}
}

func (r *fileRecord) Code(c *wire.Codec) {
	switch wire.Uint(c, &r.Kind); r.Kind {
	case incarnationRecord:
		wire.Uint(c, &r.Incarnation)
	case batchRecord:
		r.Append.Code(c)
	case sealRecord:
		r.Append.Log.Code(c)
	default:
		c.Fail("record kind %d is unknown", r.Kind)
	}
}

// FileWrite is one write of a Holder's file. A crash must keep all of it or none.
type FileWrite struct {
	// Data is valid until FinishWrite.
	Data []byte
	// IsSnapshot says that Data replaces all earlier writes or, with IsContinuation, those before the last snapshot.
	IsSnapshot, IsContinuation bool
}

// File stores the three kinds of FileWrite.
type File interface {
	Append(data []byte) error
	Replace(data []byte) error
	Continue(data []byte) error
}

// ApplyTo makes the write.
func (w FileWrite) ApplyTo(file File) error {
	switch {
	case w.IsContinuation:
		return file.Continue(w.Data)
	case w.IsSnapshot:
		return file.Replace(w.Data)
	default:
		return file.Append(w.Data)
	}
}

// fileState is the progress of a Holder's writes. One is in progress at a time.
type fileState struct {
	// writeAt is the result of GetWriteTime.
	writeAt         time.Duration
	queued, writing []byte
	bufferLimit     collections.BufferLimit
	// isAwaited is set if someone waits for queued to be durable.
	isAwaited bool
	// hasFailed is set from a failed write until a snapshot succeeds.
	hasFailed bool
	// byteCount is the space of this process's writes from its last snapshot on.
	byteCount int

	hasQueuedSeal, hasWritingSeal         bool
	writingIncarnation, syncedIncarnation clustermap.Incarnation
	// writingMark and syncedMark are sync marks of those incarnations.
	writingMark, syncedMark uint64
	// record is reused, because it escapes to the encoder.
	record fileRecord
}

func (f *fileState) hasUnsyncedSeal() bool { return f.hasQueuedSeal || f.hasWritingSeal }

func (f *fileState) queueRecord(record *fileRecord) {
	// append would grow a large buffer by a quarter, and so copy it five times over.
	if payloadBytes := len(record.Append.Batch.Payload); cap(f.queued)-len(f.queued) < payloadBytes {
		f.queued = slices.Grow(f.queued, len(f.queued)+payloadBytes)
	}
	f.record = *record
	f.queued = wire.Append(f.queued, &f.record)
}

// storeRecord applies record, and queues it for the file.
func (h *Holder) storeRecord(record *fileRecord) {
	h.applyRecord(record)
	h.file.queueRecord(record)
	h.file.isAwaited = h.file.isAwaited || record.Kind != batchRecord
	h.file.hasQueuedSeal = h.file.hasQueuedSeal || record.Kind == sealRecord
}

func (h *Holder) applyRecord(record *fileRecord) {
	switch record.Kind {
	case incarnationRecord:
		// A continuation repeats those of the snapshot before it.
		h.storedIncarnations = append(slices.DeleteFunc(h.storedIncarnations, func(stored clustermap.Incarnation) bool { return stored == record.Incarnation }), record.Incarnation)
	case batchRecord:
		if id := record.Append.Log; id.Owner == 0 {
			h.syncMarks[clustermap.Incarnation(id.Epoch)] = record.Append.Start
		} else {
			h.ensureCopy(id).add(record.Append.Start, record.Append.Batch)
		}
	case sealRecord:
		held := h.ensureCopy(record.Append.Log)
		held.state, held.sources = Complete, nil
	}
}

// recordReader applies the records that it decodes.
type recordReader struct{ holder *Holder }

func (r recordReader) Code(c *wire.Codec) {
	for c.HasInput() {
		var record fileRecord
		record.Code(c)
		r.holder.applyRecord(&record)
	}
}

func (h *Holder) replayWrites(storedWrites [][]byte) error {
	for index, data := range storedWrites {
		if err := wire.Decode(data, recordReader{h}); err != nil {
			return fmt.Errorf("write %d of the owner logs' file: %w", index, err)
		}
	}
	return nil
}

// HasWrite reports whether TakeWrite has data, and whether someone waits for it.
func (h *Holder) HasWrite() (hasData, isAwaited bool) {
	return len(h.file.queued) > 0 || h.file.hasFailed, h.file.isAwaited
}

// TakeWrite returns the next write of the file. FinishWrite must precede the next call.
func (h *Holder) TakeWrite() FileWrite {
	f, liveBytes := &h.file, 0
	for _, held := range h.copies {
		held.writing, held.queued = held.queued, AppendReply{Positions: held.writing.Positions[:0]}
		liveBytes += held.byteCount
	}
	isFull := f.byteCount > max(h.config.MinFileBytes, snapshotRatio*liveBytes)
	isSnapshot := f.byteCount == 0 || f.hasFailed || isFull
	isContinuation := isFull && !f.hasFailed && h.clusterMap.HasLogContinuations()
	if isSnapshot {
		if f.byteCount = 0; !isContinuation {
			f.queued = slices.Grow(f.queued[:0], liveBytes+liveBytes/snapshotOverheadDivisor)
		}
		h.queueSnapshot(isContinuation)
	}
	f.byteCount += max(len(f.queued), minWriteBytes)
	f.writing, f.queued, f.isAwaited, f.writeAt = f.queued, f.writing[:0], false, 0
	f.hasWritingSeal, f.hasQueuedSeal = f.hasUnsyncedSeal(), false
	if count := len(h.storedIncarnations); count > 0 {
		f.writingIncarnation = h.storedIncarnations[count-1]
		f.writingMark = h.syncMarks[f.writingIncarnation]
	}
	return FileWrite{f.writing, isSnapshot, isContinuation}
}

func (h *Holder) queueSnapshot(isContinuation bool) {
	f := &h.file
	for _, incarnation := range h.storedIncarnations {
		f.queueRecord(&fileRecord{Kind: incarnationRecord, Incarnation: incarnation})
		if mark := h.syncMarks[incarnation]; mark > 0 {
			f.queueRecord(makeSyncMarkRecord(incarnation, mark))
		}
	}
	for _, held := range h.copies {
		f.queueRecord(&fileRecord{Kind: batchRecord, Append: Append{Log: held.id, Start: held.start}})
		for _, batch := range held.batches {
			if !isContinuation || batch.Position < held.snapshotEnd {
				f.queueRecord(&fileRecord{Kind: batchRecord, Append: Append{Log: held.id, Batch: batch}})
			}
		}
		if count := len(held.batches); count > 0 {
			held.snapshotEnd = held.batches[count-1].Position + 1
		}
		if held.state == Complete {
			f.queueRecord(&fileRecord{Kind: sealRecord, Append: Append{Log: held.id}})
		}
	}
}

// FinishWrite takes the result of the last write. If it has failed, its appends stay unanswered.
func (h *Holder) FinishWrite(err error) {
	f := &h.file
	if cap(f.writing) > f.bufferLimit.RecordUse(len(f.writing), retainedMessageCount*h.config.MaxMessageBytes) {
		f.writing = nil
	}
	if f.hasFailed = err != nil; f.hasFailed {
		return
	}
	for _, held := range h.copies {
		h.acknowledgeWrite(held)
	}
	if f.hasWritingSeal || f.syncedIncarnation != f.writingIncarnation || f.syncedMark != f.writingMark {
		f.hasWritingSeal, f.syncedIncarnation, f.syncedMark = false, f.writingIncarnation, f.writingMark
		h.updateStatus()
	}
}
