// Package asynclog keeps a slow or blocked log destination from stopping a node,
// which logs under its locks. Records wait in a bounded queue, and those that do
// not fit are dropped and counted.
package asynclog

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxQueuedRecords = 4096
	flushTimeout     = time.Second
)

// droppedTotal counts the records that any logger of the process has dropped.
var droppedTotal atomic.Uint64

// GetDroppedCount returns how many records the process has lost, because a queue
// was full or a destination returned an error.
func GetDroppedCount() uint64 { return droppedTotal.Load() }

// WrapLogger returns a logger that never blocks, and that passes its records to
// logger in order. The values of a record must not change after it is logged.
func WrapLogger(logger *slog.Logger) *slog.Logger {
	if _, isWrapped := logger.Handler().(handler); isWrapped {
		return logger
	}
	return slog.New(handler{Handler: logger.Handler(), queue: &queue{root: logger.Handler()}})
}

// FlushLogger waits, for at most a second, until the queue of a logger from
// WrapLogger is empty. Its goroutine has then ended.
func FlushLogger(logger *slog.Logger) {
	wrapped, isWrapped := logger.Handler().(handler)
	if !isWrapped {
		return
	}
	wrapped.queue.mutex.Lock()
	emptied := wrapped.queue.emptied
	wrapped.queue.mutex.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-time.After(flushTimeout):
		}
	}
}

// handler queues records for the embedded destination.
type handler struct {
	slog.Handler
	queue *queue
}

func (h handler) Handle(_ context.Context, record slog.Record) error {
	h.queue.addEntry(entry{h.Handler, record.Clone()})
	return nil
}

func (h handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attributes), h.queue}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.queue}
}

type entry struct {
	destination slog.Handler
	record      slog.Record
}

type queue struct {
	// root receives the count of dropped records.
	root slog.Handler

	mutex   sync.Mutex
	entries []entry
	// overflowCount counts the records that were dropped after entries.
	overflowCount uint64
	// emptied is not nil while writeEntries runs, and is closed when that returns.
	emptied chan struct{}
}

func (q *queue) addEntry(added entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.entries) == maxQueuedRecords {
		q.overflowCount++
		droppedTotal.Add(1)
		return
	}
	q.entries = append(q.entries, added)
	if q.emptied == nil {
		q.emptied = make(chan struct{})
		go q.writeEntries()
	}
}

func (q *queue) writeEntries() {
	for entries := q.takeEntries(); entries != nil; entries = q.takeEntries() {
		for _, queued := range entries {
			if queued.destination.Handle(context.Background(), queued.record) != nil {
				droppedTotal.Add(1)
			}
		}
	}
}

// takeEntries empties the queue. If it returns nil, writeEntries must return.
func (q *queue) takeEntries() (entries []entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entries, q.entries = q.entries, nil
	if q.overflowCount > 0 {
		warning := slog.NewRecord(time.Now(), slog.LevelWarn, "dropped log records, because the destination was too slow", 0)
		warning.AddAttrs(slog.Uint64("count", q.overflowCount))
		entries, q.overflowCount = append(entries, entry{q.root, warning}), 0
	}
	if entries == nil {
		close(q.emptied)
		q.emptied = nil
	}
	return entries
}
