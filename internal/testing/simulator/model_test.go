package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// checkSequentialHistory runs operations one second apart, with ids from 1. An
// operation succeeds unless it has outcomeUnknown.
func checkSequentialHistory(operations []operation) bool {
	var history []*operation
	for index, o := range operations {
		o.id, o.callIndex, o.returnIndex = int64(index+1), int64(2*index), int64(2*index+1)
		o.calledAt = time.Duration(index) * time.Second
		o.returnedAt = o.calledAt + time.Millisecond
		if o.outcome != outcomeUnknown {
			o.outcome = outcomeSucceeded
		}
		history = append(history, &o)
	}
	return isLinearizable(specification{clockError: 100 * time.Millisecond}.buildModel(), history)
}

func TestSpecification(t *testing.T) {
	read := func(value int64) operation { return operation{result: result{observed: snapshot{value: value}}} }
	acquire := func(token, generation uint64) operation {
		return operation{action: actionAcquire, generation: generation, result: result{token: token}}
	}
	write := func(chosen action, previous int64, token uint64, timeToLive time.Duration) operation {
		return operation{action: chosen, token: token, timeToLive: timeToLive, result: result{observed: snapshot{value: previous}, isApplied: true}}
	}
	increment := write(actionIncrement, 0, 0, 0)
	unknownIncrement := operation{action: actionIncrement, outcome: outcomeUnknown}
	setExpiring := write(actionSetExpiring, 0, 0, 2*time.Second)
	setIdleTimeout := write(actionSetIdleTimeout, 1, 0, time.Millisecond)
	fencedRead := operation{token: 5}
	observeQueue := func(chosen action, lastSequence uint64, entries string) operation {
		observed := snapshot{value: valueSpacing, queue: queueState{lastSequence, entries}}
		return operation{action: chosen, expected: observed, result: result{observed: observed, isApplied: chosen != actionRead}}
	}
	enqueue, readEntry := write(actionEnqueue, 0, 0, 0), observeQueue(actionRead, 1, "1:1000,")
	// The fifth operation sets a value after the expiry of the first. The idle timeout
	// outlasts that only if the third has removed the expiry.
	outlastExpiry := func(third operation) []operation {
		return []operation{
			write(actionSetExpiring, 0, 0, 2500*time.Millisecond), write(actionSetIdleTimeout, valueSpacing, 0, time.Millisecond),
			third, {action: actionLocate}, {action: actionSet, outcome: outcomeUnknown}, read(5 * valueSpacing), read(0),
		}
	}

	for name, test := range map[string]struct {
		operations []operation
		isLegal    bool
	}{
		"write and read":          {[]operation{increment, read(1)}, true},
		"lost write":              {[]operation{increment, read(0)}, false},
		"late unknown write":      {[]operation{unknownIncrement, read(0), read(1)}, true},
		"write applied twice":     {[]operation{unknownIncrement, read(2)}, false},
		"resurrection":            {[]operation{increment, write(actionDelete, 1, 0, 0), read(1)}, false},
		"write through a handle":  {[]operation{acquire(5, 0), write(actionIncrement, 0, 5, 0)}, true},
		"stale handle":            {[]operation{acquire(5, 0), acquire(6, 0), write(actionIncrement, 0, 5, 0)}, false},
		"fenced unknown write":    {[]operation{acquire(5, 0), acquire(6, 0), {action: actionIncrement, token: 5, outcome: outcomeUnknown}, read(1)}, false},
		"falling token":           {[]operation{acquire(6, 0), acquire(5, 0)}, false},
		"falling generation":      {[]operation{acquire(5, 2), acquire(6, 1)}, false},
		"expiry":                  {[]operation{setExpiring, read(valueSpacing), read(0)}, true},
		"early expiry":            {[]operation{setExpiring, read(0)}, false},
		"late expiry":             {[]operation{setExpiring, read(valueSpacing), read(valueSpacing), read(valueSpacing)}, false},
		"idle expiry":             {[]operation{acquire(5, 0), increment, setIdleTimeout, read(0)}, true},
		"idle expiry with handle": {[]operation{acquire(5, 0), increment, setIdleTimeout, fencedRead}, false},

		"enqueue and trim":                   {[]operation{enqueue, readEntry, observeQueue(actionTrimQueue, 1, "1:1000,"), observeQueue(actionRead, 1, "")}, true},
		"lost entry":                         {[]operation{enqueue, observeQueue(actionRead, 1, "")}, false},
		"duplicated entry":                   {[]operation{enqueue, observeQueue(actionRead, 2, "1:1000,2:1000,")}, false},
		"numbering restarts without a token": {[]operation{enqueue, observeQueue(actionDelete, 1, "1:1000,"), read(0)}, true},
		"numbering restarts under a token":   {[]operation{enqueue, acquire(5, 0), observeQueue(actionDelete, 1, "1:1000,"), fencedRead}, false},
		"field without its entry":            {[]operation{enqueue, observeQueue(actionRead, 0, "")}, false},

		"unseen write removes an expiry": {outlastExpiry(operation{action: actionSet, outcome: outcomeUnknown}), true},
		"idle timeout outlasts expiry":   {outlastExpiry(operation{action: actionLocate}), false},
	} {
		require.Equal(t, test.isLegal, checkSequentialHistory(test.operations), name)
	}
}
