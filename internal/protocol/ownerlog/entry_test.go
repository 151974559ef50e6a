package ownerlog

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// L11 and L15: the load finds nothing in all cases, but after a purge that means a deleted key.
func TestRaceGrantIsDelayedPastRemovalAndPurge(t *testing.T) {
	id := clustermap.LogID{Owner: 1, Epoch: 2}
	logged := versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: 1}}, Value: "value"}
	granted := grantedEntries{{id, string(wire.Append(nil, &Entry{Key: "key", Copy: logged}))}}

	requireLoaded := func(expected versioned.Copy, logs ...clustermap.Log) {
		loaded, err := granted.applyTo(versioned.Copy{}, 0, &clustermap.Map{Logs: logs})
		require.NoError(t, err)
		require.Equal(t, expected, loaded)
	}
	requireLoaded(logged, clustermap.Log{ID: id})
	requireLoaded(versioned.Copy{})
	requireLoaded(logged, clustermap.Log{ID: id, ObsoletePartitions: clustermap.MakeComplementSet(2, slices.Values([]clustermap.PartitionID{0}))})
	requireLoaded(versioned.Copy{}, clustermap.Log{ID: id, ObsoletePartitions: clustermap.MakeComplementSet(2, slices.Values([]clustermap.PartitionID{1}))})
}

func TestInvalidGrantedEntryIsError(t *testing.T) {
	id, version := clustermap.LogID{Owner: 1, Epoch: 2}, versioned.Version{Sequence: 1, Counter: 1}
	base := versioned.Copy{Header: versioned.Header{Version: version}, Value: strings.Repeat("value", 100)}
	next := versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: 2}}, Value: base.Value + "!"}
	patch := versioned.MakePatch(&base, &next, nil, len(next.Value))
	require.False(t, patch.IsZero())
	base.Value, next.Value = "another value under the same version", ""

	for _, payload := range []string{"\xff", string(wire.Append(nil, &Entry{Key: "key", Copy: next, Patch: patch}))} {
		_, err := grantedEntries{{id, payload}}.applyTo(base, 0, &clustermap.Map{Logs: []clustermap.Log{{ID: id}}})
		require.Error(t, err)
	}
}
