package member

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// LogWriteTimeout is how long a write may take before the disk counts as hung (M8).
const LogWriteTimeout = 5 * time.Second

var errLogHung = fmt.Errorf("fsync did not return within %v", LogWriteTimeout)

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

// AppendRecord starts to store one record.
func (m *Member) AppendRecord(kind RecordKind, body wire.Codable) {
	m.appendEncodedRecord(m.EncodeRecord(kind, body))
}

func (m *Member) appendEncodedRecord(record []byte) {
	m.log.appendCount++
	m.log.next.records = append(m.log.next.records, record)
	m.startLogWrite()
}

// RewriteLog starts to replace the Log with the current state.
func (m *Member) RewriteLog() {
	m.log.appendCount, m.log.next.LogWrite = 0, LogWrite{records: m.encodeAllRecords(), replacesLog: true}
	m.startLogWrite()
}

// RunAfterSync calls callback once every record so far is durable, which may be at once.
func (m *Member) RunAfterSync(callback func()) {
	switch q := &m.log; {
	case len(q.next.records) > 0:
		q.next.callbacks = append(q.next.callbacks, callback)
	case q.running != nil:
		q.running.callbacks = append(q.running.callbacks, callback)
	default:
		callback()
	}
}

func (m *Member) startLogWrite() {
	q := &m.log
	isBackingOff := q.err != nil && m.Now.Monotonic < q.startedAt+m.Config.RetryInterval()
	if q.running == nil && len(q.next.records) > 0 && !isBackingOff {
		q.running, q.next, q.startedAt = new(q.next), logBatch{}, m.Now.Monotonic
		q.writer.StartLogWrite(q.running.LogWrite)
	}
}

func (m *Member) tickLog() {
	if m.log.running != nil && m.Now.Monotonic-m.log.startedAt > LogWriteTimeout {
		m.setLogError(errLogHung)
	}
	m.startLogWrite()
}

// FinishLogWrite takes the result of the write that the LogWriter started.
func (m *Member) FinishLogWrite(err error) {
	m.Now = m.Host.Now()
	q := &m.log
	m.setLogError(err)
	if err != nil {
		// The contents of the Log are unknown, so the retry replaces them.
		q.next.callbacks, q.running = append(q.running.callbacks, q.next.callbacks...), nil
		m.RewriteLog()
		return
	}
	// Callbacks run in order, including those that they add.
	for index := 0; index < len(q.running.callbacks); index++ {
		q.running.callbacks[index]()
	}
	q.running = nil
	m.startLogWrite()
}

func (m *Member) setLogError(err error) {
	switch {
	case err != nil && m.log.err == nil:
		m.log.err = fmt.Errorf("write membership log: %w", err)
		m.Logger.Error("membership log failed; the node stops coordinating until a write succeeds", "error", err)
	case err == nil && m.log.err != nil:
		m.log.err = nil
		m.Logger.Info("membership log is writable again")
	}
}
