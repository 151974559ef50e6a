package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// generateHistory returns a linearizable history of reads and one kind of write.
func generateHistory(random *rand.Rand, writeKind Kind) []Entry {
	var entries []Entry
	var state Entry
	for index := range 2 + random.IntN(8) {
		at := time.Duration(100 + 10*index)
		entry := Entry{Kind: KindRead, Outcome: OutcomeOK, Invoked: at - time.Duration(random.IntN(30)), Returned: at + time.Duration(random.IntN(30))}
		next := state
		if random.IntN(2) == 0 {
			entry.Kind = writeKind
			entry.Outcome = []Outcome{OutcomeOK, OutcomeOK, OutcomeUnknown, OutcomeRefused}[random.IntN(4)]
			if writeKind == KindUpdate {
				next.WriteID = uint64(index + 1)
			} else {
				next.Count++
			}
		}
		entry.WriteID, entry.Count = next.WriteID, next.Count
		if entry.Outcome == OutcomeOK || (entry.Outcome == OutcomeUnknown && random.IntN(2) == 0) {
			state = next
		}
		entries = append(entries, entry)
	}
	return entries
}

func isLinearizable(entries []Entry) bool {
	var operations []porcupine.Operation
	for _, entry := range entries {
		switch entry.Outcome {
		case OutcomeOK:
			operations = append(operations, porcupine.Operation{Input: entry, Call: int64(entry.Invoked), Return: int64(entry.Returned)})
		case OutcomeUnknown:
			operations = append(operations, porcupine.Operation{Input: entry, Call: int64(entry.Invoked), Return: int64(Never)})
		}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return Entry{} },
		Step: func(previous, input, _ any) (bool, any) {
			state, entry := previous.(Entry), input.(Entry)
			switch entry.Kind {
			case KindUpdate:
				state.WriteID = entry.WriteID
				return true, state
			case KindIncrement:
				state.Count++
				return entry.Outcome == OutcomeUnknown || entry.Count == state.Count, state
			default:
				return entry.WriteID == state.WriteID && entry.Count == state.Count, state
			}
		},
	}, operations)
}

func TestCheckerAgreesWithPorcupine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	verdictCounts := map[bool]int{}
	for iteration := range 10_000 {
		writeKind := []Kind{KindUpdate, KindIncrement}[iteration%2]
		entries := generateHistory(random, writeKind)
		if altered := &entries[random.IntN(len(entries))]; writeKind == KindIncrement {
			altered.Count = uint32(random.IntN(4))
		} else if altered.Kind == KindRead {
			altered.WriteID = uint64(random.IntN(len(entries)))
		}
		expected, verdict := isLinearizable(entries), checkEntries(Options{}, entries)
		require.Equal(t, expected, verdict.CountViolations() == 0, "%+v\n%v", entries, verdict.Examples)
		verdictCounts[expected]++
	}
	require.Greater(t, verdictCounts[true], 1000)
	require.Greater(t, verdictCounts[false], 1000)
}
