package replication

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

func TestWriteCommitsAfterTwoSyncs(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.packets = append(c.packets, c.packets...) // A duplicate must also await the sync.
	c.deliver(allPackets)
	c.getNode("a").sync()
	c.deliver(allPackets)
	require.Empty(t, owner.committed)

	c.getNode("b").sync()
	c.deliver(allPackets)
	require.Equal(t, versioned.Version{Sequence: 1, Counter: 1}, owner.committed["key"])
	require.Equal(t, ClientStats{Writes: 1}, owner.client.Stats())
}

func TestAcknowledgementOfReplacedWriteDoesNotCount(t *testing.T) {
	for _, format := range []uint32{6, wire.Format7} {
		c := newCluster(t, DefaultConfig())
		c.frameFormat = format
		owner := c.getNode("o")
		owner.client.Write("key", makeCopy(1, 1, "first"))
		c.deliver(allPackets)
		owner.client.Write("key", makeCopy(1, 2, "second"))
		c.takePackets()
		c.runUntilIdle(allPackets)
		require.Empty(t, owner.committed, "format %d", format)
		c.runFor(time.Second, allPackets)
		require.Equal(t, uint64(2), owner.committed["key"].Counter, "format %d", format)
	}
}

func TestAcknowledgementOfAnotherKeyDoesNotCount(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	owner := c.getNode("o")
	owner.client.Write("first", makeCopy(1, 1, "value"))
	firstID := owner.client.writeRequest.ID
	c.deliver(allPackets)
	owner.client.Cancel("first")
	owner.client.Write("second", makeCopy(1, 1, "value"))
	require.Equal(t, firstID.Index, owner.client.writeRequest.ID.Index)
	c.takePackets()
	c.runUntilIdle(allPackets)
	require.Empty(t, owner.committed)
}

func TestWriteOfFormat6IsAcknowledgedInFormat7(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.frameFormat = 6
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(allPackets)
	c.frameFormat = wire.Format7
	c.runUntilIdle(allPackets)
	require.Contains(t, owner.committed, "key")
	require.Zero(t, owner.client.Stats().Retransmissions)
}

func TestAcknowledgementsAreBatchedPerOwner(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	for index := range 100 {
		c.getNode([]string{"o", "p"}[index%2]).client.Write(fmt.Sprint(index), makeCopy(1, 1, "value"))
	}
	c.runUntilIdle(allPackets)
	require.Len(t, c.getNode("o").committed, 50)
	require.Len(t, c.getNode("p").committed, 50)
	require.Equal(t, 2*3, c.sentCounts[KindWriteReply])
}

func TestWriteNeedsMajorityOfNext(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.setNext("ade")
	c.installEverywhere()
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.runUntilIdle(matchNodes("oabc"))
	require.Empty(t, owner.committed)
	c.runUntilIdle(matchNodes("od"))
	require.Contains(t, owner.committed, "key")
}

func TestMemoryDurabilityNeedsTwoZones(t *testing.T) {
	for zones, commitsWithoutC := range map[string]bool{"xxy": false, "xyy": true, "xxx": true} {
		c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1, MemoryDurability: true}, "")
		c.join("o", "x", replicationtest.NewStore())
		for index, name := range "abc" {
			c.join(string(name), zones[index:index+1], replicationtest.NewStore())
		}
		c.reconfigure("abc")
		owner := c.getNode("o")
		owner.client.Write("key", makeCopy(1, 1, "value"))
		c.runUntilIdle(matchNodes("oab"))
		// The owner asks for syncs only once the third voter is late.
		c.now += DefaultConfig().HedgeTimeout
		owner.client.Tick()
		c.runUntilIdle(matchNodes("oab"))
		require.Equal(t, commitsWithoutC, len(owner.committed) == 1, "zones %s", zones)
		c.runUntilIdle(allPackets)
		require.Len(t, owner.committed, 1)
	}
}

func TestSoleRaftVoterSyncsDespiteMemoryDurability(t *testing.T) {
	c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1, MemoryDurability: true}, "a")
	c.join("o", "a", replicationtest.NewStore())
	c.reconfigure("a")
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.deliver(allPackets)
	require.Empty(t, owner.committed)
	c.runUntilIdle(allPackets)
	require.Len(t, owner.committed, 1)
}

func TestStaleNumberIsResentWithoutTimeout(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.setNext("abd")
	c.install("abcd")
	owner := c.getNode("o")
	owner.client.Write("key", makeCopy(1, 1, "value"))
	c.runUntilIdle(allPackets)
	require.Equal(t, ClientStats{Writes: 1, StaleNumbers: 3}, owner.client.Stats())
}

func TestNoQuorumBeforePlacementOrDuringRecovery(t *testing.T) {
	c := newEmptyCluster(t, DefaultConfig(), clustermap.Settings{PartitionCount: 1}, "abco")
	owner := c.getNode("o")
	for counter, begin := range []func(string){c.setNext, c.beginRecovery} {
		begin("abc")
		c.installEverywhere()
		copied := makeCopy(1, uint64(counter+1), "value")
		owner.client.Write("key", copied)
		c.runFor(time.Second, allPackets)
		require.NotEqual(t, copied.Version, owner.committed["key"])
		c.finishReconfiguration()
		require.Equal(t, copied.Version, owner.committed["key"])
	}
}

func TestRetransmissionBacksOffAndSkipsVotersThatReplied(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.getNode("o").client.Write("key", makeCopy(1, 1, "value"))
	c.runFor(2500*time.Millisecond, matchNodes("oa"))
	const attemptCount = 6 // At 0, 0.1, 0.3, 0.7, 1.5 and 2.5 s.
	require.Equal(t, 1+2*attemptCount, c.sentCounts[KindWriteRequest])

	c.getNode("o").client.Cancel("key")
	c.runFor(5*time.Second, allPackets)
	require.Equal(t, 1+2*attemptCount, c.sentCounts[KindWriteRequest])
	require.Empty(t, c.getNode("o").committed)
}

func TestBackloggedVoterDropsWritesUntilItSyncs(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.getNode("a").store.MaxUnsynced = 1
	owner := c.getNode("o")
	owner.client.Write("first", makeCopy(1, 1, "value"))
	owner.client.Write("second", makeCopy(2, 1, "value"))
	c.runUntilIdle(matchNodes("oab"))
	require.Len(t, owner.committed, 1)
	require.Equal(t, uint64(1), c.getNode("a").voter.Stats().DroppedWrites)
	c.runFor(time.Second, matchNodes("oab"))
	require.Len(t, owner.committed, 2)
}

func TestLoadReturnsHighestVersionOfReadQuorum(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	require.False(t, c.load("ab", 1).found)
	c.write("abc", "key", makeCopy(2, 1, "old"))
	c.write("ab", "key", makeCopy(2, 2, "new"))
	for sequence, replicas := range []string{"ab", "bc", "ac"} {
		c.takePackets()
		require.Equal(t, loadResult{copied: makeCopy(2, 2, "new"), found: true}, c.load(replicas, uint64(3+sequence)))
	}

	// The voter that missed the write answers first.
	c.takePackets()
	owner := c.getNode("p")
	clear(owner.loaded)
	owner.client.Load("key", 6, nil)
	c.deliver(matchNodes("cp"))
	require.Empty(t, owner.loaded)
	c.deliver(matchNodes("ap"))
	require.Equal(t, "new", owner.loaded["key"].copied.Value)
}

func TestLoadIgnoresRepliesToEarlierSequenceAndBadDisks(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	owner := c.getNode("p")
	owner.client.Load("key", 1, nil)
	c.deliver(excludeKind(KindLoadReply))
	c.storeCopy("a", makeCopy(1, 1, "unreadable"))
	c.getNode("a").store.ReadError = errors.New("bad sector")
	owner.client.Load("key", 3, nil)
	c.deliver(func(p packet) bool { return p.to.member.Name != "b" })
	require.Empty(t, owner.loaded)
	c.deliver(allPackets)
	require.Contains(t, owner.loaded, "key")
}

func TestConfirmationCountsOnlyItsOwnID(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	owner := c.getNode("o")
	owner.client.Confirm("key", 1, 1)
	c.deliver(excludeKind(KindConfirmReply))
	owner.client.Confirm("key", 1, 2)
	c.deliver(excludeKind(KindConfirmRequest))
	require.Empty(t, owner.confirmed)
	c.deliver(allPackets)
	require.Equal(t, uint64(2), owner.confirmed["key"])
}

func TestLowerSequenceIsSuperseded(t *testing.T) {
	for name, start := range map[string]func(*Client){
		"write":   func(client *Client) { client.Write("key", makeCopy(1, 9, "fenced")) },
		"load":    func(client *Client) { client.Load("key", 1, nil) },
		"confirm": func(client *Client) { client.Confirm("key", 1, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, DefaultConfig())
			c.write("abc", "key", makeCopy(2, 1, "current"))
			start(c.getNode("p").client)
			c.runUntilIdle(allPackets)
			require.Equal(t, uint64(1), c.getNode("p").superseded["key"])
			require.Equal(t, ClientStats{}, c.getNode("p").client.Stats())
			c.requireHeld("abc", "key", makeCopy(2, 1, "current"))
		})
	}
}

func TestDelayedLowerCounterIsNotStored(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.getNode("o").client.Write("key", makeCopy(1, 1, "old"))
	delayed := c.takePackets()
	c.write("abc", "key", makeCopy(1, 2, "new"))
	c.packets = delayed
	c.runUntilIdle(allPackets)
	c.requireHeld("abc", "key", makeCopy(1, 2, "new"))
}

// discardingSender drops all messages.
type discardingSender struct{ Sender }

func (discardingSender) Send(clustermap.Incarnation, wire.Lane, wire.Message) {}

func TestClientWriteDoesNotAllocate(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	owner, copied := c.getNode("o"), makeCopy(1, 1, "value")
	owner.client.sender = discardingSender{owner}
	reply := &WriteReply{Acknowledgements: []Acknowledgement{{ConfigNumber: c.getMap().Partitions[0].ConfigNumber}}}
	require.Zero(t, testing.AllocsPerRun(100, func() {
		owner.client.Write("key", copied)
		reply.Acknowledgements[0].ID = owner.client.writeRequest.ID
		owner.client.Receive(1, reply)
		owner.client.Receive(2, reply)
	}))
	require.Equal(t, uint64(101), owner.client.Stats().Writes)
}

func (discardingSender) IsCongested(clustermap.Incarnation) bool { return false }

func (discardingSender) HasConsumed(clustermap.Incarnation, time.Duration) bool { return true }
