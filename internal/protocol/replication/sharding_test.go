package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestPeekedKeyIsDecodedKeyInEachFormat(t *testing.T) {
	claim := Claim{ConfigNumber: 300, Key: "key", Sequence: 1}
	for version := uint32(wire.MinVersion); version <= wire.Version; version++ {
		for _, message := range []wire.Message{&WriteRequest{ConfigNumber: 300, Entry: Entry{Key: "key"}}, &LoadRequest{Claim: claim}, &ConfirmRequest{Claim: claim}} {
			frame := wire.AppendFrame(nil, wire.Header{Version: version}, message)
			key, found := PeekKey(frame)
			require.True(t, found)
			require.Equal(t, "key", key)
			for length := range frame {
				key, found = PeekKey(frame[:length:length])
				require.True(t, !found || key == "key", "length %d", length)
			}
		}
	}
}

func TestEveryMessageOfVoterHasPartition(t *testing.T) {
	for kind := wire.FirstReplicationKind; kind < wire.FirstOwnerLogKind; kind++ {
		if IsVoterKind(kind) {
			require.Zero(t, FindPartition(NewMessage(kind), 1), "kind %d", kind)
		}
	}
	require.Equal(t, clustermap.HashKey("key", 1000), FindPartition(&LoadRequest{Claim: Claim{Key: "key"}}, 1000))
	require.EqualValues(t, 7, FindPartition(&FetchReply{Exchange: Exchange{Partition: 7}}, 1000))
}

// A frame that arrives while the node joins can reach the first shard, whatever its partition.
func TestVoterIgnoresPartitionOfAnotherShard(t *testing.T) {
	c := newSetCluster(t)
	node := c.getNode("a")
	node.voter = NewVoter(c.config.ForVoterShard(sharding.Assignment{Index: 1, Count: 2}), node.member.Incarnation, c.getMap(), node.store, node)
	write := &WriteRequest{ConfigNumber: c.getMap().Partitions[0].ConfigNumber, Entry: Entry{Key: "key", Copy: makeCopy(1, 1, "value")}}
	node.voter.Receive(c.getNode("o").member.Incarnation, write)
	c.requireHeld("a", "key", noCopy)
}
