package simulator

import (
	"strings"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file has the experiments about the operations on queues that the history does not model (Q2 to Q4).

var queueExperiments = []experimentKind{
	{"replacements of a queue", 3, 4, replaceQueue},
	{"full queue", 3, 3, fillQueue},
}

const queueKey = "queue"

// runQueueStep returns the result of the last of operations, which run on a random node.
func (e *experiment) runQueueStep(action clientapi.Action, operations ...record.Operation) record.Result {
	p, isDone := e.drawProcess(), false
	request := &owner.Request{
		Key:     queueKey,
		Payload: newPayload(action, owner.Step{Operations: operations}),
		Timeout: verificationTimeout, Done: func(*owner.Request) { isDone = true },
	}
	p.recordNotices(request)
	p.runStep(func() { p.core.Submit(request) })
	if e.expectWithin(verificationTimeout, "the end of a step", func() bool { return isDone }); request.Err != nil {
		e.fail("P5: a step on %q returned %v", queueKey, request.Err)
	}
	return request.GetResults()[len(operations)-1]
}

// replaceQueue expects that a reader's trim never deletes an entry that it has not read. Its
// cursor stays valid in a session (Q2), and is reset otherwise (Q3).
func replaceQueue(e *experiment) {
	const replacementCount = 6
	readRecord := func() record.Record { return new(e.runQueueStep(clientapi.Execute, record.Read())).Record() }
	e.runQueueStep(clientapi.Execute, record.Enqueue("saved"))
	backup := readRecord()
	for _, hasSession := range []bool{false, true} {
		for range replacementCount {
			queue := readRecord().Queue()
			cursor := queue.GetCursor(queue.LastSequence())
			e.runQueueStep(clientapi.Execute, record.Delete())
			e.runQueueStep(clientapi.Execute, drawOne(e.random, record.Restore(backup), record.Enqueue("new")))
			trim := e.runQueueStep(clientapi.Execute, record.TrimQueueThrough(cursor))
			if entryCount := readRecord().Queue().Len(); entryCount != 1 || hasSession != (trim.Err() == nil) {
				e.fail("Q3: a trim through %v returned %v and left %d entries, expected 1; the record has a session: %t", cursor, trim.Err(), entryCount, hasSession)
			}
		}
		e.runQueueStep(clientapi.Acquire, record.Read())
	}
}

// fillQueue expects that no producer can make the changes of an acquire fail (Q4).
func fillQueue(e *experiment) {
	maxBytes := e.invariants.newest.Settings.GetParameters().MaxRecordBytes
	e.stop()
	e.runQueueStep(clientapi.Execute, record.Enqueue(strings.Repeat("x", maxBytes-maxBytes/32)))
	for entryBytes := maxBytes / 64; entryBytes >= maxBytes/512; entryBytes /= 2 {
		e.runQueueStep(clientapi.Execute, record.Enqueue(strings.Repeat("x", entryBytes)))
	}
	if set := e.runQueueStep(clientapi.Acquire, record.SetField("session", strings.Repeat("x", maxBytes/128))); set.Err() != nil {
		e.fail("Q4: the change of an acquire beside a full queue returned %v", set.Err())
	}
}
