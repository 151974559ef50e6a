package owner

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// setDiskSpace makes nodeC the voter, at the given level.
func (c *testCluster) setDiskSpace(space clustermap.DiskSpace) {
	member, partition := *c.clusterMap.FindMember(nodeC), *c.clusterMap.Partitions[0]
	member.DiskSpace, partition.Voters = space, []clustermap.Replica{member.MakeReplica()}
	c.changeMap(clustermap.Delta{Members: []clustermap.Member{member}, Partitions: []clustermap.PartitionChange{{Partition: partition}}})
}

func (c *testCluster) requireDiskFull(id clustermap.Incarnation, request Request) {
	c.t.Helper()
	err := c.call(id, request).Err
	require.ErrorIs(c.t, err, clientapi.ErrDiskFull)
	require.ErrorIs(c.t, err, clientapi.ErrUnavailable)
}

// K1549
func TestFullDiskRefusesOnlyGrowth(t *testing.T) {
	for name, origin := range map[string]clustermap.Incarnation{"local": nodeA, "forwarded": nodeB} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.acquire(nodeA)
			c.execute(nodeA, record.Set("first", 0))

			c.setDiskSpace(clustermap.SpaceFull)
			c.requireDiskFull(origin, makeRequest(record.Set("longer", 0)))
			c.execute(origin, record.Set("equal", 0))

			c.setDiskSpace(clustermap.SpaceExhausted)
			c.requireDiskFull(origin, makeRequest(record.Set("other", 0)))
			require.Equal(t, "equal", c.execute(origin, record.Get()).Value)
			c.acquire(nodeA)
			c.execute(origin, record.Operation{Kind: record.KindSetExpiry, Number: time.Hour.Milliseconds()})
			c.execute(origin, record.Set("less", 0))
			c.execute(origin, record.Delete())
			require.True(t, c.stored[testKey].Tombstone)
			c.setDiskSpace(clustermap.SpaceLow)
			c.execute(origin, record.Set(strings.Repeat("v", 50), 0))
			c.setDiskSpace(clustermap.SpaceExhausted)
			c.requireSuccess(c.call(origin, makeRequestWithID("delete", record.Delete())))
			require.True(t, c.stored[testKey].Tombstone)

			c.setDiskSpace(clustermap.SpaceLow)
			c.execute(origin, record.Set("longer", 0))
		})
	}
}

func TestDeleteReplacesWriteThatExhaustedDiskDrops(t *testing.T) {
	for _, origin := range []clustermap.Incarnation{nodeA, nodeB} {
		c := newTestCluster(t)
		c.execute(nodeA, record.Set("first", 0))
		owner := c.nodes[nodeA]
		owner.isQuorumBlocked = true
		write := c.submit(nodeA, makeRequest(record.Set("dropped", 0)))
		c.runUntilIdle()
		owner.quorumCalls, owner.isQuorumBlocked = nil, false
		c.setDiskSpace(clustermap.SpaceExhausted)

		require.True(t, c.execute(origin, record.Delete()).Applied)

		c.requireSuccess(write)
		require.True(t, c.stored[testKey].Tombstone)
	}
}

func TestAbsentKeyGetsNoTombstoneOnFullDisk(t *testing.T) {
	c := newTestCluster(t)
	c.setDiskSpace(clustermap.SpaceFull)
	for range 2 {
		c.requireDiskFull(nodeA, makeRequest(record.Set("value", 0)))
		c.requireDiskFull(nodeA, makeRequestWithID("set", record.Set("value", 0)))
		c.requireDiskFull(nodeA, Request{Payload: &Acquire{}})
		require.False(t, c.execute(nodeA, record.Get()).Found)
		require.False(t, c.execute(nodeA, record.Delete()).Applied)
	}
	require.Empty(t, c.stored)

	c.setDiskSpace(clustermap.SpaceAmple)
	c.acquire(nodeB)
}

// K1810
func TestRequestWithoutEffectStoresNoTombstoneOnExhaustedDisk(t *testing.T) {
	c := newTestCluster(t)
	c.setDiskSpace(clustermap.SpaceExhausted)
	c.requireDiskFull(nodeA, makeRequestWithID("delete", record.Delete()))
	c.requireDiskFull(nodeA, Request{Payload: &Acquire{Condition: clientapi.Condition{Token: 1}}})
	require.Empty(t, c.stored)

	c.setDiskSpace(clustermap.SpaceFull)
	c.requireSuccess(c.call(nodeA, makeRequestWithID("delete", record.Delete())))
}

func TestWriteBehindMissStoresNoTombstoneOnFullDisk(t *testing.T) {
	c := newTestCluster(t)
	c.setDiskSpace(clustermap.SpaceFull)
	read := startUnconfirmedMiss(c, true)
	write := c.submit(nodeA, makeRequest(record.Set("value", 0)))

	c.nodes[nodeA].isQuorumBlocked = false
	c.runUntilIdle()

	c.requireSuccess(read)
	require.ErrorIs(t, write.Err, clientapi.ErrDiskFull)
	require.Empty(t, c.stored)
}

func TestExhaustedDiskLimitsGrowthOfMetadata(t *testing.T) {
	makeAcquire := func(lossDataBytes int) Request {
		return Request{Payload: &Acquire{Options: clientapi.TokenOptions{ReportsLoss: true, LossData: strings.Repeat("w", lossDataBytes)}}}
	}
	for name, test := range map[string]struct {
		valueBytes int
		request    Request
		isRefused  bool
	}{
		"first token of a small record":   {100, makeAcquire(0), true},
		"first token of a large record":   {10_000, makeAcquire(100), false},
		"large loss data":                 {10_000, makeAcquire(1000), true},
		"logged delete of a tiny record":  {1, makeRequestWithID("id", record.Delete()), true},
		"logged delete of a small record": {100, makeRequestWithID("id", record.Delete()), false},
		"plain delete of a tiny record":   {1, makeRequest(record.Delete()), false},
		"logged value":                    {10_000, makeRequestWithID("id", record.Get()), true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.execute(nodeA, record.Set(strings.Repeat("v", test.valueBytes), 0))
			c.setDiskSpace(clustermap.SpaceExhausted)
			if test.isRefused {
				c.requireDiskFull(nodeA, test.request)
				c.setDiskSpace(clustermap.SpaceFull)
			}
			c.requireSuccess(c.call(nodeA, test.request))
		})
	}
}

func TestSmallExpiredResultsLeaveFullDisk(t *testing.T) {
	for _, space := range []clustermap.DiskSpace{clustermap.SpaceAmple, clustermap.SpaceFull} {
		c := newTestCluster(t, func(config *Config) { config.IdleTimeout = 5 * time.Second })
		c.execute(nodeA, record.Set("v", 0))
		c.setDiskSpace(space)
		c.requireSuccess(c.call(nodeA, makeRequestWithID("delete", record.Delete())))

		c.runFor(90 * time.Second)

		require.Equal(t, space == clustermap.SpaceFull, len(c.stored[testKey].Log.Data) == 0)
	}
}

// K1551
func TestExpiredResultsLeaveStoredCopy(t *testing.T) {
	getAndDelete := record.Operation{Kind: record.KindDelete, Flags: record.ReturnPrevious}
	for name, consume := range map[string]func(c *testCluster){
		"idle": func(c *testCluster) { c.requireSuccess(c.call(nodeA, makeRequestWithID("take", getAndDelete))) },
		"held": func(c *testCluster) {
			c.acquire(nodeA)
			c.requireSuccess(c.call(nodeA, makeRequestWithID("take", getAndDelete)))
		},
		"evicted": func(c *testCluster) {
			c.requireSuccess(c.call(nodeA, makeRequestWithID("take", getAndDelete)))
			c.nodes[nodeA].EvictRecords([]string{testKey})
		},
		"forwarded": func(c *testCluster) {
			c.acquire(nodeA)
			c.execute(nodeB, getAndDelete)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, func(config *Config) { config.IdleTimeout = 5 * time.Second })
			countStoredBytes := func() int { return new(c.stored[testKey]).CountBytes() }
			c.execute(nodeA, record.Set(strings.Repeat("v", 10_000), 0))
			consume(c)
			c.runFor(9 * time.Second)
			require.Greater(t, countStoredBytes(), 10_000)

			c.runFor(80 * time.Second)

			require.Less(t, countStoredBytes(), 500)
			require.Equal(t, name == "held" || name == "forwarded", c.nodes[nodeA].entries.find(testKey) != nil)
		})
	}
}
