package simulator

import (
	"errors"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file has the experiments with records and results of the largest size, which the history does not model.

var limitExperiments = []experimentKind{{"record and results at their limits", 4, 5, shareLargestRecord}}

const largestKey = "largest"

// runLargestStep runs operations on largestKey at p, and requires a reply within the default timeout.
func (e *experiment) runLargestStep(p *process, action clientapi.Action, operations ...record.Operation) *owner.Request {
	isDone := false
	request := &owner.Request{
		Key:     largestKey,
		Payload: newPayload(action, owner.Step{Operations: operations}),
		Done:    func(*owner.Request) { isDone = true },
	}
	p.recordNotices(request)
	p.runStep(func() { p.core.Submit(request) })
	e.expectWithin(2*e.settings.config.Ownership.RequestTimeout, "the end of a step", func() bool { return isDone })
	return request
}

// shareLargestRecord expects that every node can replace and read a record of the largest size, beside
// the stored results of all others (O10). The last value must outlast a refused write and its owner's crash.
func shareLargestRecord(e *experiment) {
	e.stop()
	maxBytes, nodes := e.invariants.newest.Settings.GetParameters().MaxRecordBytes, e.shuffleNodes(func(*node) bool { return false })
	ownerNode, expected := nodes[0], ""
	requireValue := func(request *owner.Request, description string) {
		if request.Err != nil || request.GetResults()[len(request.GetResults())-1].Record().Value() != expected {
			e.fail("O10: %s did not return the %d bytes of the last write; its error is %v", description, len(expected), request.Err)
		}
	}
	e.runLargestStep(ownerNode.process, clientapi.Acquire, record.Read())
	for index, n := range nodes {
		expected = strings.Repeat(string(rune('a'+index)), maxBytes)
		requireValue(e.runLargestStep(n.process, clientapi.Execute, record.Set(expected, 0), record.Read()), "a write at "+n.name)
	}
	refused := e.runLargestStep(nodes[1].process, clientapi.Execute, record.Set(strings.Repeat("z", maxBytes+1), 0))
	if !errors.Is(refused.Err, clientapi.ErrTooLarge) && (refused.Err != nil || !errors.Is(refused.GetResults()[0].Err(), record.ErrTooLarge)) {
		e.fail("a write of %d bytes was not refused as too large; its error is %v", maxBytes+1, refused.Err)
	}
	e.expellable, e.demotable = []*node{ownerNode}, []*node{ownerNode}
	e.crashUntilExpelled(ownerNode)
	requireValue(e.runLargestStep(nodes[2].process, clientapi.Acquire, record.Read()), "an acquire after the owner's crash")
	e.startNode(ownerNode)
}
