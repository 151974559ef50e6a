package ownerlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// CopyState says what a node's copy of a log proves (L8). Of the three states of a copy
// that takes no appends, a higher one proves more.
type CopyState uint8

const (
	// Missing means that the disk has not stored the incarnation and the sync mark that the log names, so it is empty or old.
	Missing CopyState = iota
	// Incomplete means that an earlier process left the copy without a seal record. It could be old.
	Incomplete
	// Complete means that the copy has every committed batch, and that no more can commit.
	Complete
	// Open means that the copy belongs to the current incarnation, and its owner is a member.
	Open
)

// logCopy is a holder's copy of one log.
type logCopy struct {
	id    clustermap.LogID
	state CopyState
	// batches has those from start on, in order of position. Lost appends leave gaps.
	batches   []Batch
	start     uint64
	byteCount int
	payloads  payloadArena
	// snapshotEnd is above the position of each batch that the copy had at the last snapshot (L17).
	snapshotEnd uint64
	// sources has the progress of a merge with each other holder's node.
	sources map[clustermap.Incarnation]*mergeSource

	// queued awaits the next write of the file, and writing the one in progress.
	queued, writing AppendReply
	syncedStart     uint64
	// appendedAt is when the last append was queued.
	appendedAt time.Duration
}

// searchBatches returns the index of the first batch at or after position.
func (c *logCopy) searchBatches(position uint64) (index int, found bool) {
	return slices.BinarySearchFunc(c.batches, position, func(batch Batch, position uint64) int { return cmp.Compare(batch.Position, position) })
}

// add raises the start position, and copies batch unless it is empty, obsolete or a duplicate.
func (c *logCopy) add(start uint64, batch Batch) {
	for c.start = max(c.start, start); len(c.batches) > 0 && c.batches[0].Position < c.start; {
		c.byteCount -= len(c.batches[0].Payload)
		c.batches[0], c.batches = Batch{}, c.batches[1:]
	}
	c.payloads.releaseBefore(c.start)
	if index, found := c.searchBatches(batch.Position); !found && batch.Position >= c.start && batch.Payload != "" {
		batch.Payload = c.payloads.storePayload(batch, c.byteCount)
		c.batches = slices.Insert(c.batches, index, batch)
		c.byteCount += len(batch.Payload)
	}
}
