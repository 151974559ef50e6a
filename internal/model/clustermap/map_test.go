package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func newTestMap(t *testing.T) *Map {
	m, err := New(Settings{ClusterID: "test", PartitionCount: 2, FirstHomeTerm: 1}).Apply(&Delta{
		Members: []Member{{Incarnation: 1, Name: "a"}, {Incarnation: 2, Name: "b"}},
		Partitions: []PartitionChange{{ID: 1, Partition: Partition{
			Home: 1, HomeTerm: 1, ConfigNumber: 1, Voters: []Replica{{Incarnation: 2, Name: "b"}},
		}}},
	})
	require.NoError(t, err)
	return m
}

func TestApplyLeavesEarlierMapUnchanged(t *testing.T) {
	earlier := newTestMap(t)
	later, err := earlier.Apply(&Delta{
		BaseEpoch: 1, Removed: []Incarnation{1},
		Members:    []Member{{Incarnation: 2, Name: "b", Draining: true}},
		Partitions: []PartitionChange{{ID: 0, Partition: Partition{Home: 2}}},
	})
	require.NoError(t, err)

	require.Equal(t, newTestMap(t), earlier)
	require.False(t, later.IsMember(1))
	require.True(t, later.FindMemberByName("b").Draining)
	require.Same(t, earlier.Partitions[1], later.Partitions[1])
}

func TestApplyRejectsInvalidDelta(t *testing.T) {
	for expectedMessage, delta := range map[string]Delta{
		"base epoch 0":         {},
		"reuses incarnation 1": {BaseEpoch: 1, Removed: []Incarnation{1}, Members: []Member{{Incarnation: 1}}},
		"partition 2 of 2":     {BaseEpoch: 1, Partitions: []PartitionChange{{ID: 2}}},
	} {
		_, err := newTestMap(t).Apply(&delta)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestMapEncodingRoundTrips(t *testing.T) {
	var decoded Map
	require.NoError(t, wire.Decode(wire.Append(nil, newTestMap(t)), &decoded))
	require.Equal(t, newTestMap(t), &decoded)
}

func TestReadQuorumIntersectsEveryWriteQuorum(t *testing.T) {
	for voterCount := 1; voterCount <= 5; voterCount++ {
		require.Equal(t, voterCount+1, ReadQuorumSize(voterCount)+WriteQuorumSize(voterCount))
	}
}
