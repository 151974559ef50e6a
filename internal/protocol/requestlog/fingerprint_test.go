package requestlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// The expected value comes from the release that wrote format 4.
func TestFingerprintOfFormat4IsUnchanged(t *testing.T) {
	operations := []record.Operation{
		record.AcceptAnyRevision(), record.Set("value", 1).With(record.IfAbsent), record.ReadFields([]string{"a"}).WithLabel("hmget", []string{"a"}),
	}
	require.Equal(t, fingerprint{shape: 0xb06b2dfb, arguments: 0x8a38fa00}, computeFingerprint(operations, true, new([]byte)))
}

func TestRepeatMatchesRequestLogOfFormat4(t *testing.T) {
	set := record.Set("value", 0).With(record.IfAbsent)
	first := []record.Result{{Applied: true}, {Value: "first"}}
	for _, hasOwnerFormat4 := range []bool{false, true} {
		var log Log
		log.appendRequest(loggedRequest{
			id: computeIDDigest("id"), outcome: string(wire.Append(nil, &lookup.Outcome{Results: first})),
			fingerprint: computeFingerprint([]record.Operation{set, record.Get()}, hasOwnerFormat4, new([]byte)),
		})
		request := Request{ID: "id", Operations: []record.Operation{set, record.Get().WithLabel("get", nil)}}
		request.ComputeFingerprint(new([]byte))

		repeat, _ := log.FindRepeat(&request, "")

		require.Equal(t, lookup.StatusApplied, repeat.Status)
		require.Equal(t, first, repeat.Results)
	}
}
