package simulator

import (
	"errors"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// This file has the experiment in which overwrites arrive repeatedly, out of order, and after a purge (Q5).

var overwriteExperiments = []experimentKind{{"late overwrites", 4, 5, reorderOverwrites}}

const overwrittenKey = "overwritten"

// makeOverwrite returns the operations that write the state with that counter, or a deletion.
func (e *experiment) makeOverwrite(counter int, isDeletion bool) []record.Operation {
	var source record.Record
	if !isDeletion {
		source = source.WithValue(fmt.Sprint(counter))
	}
	stamp := record.Stamp{Epoch: 1, Version: versioned.Version{Sequence: 1, Counter: uint64(counter)}}
	now := e.executeUnchecked("clock", record.Read()).Number
	return []record.Operation{record.RequireNewerStamp(stamp, now), record.Repair(source)}
}

// runOverwrites sends all steps at once, each to random processes until it has a result, and returns the failure of each.
func (e *experiment) runOverwrites(steps ...[]record.Operation) []error {
	results, pendingCount := make([]error, len(steps)), len(steps)
	var send func(index int)
	send = func(index int) {
		request := owner.Request{Key: overwrittenKey, Payload: &owner.Execute{Step: owner.Step{Operations: steps[index], Results: make([]record.Result, 2)}}}
		e.drawProcess().submitUnchecked(request, func(err error) {
			if err != nil {
				send(index)
			} else {
				results[index], pendingCount = request.GetResults()[1].Err(), pendingCount-1
			}
		})
	}
	for _, index := range e.random.Perm(len(steps)) {
		send(index)
	}
	e.expectWithin(2*e.settings.config.Ownership.RequestTimeout, "the end of the overwrites", func() bool { return pendingCount == 0 })
	return results
}

// reorderOverwrites expects that the record never shows a state older than one that was acknowledged.
func reorderOverwrites(e *experiment) {
	const roundCount, statesPerRound = 3, 4
	var steps [][]record.Operation
	acknowledged := 0
	for range roundCount {
		for range statesPerRound {
			steps = append(steps, e.makeOverwrite(len(steps)+1, false))
		}
		for index, err := range e.runOverwrites(steps...) {
			if err == nil && index < acknowledged {
				e.fail("Q5: state %d was written after state %d", index+1, acknowledged)
			} else if err == nil {
				acknowledged = index + 1
			}
		}
		if value := e.executeUnchecked(overwrittenKey, record.Get()).Value; value != fmt.Sprint(len(steps)) {
			e.fail("Q5: the record has state %q, expected %d", value, len(steps))
		}
	}
	e.stop()
	if err := e.runOverwrites(e.makeOverwrite(len(steps)+1, true))[0]; err != nil {
		e.fail("P5: a deletion returned %v", err)
	}
	for _, isPurged := range []bool{false, true} {
		if isPurged {
			e.expectWithin(60*e.lease, "R9: the purge", func() bool { return e.isPurgedEverywhere(overwrittenKey) })
		}
		for index, err := range e.runOverwrites(steps...) {
			if !errors.Is(err, record.ErrSuperseded) && !errors.Is(err, record.ErrOutdated) {
				e.fail("Q5: state %d returned %v after its deletion; the tombstone was purged: %t", index+1, err, isPurged)
			}
		}
	}
}
