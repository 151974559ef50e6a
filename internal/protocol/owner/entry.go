package owner

import (
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/requestlog"
	"github.com/roamkv/roamkv/internal/protocol/session"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// entry is a record that this node owns or is loading, under one sequence.
// There is one for each connected device, so what only a busy record needs is
// in pipeline. It fills the allocator's size class of 160 bytes.
type entry struct {
	// A local read needs only the first four fields, so they are adjacent.
	shard *Shard
	// readable is the committed record, which is visible while the node serves it.
	readable readableRecord
	// token is that of handle, or 0.
	token atomic.Uint64
	// useCount counts operations. The sweeper notes it at each visit.
	useCount atomic.Uint32

	collections.SetIndex
	partition clustermap.PartitionID
	// hasEvents avoids decoding the metadata of a held record (H11).
	hasEvents bool
	// inheritance avoids that too (H22).
	inheritance session.Inheritance
	isRemoved   bool
	storage     storageState
	key         string
	sequence    uint64
	pipeline    *pipeline
	// version, deadline, holder and metadata are the rest of the committed copy.
	// They are zero until a load has been written back.
	version  versioned.Version
	deadline int64
	holder   uint64
	metadata string
	// requests is nil unless the record has request ids.
	requests *requestlog.Log

	// handle is the current handle, from the commit of its acquire or resume.
	handle *Handle

	// contention is nil unless other nodes compete for the record.
	contention *contention

	// sweptAt is a result of getSweepTime.
	sweptAt       uint32
	sweptUseCount uint32
}

func (shard *Shard) addEntry(key string, sequence uint64) *entry {
	if shard.entries.find(key) != nil {
		panic("owner: a record was granted to the node that owns it")
	}
	e := &entry{shard: shard, partition: shard.clusterMap.HashKey(key), key: key, sequence: sequence, sweptAt: shard.getSweepTime()}
	// The sweeper treats the arrival as a use, but it is no operation.
	e.useCount.Store(1)
	shard.entries.add(e)
	shard.memory.countBytes(e, 1)
	return e
}

// removeEntry gives up the record and fails the jobs that it still has.
func (shard *Shard) removeEntry(e *entry) {
	e.readable.setVisible(false)
	if h := shard.handles.suspendHandle(e); h != nil {
		h.successor = shard.findSuccessor(e)
		shard.handles.sweep.awaitReport(h, shard.now.Monotonic)
	}
	shard.sessions.scheduleEventHint(e)
	shard.entries.remove(e)
	if e.pipeline != nil {
		shard.abortPipeline(e)
	}
	shard.memory.countBytes(e, -1)
	e.readable.clear()
	e.version, e.metadata, e.requests = versioned.Version{}, "", nil
}

// setCommitted publishes copied to readers.
func (shard *Shard) setCommitted(e *entry, copied *versioned.Copy) {
	shard.memory.countBytes(e, -1)
	e.requests = e.requests.WithCommitted(copied.Log)
	e.version, e.deadline, e.holder, e.metadata = copied.Version, copied.Deadline, copied.Holder, copied.Metadata
	e.readable.store(record.Record(copied.Value), e.isServing() && e.storage == stored)
	shard.memory.countBytes(e, 1)
}

func (shard *Shard) setPipeline(e *entry, p *pipeline) {
	shard.memory.countBytes(e, -1)
	e.pipeline = p
	shard.memory.countBytes(e, 1)
}

func (e *entry) getCommitted() versioned.Copy {
	if !e.hasCommitted() {
		return versioned.Copy{}
	}
	value := e.readable.get()
	return versioned.Copy{
		Header:   versioned.Header{Version: e.version, Deadline: e.deadline, Holder: e.holder, Tombstone: !value.Exists()},
		Value:    string(value),
		Metadata: e.metadata,
		Log:      e.requests.GetCommitted(),
	}
}

func (e *entry) publishCommitted() { e.readable.setVisible(e.hasCommitted() && e.storage == stored) }

func (e *entry) hasCommitted() bool { return e.version != versioned.Version{} }

// isServing reports whether the record takes new operations.
func (e *entry) isServing() bool { return e.pipeline == nil || !e.pipeline.isLeaving }

func (e *entry) hasHandle(token uint64) bool {
	current := e.token.Load()
	return current != 0 && current == token
}

// ReadLocal returns the committed record if this node can answer from memory.
// Otherwise the caller must submit the read. It takes no lock.
func (shard *Shard) ReadLocal(key string) (record.Record, bool) {
	e := shard.findLeasedEntry(key)
	if e == nil {
		return "", false
	}
	return shard.readEntry(e)
}

// ReadFenced is ReadLocal through the handle that has token.
func (shard *Shard) ReadFenced(key string, token uint64) (record.Record, bool) {
	e := shard.findLeasedEntry(key)
	if e == nil {
		return "", false
	}
	return shard.readHeldEntry(e, token)
}

// findLeasedEntry returns nil, without a lookup, if no lease may serve a read.
func (shard *Shard) findLeasedEntry(key string) *entry {
	if shard.config.ConfirmReads {
		return nil
	}
	return shard.entries.findConcurrently(key)
}

func (shard *Shard) readHeldEntry(e *entry, token uint64) (record.Record, bool) {
	// An entry has one handle in its life, so a handle that is current after the
	// read was current during it.
	if value, isRead := shard.readEntry(e); isRead && e.hasHandle(token) {
		return value, true
	}
	return "", false
}

// readEntry checks the lease after it takes the value, so that a pause between
// the two cannot produce a stale read (O7).
func (shard *Shard) readEntry(e *entry) (record.Record, bool) {
	value, isServed := e.readable.load()
	if !isServed || shard.config.ConfirmReads {
		return "", false
	}
	now := shard.host.Now()
	if !shard.host.HasLease(now) || shard.closed.Load() {
		return "", false
	}
	if expiry := value.NextExpiry(); expiry != 0 && mayHaveExpired(expiry, now) {
		return "", false
	}
	e.countUse()
	return value, true
}
