package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/coordinator"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

func TestNewRejectsBadConfiguration(t *testing.T) {
	node := newCluster(t, 1, 1, nil).nodes[0]
	for expected, modify := range map[string]func(*Config){
		"Name has 0 bytes":       func(config *Config) { config.Name = "" },
		"LeaseDuration is -1s":   func(config *Config) { config.LeaseDuration = -time.Second },
		"ElectionTimeout is 1ms": func(config *Config) { config.ElectionTimeout = time.Millisecond },
		"Random is nil":          func(config *Config) { config.Random = nil },
		`expected "other"`:       func(config *Config) { config.ClusterID = "other" },
	} {
		config := node.newConfig()
		modify(&config)
		_, err := New(config, node, node, node.disk)
		require.ErrorContains(t, err, expected)
	}
	require.ErrorContains(t, CreateCluster(node.newConfig(), clustermap.Settings{}, nil, node), "PartitionCount is 0")
}

func TestNewRejectsBadRecords(t *testing.T) {
	node := newCluster(t, 1, 1, nil).nodes[0]
	for expected, record := range map[string][]byte{
		"truncated":          {},
		"first byte is 2":    {2, byte(member.RegistryRecord)},
		"kind 99 is unknown": {0, wire.Version, 99},
		"malformed encoding": {0, wire.Version, byte(member.RaftLogRecord), 1},
		"commit index is 5":  member.EncodeRecord(wire.Version, member.RaftLogRecord, &coordinator.RaftLog{Commit: 5}),
	} {
		_, err := New(node.newConfig(), node, node, [][]byte{record})
		require.ErrorContains(t, err, expected)
	}
}

func TestLeaderIgnoresInvalidRequests(t *testing.T) {
	c := startCluster(t, 3)
	c.waitUntilPlacedAndStable()
	sender, leader, epoch := c.listFollowers()[0], c.findLeader(), c.latestMap.Epoch
	foreign := clustermap.New(clustermap.Settings{ClusterID: "other", PartitionCount: 1})
	foreign.Epoch = epoch + 1
	sender.Send(leader.address, &messages.MapUpdate{Epoch: foreign.Epoch, FullMap: wire.EncodeVersioned(wire.Version, foreign)})
	sender.Send(leader.address, &messages.JoinRequest{Token: 1, Zone: "zone", Address: "address:1"})
	sender.Send(leader.address, &messages.LeaseRequest{Incarnation: sender.self, Reports: []messages.SyncReport{{Partition: 1000}}})
	sender.layer.ReportSync(1000, 1, false)
	c.run(time.Second)
	require.Equal(t, epoch, c.latestMap.Epoch)
}

func FuzzDecodeMessage(f *testing.F) {
	c := newCluster(f, 1, 3, nil)
	isSeeded := map[wire.Kind]bool{}
	c.shouldDrop = func(sent *packet) bool {
		if !isSeeded[sent.kind] {
			isSeeded[sent.kind] = true
			f.Add(uint8(sent.kind), sent.body)
		}
		return false
	}
	c.startAll()
	c.waitUntilStable()
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		message, decoded := NewMessage(wire.Kind(kind)), NewMessage(wire.Kind(kind))
		if message == nil || wire.Decode(body, message) != nil {
			return
		}
		require.NoError(t, wire.Decode(wire.Append(nil, message), decoded))
		require.Equal(t, message, decoded)
	})
}
