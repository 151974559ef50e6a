package ownership

import (
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/record"
	"github.com/roamkv/roamkv/internal/versioned"
)

// entry is a record that this node owns or is loading, under one sequence.
// There is one for each connected device, so what only a busy record needs is
// in work.
type entry struct {
	setIndex
	partition clustermap.PartitionID
	key       string
	sequence  uint64
	// refusedSequence is the highest transfer that the node has refused (O2).
	refusedSequence uint64
	// committed is nil until a load has been written back.
	committed *versioned.Copy
	// readable is committed while the node serves the record, and otherwise nil.
	readable atomic.Pointer[versioned.Copy]
	handle   atomic.Pointer[Handle]
	work     *work

	// useCount counts operations. The sweeper notes it at each visit.
	useCount      atomic.Uint32
	sweptUseCount uint32
	sweptAt       time.Duration

	arrivedAt   time.Duration
	recentMoves uint32
	contention  *contention
}

func (l *Layer) addEntry(key string, sequence uint64) *entry {
	if l.findEntry(key) != nil {
		panic("ownership: a record was granted to the node that owns it")
	}
	e := &entry{
		partition: l.clusterMap.HashKey(key), key: key, sequence: sequence,
		arrivedAt: l.now.Monotonic, sweptAt: l.now.Monotonic,
	}
	// The sweeper treats the arrival as a use, but it is no operation.
	e.useCount.Store(1)
	l.stats.Operations--
	l.entries.Store(key, e)
	l.entrySet.add(e)
	l.ownedBytes += e.estimateSize()
	return e
}

// removeEntry gives up the record and fails the jobs that it still has.
func (l *Layer) removeEntry(e *entry) {
	e.readable.Store(nil)
	l.revokeHandle(e)
	l.entries.Delete(e.key)
	l.entrySet.remove(e)
	l.ownedBytes -= e.estimateSize()
	l.stats.Operations += uint64(e.useCount.Load() - e.sweptUseCount)
	e.committed = nil
	if e.work != nil {
		l.abortWork(e)
	}
}

// setCommitted publishes copied to readers.
func (l *Layer) setCommitted(e *entry, copied *versioned.Copy) {
	l.ownedBytes -= e.estimateSize()
	e.committed = copied
	l.ownedBytes += e.estimateSize()
	if e.isServing() {
		e.readable.Store(copied)
	}
}

// isServing reports whether the record takes new operations.
func (e *entry) isServing() bool { return e.work == nil || !e.work.isLeaving }

func (e *entry) hasHandle(token uint64) bool {
	return e.sequence == token && e.handle.Load() != nil
}

func (l *Layer) findEntry(key string) *entry {
	e, _ := l.entries.Load(key)
	return e
}

func (l *Layer) findServingEntry(key string) *entry {
	if e := l.findEntry(key); e != nil && e.isServing() {
		return e
	}
	return nil
}

// ReadLocal returns the committed record if this node can answer from memory.
// Otherwise the caller must submit the read. It takes no lock.
func (l *Layer) ReadLocal(key string) (record.Record, bool) {
	e := l.findEntry(key)
	if e == nil {
		return "", false
	}
	return l.readEntry(e)
}

// ReadFenced is ReadLocal through the handle that has token.
func (l *Layer) ReadFenced(key string, token uint64) (record.Record, bool) {
	e := l.findEntry(key)
	if e == nil {
		return "", false
	}
	return l.readHeldEntry(e, token)
}

func (l *Layer) readHeldEntry(e *entry, token uint64) (record.Record, bool) {
	// An entry has one handle in its life, so a handle that is current after the
	// read was current during it.
	if value, isRead := l.readEntry(e); isRead && e.hasHandle(token) {
		return value, true
	}
	return "", false
}

// readEntry checks the lease after it takes the value, so that a pause between
// the two cannot produce a stale read (O7).
func (l *Layer) readEntry(e *entry) (record.Record, bool) {
	copied := e.readable.Load()
	if copied == nil {
		return "", false
	}
	now := l.host.Now()
	if !l.host.HasLease(now) || l.closed.Load() {
		return "", false
	}
	value := record.Record(copied.Value)
	// An expiry must commit as a write before anyone observes it.
	if expiry := value.NextExpiry(); expiry != 0 && expiry <= now.UnixMilli() {
		return "", false
	}
	e.useCount.Add(1)
	return value, true
}
