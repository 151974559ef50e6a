package replication

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// newPagingCluster has pages of 50 keys, and of 10 tombstones.
func newPagingCluster(t *testing.T) *testCluster {
	config := DefaultConfig()
	config.MaxPageKeys, config.MaxPurgeBytes = 50, 10*(len("key:000")+versionBytes)
	c := newCluster(t, config)
	c.applyDelta(clustermap.Delta{Settings: &clustermap.Settings{PartitionCount: 1, FormatVersion: wire.Version}})
	c.installEverywhere()
	return c
}

// countingStore counts the keys that are looked up or enumerated.
type countingStore struct {
	Store
	visitCount *int
}

func (s countingStore) GetHeader(partition uint32, key string) (versioned.Header, bool) {
	*s.visitCount++
	return s.Store.GetHeader(partition, key)
}

func (s countingStore) Range(partition uint32, visit func(string, versioned.Header) bool) {
	s.Store.Range(partition, func(key string, header versioned.Header) bool {
		*s.visitCount++
		return visit(key, header)
	})
}

func TestCopyVisitsEachKeyConstantlyOften(t *testing.T) {
	countVisitsPerKey := func(keyCount int) (visitCount int) {
		c := newPagingCluster(t)
		c.fillVoters(keyCount)
		for _, name := range []string{"a", "b", "c", "d"} {
			voter := c.getNode(name).voter
			voter.store = countingStore{voter.store, &visitCount}
		}
		c.reconfigure("abd")
		require.EqualValues(t, keyCount, c.getNode("d").voter.Stats().FetchedCopies)
		require.Empty(t, c.getNode("a").voter.copies.indexes)
		return visitCount / keyCount
	}
	require.Less(t, countVisitsPerKey(4000), 2*countVisitsPerKey(500))
}

func TestHashIndexFollowsStore(t *testing.T) {
	const maxHash = math.MaxUint32 - 1
	voter := newPagingCluster(t).getNode("a").voter
	for index := range 1000 {
		key := fmt.Sprint(index * 7 % 600)
		if voter.putCopy(0, key, makeCopy(1, uint64(index), "value")); index%5 == 0 {
			voter.store.Remove(0, key)
		}
		indexed, _ := voter.listIndex(0, 0, maxHash)
		actual := computeDigests(indexed, 1, 1)
		stored, _ := voter.readAllKeys(0)
		require.Equal(t, computeDigests(stored, 1, 1), actual)
	}
	require.NotEmpty(t, voter.copies.indexes)
}

const pagedTombstoneCount = 200

func (c *testCluster) writeTombstones() {
	for index := range pagedTombstoneCount {
		c.write("abc", fmt.Sprintf("key:%03d", index), makeTombstone(1, 1))
	}
}

func TestOneReconfigurationPurgesListOfManyPages(t *testing.T) {
	c := newPagingCluster(t)
	c.writeTombstones()
	c.reconfigure("abc")
	c.runFor(c.config.PurgeTimeout/2, allPackets)
	for _, name := range []string{"a", "b", "c"} {
		require.EqualValues(t, pagedTombstoneCount, c.getNode(name).voter.Stats().PurgedTombstones)
	}
}

func TestTombstonePagesWaitForSlowestVoter(t *testing.T) {
	c := newPagingCluster(t)
	c.writeTombstones()
	c.setNext("abc")
	c.installEverywhere()
	c.runUntilIdle(allPackets)
	c.commit()
	c.installEverywhere()

	// Only the first page of c arrives.
	pageCounts := map[string]int{}
	c.runFor(2*c.config.PurgeTimeout, func(p packet) bool {
		if p.kind != KindTombstoneList || p.to.member.Name != "b" && p.from.member.Name != "c" {
			return true
		}
		route := p.from.member.Name + p.to.member.Name
		pageCounts[route]++
		return p.from.member.Name != "c" || pageCounts[route] == 1
	})
	require.Equal(t, 2, pageCounts["ab"])
	require.EqualValues(t, 10, c.getNode("a").voter.Stats().PurgedTombstones)
	require.Empty(t, c.getNode("a").voter.purges)
}
