package faulttest

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// step is one operation of a sequential history. Steps are 100 ms apart.
type step struct {
	request call.Request
	reply   call.Reply
}

func (s search) checkSteps(steps []step) porcupine.CheckResult {
	var operations []*operation
	for index, step := range steps {
		calledAt := time.Unix(0, 0).Add(time.Duration(index) * 100 * time.Millisecond)
		operations = append(operations, &operation{Request: step.request, Reply: step.reply, CalledAt: calledAt, ReturnedAt: calledAt.Add(time.Millisecond)})
	}
	result, _ := s.checkOperations(operations, waitTimeout)
	return result
}

// Each history is legal without its last step, and illegal with it.
func TestCheckerRejectsViolations(t *testing.T) {
	succeed := func(request call.Request, reply call.Reply) step {
		reply.Outcome = call.Succeeded
		return step{request, reply}
	}
	increment := func(token uint64, outcome call.Outcome, value int64) step {
		return step{call.Request{Action: call.Increment, Token: token}, call.Reply{Outcome: outcome, Value: value}}
	}
	get := func(value int64) step { return succeed(call.Request{Action: call.Get}, call.Reply{Value: value}) }
	acquire := func(generation, token uint64) step {
		return succeed(call.Request{Action: call.Acquire, Generation: generation}, call.Reply{Token: token})
	}
	apply := func(action call.Action, timeToLive time.Duration, lockToken string) step {
		return succeed(call.Request{Action: action, TimeToLive: timeToLive}, call.Reply{IsApplied: true, LockToken: lockToken})
	}
	takeOver := func(generation uint64, reply call.Reply) step {
		return step{call.Request{Action: call.AcquireAndApply, Generation: generation, Value: 10}, reply}
	}
	acquireIf := func(condition uint64, reply call.Reply) step {
		return step{call.Request{Action: call.Acquire, IfToken: condition}, reply}
	}
	continued := acquireIf(1, call.Reply{Outcome: call.Succeeded, Token: 9})
	unknown := call.Reply{Outcome: call.Unknown}
	first := increment(0, call.Succeeded, 1)
	histories := map[string][]step{
		"lost write":             {first, get(0)},
		"lost padding":           {succeed(call.Request{Action: call.Set, Value: 1, PaddingID: 2}, call.Reply{}), get(1)},
		"duplicated write":       {first, get(2)},
		"unknown applied twice":  {increment(0, call.Unknown, 0), get(0), get(1), get(2)},
		"refused write applied":  {increment(0, call.Unavailable, 0), get(1)},
		"fenced write applied":   {acquire(0, 1), increment(1, call.Fenced, 0), get(1)},
		"two owners":             {acquire(0, 1), acquire(0, 2), increment(1, call.Succeeded, 1)},
		"fenced handle returns":  {acquire(0, 1), increment(1, call.Fenced, 0), increment(1, call.Succeeded, 1)},
		"fenced without a token": {first, increment(0, call.Fenced, 0)},
		"token falls":            {acquire(0, 2), acquire(0, 1)},
		"stale generation wins":  {acquire(2, 1), acquire(1, 2)},
		"resurrection":           {first, apply(call.Delete, 0, ""), get(1)},
		"early expiry":           {first, apply(call.Expire, time.Second, ""), get(0)},
		"late expiry":            {first, apply(call.Expire, 150*time.Millisecond, ""), get(1), get(1)},
		"two lock holders":       {apply(call.Lock, time.Second, "a"), apply(call.Lock, time.Second, "b")},
		"lock token falls":       {apply(call.Lock, time.Millisecond, "b"), apply(call.Lock, time.Second, "a")},
		"swap of another value":  {first, apply(call.CompareAndSwap, 0, "")},

		"replaced token continues": {acquire(0, 1), acquire(0, 2), continued},
		"released token continues": {acquire(0, 1), succeed(call.Request{Action: call.Release, Token: 1}, call.Reply{}), continued},
		"refused token continues":  {acquire(0, 1), acquireIf(1, call.Reply{Outcome: call.Fenced}), continued},

		"takeover returns a stale record": {first, takeOver(0, call.Reply{Outcome: call.Succeeded, Token: 1})},
		"takeover applied in part":        {takeOver(0, unknown), get(10)},
		"refused takeover applied":        {takeOver(1, call.Reply{Outcome: call.Unavailable}), get(11)},
		"refused generation applied":      {takeOver(2, call.Reply{Outcome: call.Unavailable}), takeOver(1, call.Reply{Outcome: call.Fenced})},
		"stale takeover applied":          {acquire(2, 1), takeOver(1, unknown), get(11)},
		"takeover does not fence":         {acquire(0, 1), takeOver(0, unknown), get(11), increment(1, call.Succeeded, 12)},
		"takeover loses its generation":   {takeOver(2, unknown), get(11), acquire(1, 1)},
	}
	for name, steps := range histories {
		for _, s := range []search{eagerSearch, deferredSearch} {
			require.Equal(t, porcupine.Ok, s.checkSteps(steps[:len(steps)-1]), name)
			require.Equal(t, porcupine.Illegal, s.checkSteps(steps), name)
		}
	}
}

// readHistory is the inverse of formatOperations.
func readHistory(t *testing.T, path string) (operations []*operation) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		fields, o := strings.SplitN(line[2:], " ", 4), new(operation)
		for index, field := range []*time.Time{&o.CalledAt, &o.ReturnedAt} {
			*field, err = time.Parse(timeFormat, fields[index])
			require.NoError(t, err)
		}
		decoder := json.NewDecoder(strings.NewReader(fields[3]))
		require.NoError(t, errors.Join(decoder.Decode(&o.Request), decoder.Decode(&o.Reply)))
		operations = append(operations, o)
	}
	return operations
}

// Only an increment after ten unknown outcomes shows the order of the four writes before them.
func TestCheckerDecidesHistoryWithManyUnknownOutcomes(t *testing.T) {
	operations := readHistory(t, "testdata/unknown_outcomes.history")
	result, _ := checkOperations(operations)
	require.Equal(t, porcupine.Ok, result)

	operations[len(operations)-4].Reply.Value-- // The last increment repeats the result of the previous one.
	result, _ = checkOperations(operations)
	require.Equal(t, porcupine.Illegal, result)
}

func TestSearchesAgreeOnRandomHistories(t *testing.T) {
	const historyCount, operationCount = 3000, 7
	actions := []call.Action{call.Get, call.Set, call.Increment, call.Increment, call.CompareAndSwap, call.Delete, call.Expire}
	random, resultCounts := rand.New(rand.NewPCG(1, 1)), map[porcupine.CheckResult]int{}
	drawDuration := func(limit int) time.Duration { return time.Duration(1+random.IntN(limit)) * 50 * time.Millisecond }
	for range historyCount {
		var operations []*operation
		for range operationCount {
			o := &operation{Request: call.Request{Action: actions[random.IntN(len(actions))]}, CalledAt: time.Unix(0, 0).Add(drawDuration(10))}
			o.ReturnedAt, o.Reply.Outcome = o.CalledAt.Add(drawDuration(3)), []call.Outcome{call.Succeeded, call.Unknown}[random.IntN(2)]
			switch o.Request.Action {
			case call.Get, call.Increment:
				o.Reply.Value = random.Int64N(4)
			case call.Set:
				o.Request.Value = 1 + random.Int64N(2)
			case call.CompareAndSwap:
				o.Request.Expected, o.Request.Value, o.Reply.IsApplied = 1, 3, random.IntN(2) == 0
			case call.Expire:
				o.Request.TimeToLive, o.Reply.IsApplied = drawDuration(3), true
			default:
				o.Reply.IsApplied = random.IntN(2) == 0
			}
			operations = append(operations, o)
		}
		expected, _ := eagerSearch.checkOperations(operations, waitTimeout)
		result, ordered := deferredSearch.checkOperations(operations, waitTimeout)
		require.Equal(t, expected, result, "%s", formatOperations(operations, ordered))
		resultCounts[result]++
	}
	require.Greater(t, min(resultCounts[porcupine.Ok], resultCounts[porcupine.Illegal]), historyCount/10)
}
