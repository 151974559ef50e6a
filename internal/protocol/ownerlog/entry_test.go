package ownerlog

import (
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

	require.Equal(t, logged, granted.applyTo(versioned.Copy{}, &clustermap.Map{Logs: []clustermap.Log{{ID: id}}}))
	require.Zero(t, granted.applyTo(versioned.Copy{}, &clustermap.Map{}))
}
