package clustermap

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestDeltaEncodesEachReplicaListOnce(t *testing.T) {
	voters := []Replica{{Incarnation: 1, Name: "first"}, {Incarnation: 2, Name: "second"}, {Incarnation: 3, Name: "third"}}
	var delta Delta
	for id := range PartitionID(1000) {
		delta.Partitions = append(delta.Partitions, PartitionChange{ID: id, Partition: Partition{Voters: voters, Next: voters[:2]}})
	}
	encoded := wire.Append(nil, &delta)
	require.Equal(t, 2, bytes.Count(encoded, []byte("first")))

	var decoded Delta
	require.NoError(t, wire.Decode(encoded, &decoded))
	require.Equal(t, delta, decoded)
}

func TestDeltaRejectsUndefinedReplicaList(t *testing.T) {
	encoded := wire.Append(nil, &Delta{Partitions: []PartitionChange{{Partition: Partition{ConfigNumber: 99}}}})
	encoded[bytes.IndexByte(encoded, 99)+1] = 1
	require.ErrorContains(t, wire.Decode(encoded, new(Delta)), "replica list has index 1, expected at most 0")
}
