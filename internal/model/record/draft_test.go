package record

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

// drawChange returns any operation that a Change of the Go API can have.
func drawChange(random *rand.Rand) Operation {
	name, value, number := strconv.Itoa(random.IntN(2)), strings.Repeat("1", random.IntN(50)), 1+random.Int64N(3)
	changes := []Operation{
		Set(value, 0), Set(value, 1000*number), CompareAndSwap("", value), Delete(), Delete(), SetField(name, value), SetFields("0", value, "1", ""),
		DeleteFields(name), DeleteFields("0", "1"), CompareAndSwapField(name, "", value), IncrementField(name, 1), Enqueue(value), Enqueue(value),
		EnqueueWithLimit(value, number, 0), EnqueueWithLimit(value, 0, 0).With(DropOldest), TrimQueueThrough([]Cursor{{}, EndCursor, Queue{}.GetCursor(1)}[number%3]), AcquireLock(name, "holder", 1000*number),
		ReleaseLock(name, "holder", ""), SetExpiry(1000 * number), SetIdleTimeout(1000 * number), SetIdleTimeout(1000 * number), Persist(),
	}
	return changes[random.IntN(len(changes))].With(MustSucceed)
}

// stepEffect is all that a step leaves, except for the revision.
type stepEffect struct {
	hasFailed bool
	state
	suspendedTimeout int64
}

func runForEffect(current Record, context Context, operations ...Operation) stepEffect {
	if context.Suspension != nil {
		context.Suspension = new(*context.Suspension)
	}
	results := make([]Result, len(operations))
	next, _ := Apply(current, operations, context, results)
	effect := stepEffect{hasFailed: results[len(results)-1].Failure != NoFailure, state: next.decode()}
	if effect.revision = (versioned.Version{}); effect.idleTimeout == 0 {
		effect.suspendedTimeout = context.Suspension.getValue().Timeout
	}
	return effect
}

func TestDraftHasSameEffectAsApply(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 50_000 {
		o := newOwner(t)
		o.context.MaxBytes = 128
		o.setSession(true, true)
		for range random.IntN(6) {
			o.run(drawChange(random))
		}
		session := random.IntN(3)
		if o.setSession(session > 0, session > 1); session == 1 {
			o.context.Suspension = new(IdleSuspension)
		}
		o.runStep()
		if session == 1 && o.record.IdleTimeout() == 0 {
			o.context.Suspension.Timeout = 5000 * random.Int64N(2)
		}
		o.context.MaxBytes, o.context.Version.Counter = 64*(1+random.IntN(2)), 100

		draft, drafted, hasFailed := Draft{QueueID: o.context.Version}, o.record, false
		changes := make([]Operation, 1+random.IntN(6))
		for index := range changes {
			var result Result
			changes[index] = drawChange(random)
			drafted, result = draft.Apply(drafted, changes[index], o.context.MaxBytes)
			hasFailed = hasFailed || result.Failure != NoFailure
		}

		expected := runForEffect(o.record, o.context, changes...)
		if hasFailed {
			require.True(t, expected.hasFailed, "record is %+v, and changes are %+v", o.record.decode(), changes)
		} else if actual := runForEffect(o.record, o.context, draft.BuildCommit(drafted, "")); actual != expected {
			require.Equal(t, expected, actual, "session is %d, record is %+v, and changes are %+v", session, o.record.decode(), changes)
		}
	}
}

func TestDraftWithLongLoopsCommits(t *testing.T) {
	o := newOwner(t)
	draft, drafted := Draft{}, o.record
	for _, change := range []Operation{Delete(), Set("value", 1000), SetExpiry(2000)} {
		for range 2 * maxDraftOperations {
			drafted, _ = draft.Apply(drafted, change, DefaultMaxBytes)
		}
	}
	require.NoError(t, o.run(draft.BuildCommit(drafted, "")).Err())
	require.Equal(t, o.context.Now+2000, o.record.ExpiresAt())
}
