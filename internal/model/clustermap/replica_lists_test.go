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
		delta.Partitions = append(delta.Partitions, PartitionChange{ID: id, Partition: Partition{Voters: voters, MajorityConfiguration: MajorityConfiguration{Next: voters[:2]}}})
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

func TestDeltaOmitsWhatPreviousChangeHas(t *testing.T) {
	const changeCount = 1000
	voters := []Replica{{Incarnation: 1, Name: "first"}, {Incarnation: 2, Name: "second"}}
	// The ids need not rise.
	delta := Delta{Partitions: []PartitionChange{{ID: 2 * changeCount, Partition: Partition{MajorityConfiguration: MajorityConfiguration{Next: voters, RecoverySources: []Incarnation{1}}}}}}
	for id := range uint64(changeCount) {
		delta.Partitions = append(delta.Partitions, PartitionChange{
			ID: PartitionID(id), Partition: Partition{Home: Incarnation(id % 3), HomeTerm: id / 100, HomeEpoch: id / 70, ConfigNumber: id / 300, Voters: voters},
		})
	}
	for version, bytesPerChange := range map[uint32]float64{3: 11, 4: 2} {
		encoded := wire.EncodeVersioned(version, &delta)
		require.InDelta(t, bytesPerChange, float64(len(encoded))/changeCount, 0.2)
		var decoded Delta
		require.NoError(t, wire.DecodeVersioned(encoded, wire.Version, &decoded))
		require.Equal(t, delta, decoded)
	}
}
