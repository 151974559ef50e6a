package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// requestMakers return the requests that make a voter read "key".
var requestMakers = map[string]func(number uint64) wire.Message{
	"load": func(number uint64) wire.Message {
		return &LoadRequest{Claim: Claim{ConfigNumber: number, Key: "key", Sequence: 2}}
	},
	"fetch": func(number uint64) wire.Message {
		return &FetchRequest{Exchange: Exchange{ConfigNumber: number, ID: 1}, Keys: []string{"key"}}
	},
	"scan": func(number uint64) wire.Message {
		return &ScanRequest{Exchange: Exchange{ConfigNumber: number, ID: 1}, WithValues: true}
	},
}

func newClusterWithKey(t *testing.T, config Config) (c *testCluster, voterNode *testNode) {
	c = newCluster(t, config)
	c.write("abc", "key", makeCopy(1, 1, "old"))
	return c, c.getNode("a")
}

// sendRequest delivers a request of node p to node a, and leaves its read queued.
func (c *testCluster) sendRequest(makeRequest func(number uint64) wire.Message) {
	c.getNode("a").voter.Receive(c.getNode("p").member.Incarnation, makeRequest(c.getMap().Partitions[0].ConfigNumber))
}

func (c *testCluster) takeKinds() (kinds []wire.Kind) {
	for _, taken := range c.takePackets() {
		kinds = append(kinds, taken.kind)
	}
	return kinds
}

// runDuringRead returns what node a sends when it completes a read that overlapped race.
func runDuringRead(t *testing.T, requestName string, race func(*testCluster)) []wire.Kind {
	c, voterNode := newClusterWithKey(t, DefaultConfig())
	c.sendRequest(requestMakers[requestName])
	complete := voterNode.beginRead()
	race(c)
	c.takePackets()
	complete()
	return c.takeKinds()
}

func TestRaceNumberChangesDuringRead(t *testing.T) {
	for name := range requestMakers {
		require.Equal(t, []wire.Kind{KindStaleNumber}, runDuringRead(t, name, func(c *testCluster) { c.reconfigure("abd") }), name)
	}
}

func TestRaceRequesterIsExpelledDuringRead(t *testing.T) {
	for name := range requestMakers {
		require.Len(t, runDuringRead(t, name, func(*testCluster) {}), 1, name)
		require.Empty(t, runDuringRead(t, name, func(c *testCluster) {
			c.expel("p")
			c.install("a")
		}), name)
	}
}

func TestRaceVoterIsReplacedDuringRead(t *testing.T) {
	for name, makeRequest := range requestMakers {
		require.Empty(t, runDuringRead(t, name, func(c *testCluster) {
			node := c.getNode("a")
			node.voter = NewVoter(c.config, node.member.Incarnation, node.clusterMap, node.store, node)
			c.sendRequest(makeRequest)
		}), name)
	}
}

func TestRaceHigherSequenceIsWrittenDuringRead(t *testing.T) {
	sent := runDuringRead(t, "load", func(c *testCluster) { c.write("ab", "key", makeCopy(3, 1, "new")) })
	require.Equal(t, []wire.Kind{KindSuperseded}, sent)
}

func TestRaceWriteCommitsDuringRead(t *testing.T) {
	c, voterNode := newClusterWithKey(t, DefaultConfig())
	owner, committed := c.getNode("p"), makeCopy(1, 2, "new")
	voterNode.holdsReads = true
	owner.client.Load("key", 2, nil)
	c.deliver(matchNodes("acp"))
	complete := voterNode.beginRead()
	c.write("ab", "key", committed)
	complete()
	voterNode.finishReads()
	c.deliver(matchNodes("acp"))
	require.Equal(t, loadResult{committed, true}, owner.loaded["key"])
}

func TestRetransmissionsShareOneRead(t *testing.T) {
	for name, makeRequest := range requestMakers {
		c, voterNode := newClusterWithKey(t, DefaultConfig())
		c.sendRequest(makeRequest)
		c.sendRequest(makeRequest)
		complete := voterNode.beginRead()
		c.sendRequest(makeRequest)
		complete()
		require.Len(t, c.takeKinds(), 1, name)
		require.False(t, voterNode.voter.HasQueuedRead(), name)

		c.sendRequest(makeRequest)
		require.True(t, voterNode.voter.HasQueuedRead(), "the reply to the %s may have been lost", name)
	}
}

func TestReadsAreBoundedAndAlternateBetweenLoadsAndPages(t *testing.T) {
	config := DefaultConfig()
	config.MaxPendingLoads, config.MaxPendingPages = 3, 2
	c, voterNode := newClusterWithKey(t, config)
	for id := range uint64(5) {
		c.sendRequest(func(number uint64) wire.Message {
			return &ScanRequest{Exchange: Exchange{ConfigNumber: number, ID: id}, WithValues: true}
		})
	}
	for sequence := range uint64(5) {
		c.sendRequest(func(number uint64) wire.Message {
			return &LoadRequest{Claim: Claim{ConfigNumber: number, Key: "key", Sequence: 2 + sequence}}
		})
	}
	require.EqualValues(t, 5, voterNode.voter.Stats().DroppedReads)
	voterNode.finishReads()
	require.Equal(t, []wire.Kind{KindLoadReply, KindScanReply, KindLoadReply, KindScanReply, KindLoadReply}, c.takeKinds())
}

// A whole page would take longer than MaxCopyTimeout.
func TestCopyFinishesFromSlowDisks(t *testing.T) {
	const readTime = 100 * time.Millisecond
	c := newCluster(t, DefaultConfig())
	keyCount, stored := c.config.MaxFetchKeys, makeCopy(1, 1, "value")
	for index := range keyCount {
		c.write("abc", fmt.Sprint(index), stored)
	}
	c.setNext("abd")
	c.installEverywhere()
	for range 2 * keyCount {
		for _, node := range c.nodes {
			if node.holdsReads = true; node.voter.HasQueuedRead() {
				node.beginRead()()
			}
		}
		c.runFor(readTime, allPackets)
	}
	c.commit()
	for index := range keyCount {
		c.requireHeld("d", fmt.Sprint(index), stored)
	}
}

// silentHost drops the messages of a Voter without encoding them.
type silentHost struct{ VoterHost }

func (silentHost) Send(clustermap.Incarnation, wire.Lane, wire.Message) {}

func TestVoterAllocatesNothingForLoad(t *testing.T) {
	c, voterNode := newClusterWithKey(t, DefaultConfig())
	voter, from := voterNode.voter, c.getNode("p").member.Incarnation
	request := requestMakers["load"](c.getMap().Partitions[0].ConfigNumber)
	voter.host = silentHost{voter.host}
	require.Zero(t, testing.AllocsPerRun(10, func() {
		voter.Receive(from, request)
		read := voter.TakeRead()
		copied, found, err := voterNode.store.GetInto(read.Buffer, read.Partition, read.Key)
		voter.OnRead(read, copied, found, err)
	}))
}
