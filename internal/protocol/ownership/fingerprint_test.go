package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// The expected value comes from the release that wrote format 4.
func TestFingerprintOfFormat4IsUnchanged(t *testing.T) {
	operations := []record.Operation{
		record.AcceptAnyRevision(), record.Set("value", 1).With(record.IfAbsent), record.ReadFields([]string{"a"}).WithLabel("hmget", []string{"a"}),
	}
	require.Equal(t, fingerprint{shape: 0xb06b2dfb, arguments: 0x8a38fa00}, new(Layer).computeFingerprint(operations, true))
}

func TestRepeatMatchesRequestLogOfFormat4(t *testing.T) {
	set := record.Set("value", 0).With(record.IfAbsent)
	for _, hasOwnerFormat4 := range []bool{false, true} {
		c, log := newTestCluster(t), new(requestLog)
		log.appendRequest(loggedRequest{
			id: computeIDDigest(c.resolveRequestID("id")), expiresAt: c.now.UnixMilli() + 30_000,
			fingerprint: new(Layer).computeFingerprint([]record.Operation{set, record.Get()}, hasOwnerFormat4),
			outcome:     string(wire.Append(nil, &outcome{Results: []record.Result{{Applied: true}, {Value: "first"}}})),
		})
		c.stored[testKey] = versioned.Copy{Log: log.getLatest()}

		repeat := c.call(nodeB, makeRequestWithID("id", set, record.Get().WithLabel("get", nil)))

		require.Equal(t, "first", c.requireSuccess(repeat).Results[1].Value)
	}
}

func TestDerivedArgumentsDoNotCoverResultFormat(t *testing.T) {
	guard, read := record.RequireRevision(versioned.Version{}), record.ReadQueue(record.Cursor{}, 1)
	plainRead, countingRead := read.WithLabel("roam.readqueue", nil), read.WithLabel("roam.readqueue", []string{"WITHMISSED"})
	for _, pair := range [][2]record.Operation{
		{plainRead, countingRead},
		{countingRead, plainRead},
		{record.Set("a", 0), record.Set("a", 0).With(record.ReturnPrevious)},
		{record.Set("a", 0).With(record.ReturnPrevious), record.Set("a", 0)},
	} {
		c := newTestCluster(t)
		c.requireSuccess(c.call(nodeA, makeRequestWithID("id", guard, pair[0])))
		require.ErrorIs(t, c.call(nodeA, makeRequestWithID("id", guard, pair[1])).Err, clientapi.ErrRequestIDReused)
	}
}
