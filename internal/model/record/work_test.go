package record

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// applyMetered returns the failure of the last operation.
func applyMetered(current Record, operations []Operation) (next Record, failure Failure) {
	results := make([]Result, len(operations))
	context := Context{MaxBytes: 4 << 20, Work: new(WorkMeter)}
	next, _ = Apply(current, operations, context, results)
	return next, results[len(results)-1].Failure
}

func makeNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("%06d", index))
	}
	return names
}

func makeFieldsOperation(fieldCount int) Operation {
	var pairs []string
	for _, name := range makeNames(fieldCount) {
		pairs = append(pairs, name, "1")
	}
	return Operation{Kind: KindSetFields, Fields: pairs}
}

func TestStepAboveWorkLimitAppliesNothing(t *testing.T) {
	hash, _ := applyMetered("", []Operation{makeFieldsOperation(100_000)})
	text, _ := applyMetered("", []Operation{Set(strings.Repeat("v", 1<<20), 0)})
	const entryCount = 1 << 19
	queue := (&state{contentType: TypeHash, queue: Queue{lastSequence: entryCount, entries: strings.Repeat("\x01v", entryCount), exists: true}}).encode()
	var growth []Operation
	for _, name := range makeNames(60_000) {
		growth = append(growth, SetField(name, "1"))
	}
	repeatAfterWrite := func(operation Operation) []Operation {
		return append([]Operation{SetExpiry(1000)}, slices.Repeat([]Operation{operation}, 1023)...)
	}
	for name, step := range map[string]struct {
		current    Record
		operations []Operation
	}{
		"count":           {hash, repeatAfterWrite(Operation{Kind: KindCountFields})},
		"get":             {hash, repeatAfterWrite(GetField("absent"))},
		"increment":       {hash, repeatAfterWrite(IncrementField("099999", 1))},
		"delete one":      {hash, repeatAfterWrite(Operation{Kind: KindDeleteFields, Fields: []string{"absent"}})},
		"delete several":  {hash, repeatAfterWrite(Operation{Kind: KindDeleteFields, Fields: makeNames(16)})},
		"read several":    {hash, repeatAfterWrite(ReadFields(makeNames(17)))},
		"append":          {text, repeatAfterWrite(Operation{Kind: KindAppend, Value: "v"})},
		"read queue":      {queue, repeatAfterWrite(ReadQueue(queue.Queue().GetCursor(entryCount-1), 1))},
		"grow by fields":  {"", growth},
		"grow, then read": {"", append([]Operation{makeFieldsOperation(100_000)}, repeatAfterWrite(GetField("absent"))...)},
	} {
		next, failure := applyMetered(step.current, step.operations)
		require.Equal(t, FailureTooLarge, failure, name)
		require.True(t, next == step.current, name)
	}
}

func TestStepsOfDocumentedSizeAreWithinWorkLimit(t *testing.T) {
	hash, _ := applyMetered("", []Operation{makeFieldsOperation(499), SetField("padding", strings.Repeat("v", 200<<10))})
	_, failure := applyMetered(hash, slices.Repeat([]Operation{makeFieldsOperation(16)}, 1024))
	require.Equal(t, NoFailure, failure)

	var densest []string
	for index := range (4<<20)/5 - 1 {
		densest = append(densest, string([]byte{byte(index), byte(index >> 8), byte(index >> 16)}), "")
	}
	hash, failure = applyMetered("", []Operation{{Kind: KindSetFields, Fields: densest}})
	require.Equal(t, NoFailure, failure)
	_, failure = applyMetered(hash, []Operation{{Kind: KindDeleteFields, Fields: makeNames(65_536)}})
	require.Equal(t, NoFailure, failure)
}
