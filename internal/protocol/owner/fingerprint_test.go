package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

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
