package faulttest

import (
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

func checkSteps(steps []step) porcupine.CheckResult {
	var operations []*operation
	for index, s := range steps {
		calledAt := time.Unix(0, 0).Add(time.Duration(index) * 100 * time.Millisecond)
		operations = append(operations, &operation{Request: s.request, Reply: s.reply, CalledAt: calledAt, ReturnedAt: calledAt.Add(time.Millisecond)})
	}
	result, _ := checkOperations(operations)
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
		require.Equal(t, porcupine.Ok, checkSteps(steps[:len(steps)-1]), name)
		require.Equal(t, porcupine.Illegal, checkSteps(steps), name)
	}
}
