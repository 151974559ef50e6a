package membership

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// logWriteTimeout is how long a write may take before the disk counts as hung (M8).
const logWriteTimeout = 5 * time.Second

var errLogHung = fmt.Errorf("fsync did not return within %v", logWriteTimeout)

// Log stores the layer's records. Both methods are atomic and durable on return.
type Log interface {
	Append(entries ...[]byte) error
	Replace(entries ...[]byte) error
}

// LogWriter writes to the Log in the background, so that a slow disk delays
// neither renewals nor Raft's heartbeats.
type LogWriter interface {
	// StartLogWrite must not block. The writer later passes the result of write.Run
	// to Layer.FinishLogWrite, and no other write starts until then.
	StartLogWrite(write LogWrite)
}

// LogWrite is one atomic change of a Log.
type LogWrite struct {
	records     [][]byte
	replacesLog bool
}

// Run makes the change, and blocks until it is durable.
func (w LogWrite) Run(log Log) error {
	if w.replacesLog {
		return log.Replace(w.records...)
	}
	return log.Append(w.records...)
}

// logBatch is a write and the callbacks that wait until it is durable.
type logBatch struct {
	LogWrite
	callbacks []func()
}

// logQueue collects records while the previous write runs.
type logQueue struct {
	writer LogWriter
	// running is nil unless a write is in progress, since startedAt.
	running   *logBatch
	startedAt time.Duration
	next      logBatch
	// appendCount counts the records appended since the Log was last replaced.
	appendCount int
	// err is set from a failed or hung write until one succeeds.
	err error
}

func (q *logQueue) isSynced() bool { return q.running == nil && len(q.next.records) == 0 }

// appendRecord starts to store one record.
func (l *Layer) appendRecord(kind recordKind, body wire.Codable) {
	l.log.appendCount++
	l.log.next.records = append(l.log.next.records, l.encodeRecord(kind, body))
	l.startLogWrite()
}

// rewriteLog starts to replace the Log with the current state.
func (l *Layer) rewriteLog() {
	l.log.appendCount, l.log.next.LogWrite = 0, LogWrite{records: l.encodeAllRecords(), replacesLog: true}
	l.startLogWrite()
}

// runAfterSync calls callback once every record so far is durable, which may be at once.
func (l *Layer) runAfterSync(callback func()) {
	switch q := &l.log; {
	case len(q.next.records) > 0:
		q.next.callbacks = append(q.next.callbacks, callback)
	case q.running != nil:
		q.running.callbacks = append(q.running.callbacks, callback)
	default:
		callback()
	}
}

func (l *Layer) startLogWrite() {
	q := &l.log
	isBackingOff := q.err != nil && l.now.Monotonic < q.startedAt+l.config.retryInterval()
	if q.running == nil && len(q.next.records) > 0 && !isBackingOff {
		q.running, q.next, q.startedAt = new(q.next), logBatch{}, l.now.Monotonic
		q.writer.StartLogWrite(q.running.LogWrite)
	}
}

func (l *Layer) tickLog() {
	if l.log.running != nil && l.now.Monotonic-l.log.startedAt > logWriteTimeout {
		l.setLogError(errLogHung)
	}
	l.startLogWrite()
}

// FinishLogWrite takes the result of the write that the LogWriter started.
func (l *Layer) FinishLogWrite(err error) {
	l.now = l.host.Now()
	q := &l.log
	l.setLogError(err)
	if err != nil {
		// The contents of the Log are unknown, so the retry replaces them.
		q.next.callbacks, q.running = append(q.running.callbacks, q.next.callbacks...), nil
		l.rewriteLog()
		return
	}
	// Callbacks run in order, including those that they add.
	for index := 0; index < len(q.running.callbacks); index++ {
		q.running.callbacks[index]()
	}
	q.running = nil
	l.startLogWrite()
}

func (l *Layer) setLogError(err error) {
	switch {
	case err != nil && l.log.err == nil:
		l.log.err = fmt.Errorf("write membership log: %w", err)
		l.logger.Error("membership log failed; the node stops coordinating until a write succeeds", "error", err)
	case err == nil && l.log.err != nil:
		l.log.err = nil
		l.logger.Info("membership log is writable again")
	}
}
