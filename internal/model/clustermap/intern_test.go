package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestEqualPartitionsShareMemory(t *testing.T) {
	partitions := []Partition{
		{Home: 1, Voters: []Replica{{Incarnation: 1}}},
		{Home: 1, Voters: []Replica{{Incarnation: 1}}},
		{Home: 2, Voters: []Replica{{Incarnation: 1}}},
		{Home: 1, Voters: []Replica{{Incarnation: 1, DiskLost: true}}},
	}
	var delta Delta
	for index, partition := range partitions {
		delta.Partitions = append(delta.Partitions, PartitionChange{ID: PartitionID(index), Partition: partition})
	}
	applied, err := New(Settings{PartitionCount: uint32(len(partitions))}).Apply(&delta)
	require.NoError(t, err)
	decoded := new(Map)
	require.NoError(t, wire.Decode(wire.Append(nil, applied), decoded))

	for _, result := range []*Map{applied, decoded} {
		for index, expected := range partitions {
			require.Equal(t, expected, *result.Partitions[index])
		}
		require.Same(t, result.Partitions[0], result.Partitions[1])
		require.Same(t, &result.Partitions[0].Voters[0], &result.Partitions[2].Voters[0])
	}
}
