package replication

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// A Voter never waits for the disk. A request that needs a value queues a Read,
// which the node takes with TakeRead and completes with OnRead. Writes and maps
// may arrive in between, so the request then passes its checks again. See
// journal/design/disk-reads.md.

// Read asks for the copy of one key.
type Read struct {
	Partition uint32
	Key       string
	// Buffer, which may be nil, is memory to which the copy may refer. The Voter reuses both it and the Read after OnRead.
	Buffer []byte

	request requestID
	// page is nil for the read of a load, which has the other fields.
	page     *pageBuilder
	load     LoadRequest
	held     versioned.Header
	queuedAt time.Duration
}

// readBuffer holds the entries and the result of a chain whose value has a few KiB.
type readBuffer [8 << 10]byte

// requestID is the same for a request and its retransmissions.
type requestID struct {
	from clustermap.Incarnation
	kind wire.Kind
	// claim is set for a load, and exchange for a fetch or a scan.
	claim    Claim
	exchange Exchange
}

// readClass holds the reads of loads, or those of pages.
type readClass struct {
	// pending has the one queued or running read of each request.
	pending map[requestID]*Read
	queued  []*Read
}

// readQueue alternates between its classes, so that neither the loads after a
// crash nor the copies that repair it wait for the other's backlog.
type readQueue struct {
	loads, pages readClass
	wasLastLoad  bool
	free         collections.FreeList[Read]
	// freeBuffers has at most one for each read that the node has had in progress at once.
	freeBuffers []*readBuffer
}

func (v *Voter) getReadClass(request *requestID) (class *readClass, maxPending int) {
	if request.kind == KindLoadRequest {
		return &v.reads.loads, v.config.MaxPendingLoads
	}
	return &v.reads.pages, v.config.MaxPendingPages
}

// queueRead drops the request if it is already being served, or too many are.
func (v *Voter) queueRead(fields *Read) {
	switch class, maxPending := v.getReadClass(&fields.request); {
	case class.pending[fields.request] != nil:
		v.stats.MergedReads++
	case len(class.pending) >= maxPending:
		v.stats.DroppedReads++
	default:
		if class.pending == nil {
			class.pending = make(map[requestID]*Read)
		}
		read := v.reads.free.Take()
		*read, class.pending[fields.request] = *fields, read
		class.queued = append(class.queued, read)
	}
}

// HasQueuedRead reports whether TakeRead would return a read.
func (v *Voter) HasQueuedRead() bool { return len(v.reads.loads.queued)+len(v.reads.pages.queued) > 0 }

// TakeRead returns the next read, or nil. The caller must pass it to OnRead.
func (v *Voter) TakeRead() *Read {
	if !v.HasQueuedRead() {
		return nil
	}
	reads := &v.reads
	class := &reads.loads
	if len(class.queued) == 0 || reads.wasLastLoad && len(reads.pages.queued) > 0 {
		class = &reads.pages
	}
	reads.wasLastLoad = class == &reads.loads
	read := collections.TakeFirst(&class.queued)
	// A load's copy is encoded within OnRead, while a page keeps its copies.
	if reads.wasLastLoad {
		read.Buffer = reads.takeBuffer()[:]
	}
	return read
}

func (q *readQueue) takeBuffer() *readBuffer {
	last := len(q.freeBuffers) - 1
	if last < 0 {
		return new(readBuffer)
	}
	buffer := q.freeBuffers[last]
	q.freeBuffers = q.freeBuffers[:last]
	return buffer
}

// OnRead completes read with a copy that its key had at some time since TakeRead.
// After an error the request gets no reply. A read of another Voter is ignored.
func (v *Voter) OnRead(read *Read, copied versioned.Copy, found bool, err error) {
	class, _ := v.getReadClass(&read.request)
	if class.pending[read.request] != read {
		return
	}
	delete(class.pending, read.request)
	var readCopy *versioned.Copy
	if found {
		readCopy = &copied
	}
	switch {
	case err != nil || !v.clusterMap.IsMember(read.request.from):
	case read.page != nil:
		v.resumePage(read.page, readCopy)
	default:
		readTime := v.host.Now().Monotonic - read.queuedAt
		v.copies.pace.recordLoadRead(read.held, readTime, v.config.voterShard)
		v.handleLoad(read.request.from, &read.load, readCopy, readTime)
	}
	if read.Buffer != nil {
		v.reads.freeBuffers = append(v.reads.freeBuffers, (*readBuffer)(read.Buffer))
	}
	v.reads.free.Put(read)
}
