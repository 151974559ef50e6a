package ownerlog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// L11: the load finds nothing in both cases, but after a purge that means a deleted key.
func TestRaceGrantIsDelayedPastRemovalAndPurge(t *testing.T) {
	id := clustermap.LogID{Owner: 1, Epoch: 2}
	logged := versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: 1}}, Value: "value"}
	granted := grantedEntries{{id, string(wire.Append(nil, &Entry{Key: "key", Copy: logged}))}}

	for expected, logs := range map[versioned.Copy][]clustermap.Log{logged: {{ID: id}}, {}: nil} {
		loaded, err := granted.applyTo(versioned.Copy{}, &clustermap.Map{Logs: logs})
		require.NoError(t, err)
		require.Equal(t, expected, loaded)
	}
}

func TestInvalidGrantedEntryIsError(t *testing.T) {
	id, version := clustermap.LogID{Owner: 1, Epoch: 2}, versioned.Version{Sequence: 1, Counter: 1}
	base := versioned.Copy{Header: versioned.Header{Version: version}, Value: strings.Repeat("value", 100)}
	next := versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: 2}}, Value: base.Value + "!"}
	patch := versioned.MakePatch(&base, &next, nil, len(next.Value))
	require.False(t, patch.IsZero())
	base.Value, next.Value = "another value under the same version", ""

	for _, payload := range []string{"\xff", string(wire.Append(nil, &Entry{Key: "key", Copy: next, Patch: patch}))} {
		_, err := grantedEntries{{id, payload}}.applyTo(base, &clustermap.Map{Logs: []clustermap.Log{{ID: id}}})
		require.Error(t, err)
	}
}
