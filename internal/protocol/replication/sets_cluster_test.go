package replication

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// newSetCluster is newCluster with replica sets.
func newSetCluster(t testing.TB) *testCluster {
	config := DefaultConfig()
	config.HedgeTimeout = 0 // The scripts decide which sources answer.
	return startSetCluster(t, config, clustermap.Settings{})
}

func startSetCluster(t testing.TB, config Config, settings clustermap.Settings) *testCluster {
	settings.PartitionCount, settings.FormatVersion = 1, wire.Version
	c := newEmptyCluster(t, config, settings, "abcdefop")
	c.openSet("abc")
	c.finishReconfiguration()
	clear(c.sentCounts)
	return c
}

// changeSets applies change to every partition. No node installs the map yet.
func (c *testCluster) changeSets(change func(*clustermap.Partition) *clustermap.Partition) {
	var delta clustermap.Delta
	for index, current := range c.getMap().Partitions {
		delta.Partitions = append(delta.Partitions, clustermap.PartitionChange{ID: clustermap.PartitionID(index), Partition: *change(current)})
	}
	c.applyDelta(delta)
}

func (c *testCluster) openSet(names string) {
	c.changeSets(func(p *clustermap.Partition) *clustermap.Partition {
		return c.getMap().OpenSet(p, c.makeReplicas(names))
	})
}

// switchSet opens a set, which every node installs.
func (c *testCluster) switchSet(names string) {
	c.openSet(names)
	c.installEverywhere()
}

// copySets copies the closed sets and removes them, or else repairs the open one.
func (c *testCluster) copySets() {
	c.changeSets((*clustermap.Partition).StartCopy)
	c.finishReconfiguration()
}

// markEmptyDisks applies the reports of empty disks as the leader does, and installs the result (R8, R23).
func (c *testCluster) markEmptyDisks() {
	for _, node := range c.nodes {
		for index := range c.getMap().Partitions {
			id, p := clustermap.PartitionID(index), c.getMap().Partitions[index]
			if marked := c.getMap().MarkEmptyDisk(p, node.member.Incarnation); p.HasSets && marked != p && node.reports[id] == (syncReport{p.ConfigNumber, true}) {
				marked, _ = c.getMap().RecordLoss(marked, nil)
				c.applyDelta(clustermap.Delta{Partitions: []clustermap.PartitionChange{{ID: id, Partition: *marked}}})
				c.installEverywhere()
			}
		}
	}
}

// crash stops and expels the named nodes.
func (c *testCluster) crash(names string) {
	for _, name := range strings.Split(names, "") {
		c.getNode(name).crashed = true
		c.expel(name)
	}
}

// rejoin gives the process of the named node, which has been expelled, a new incarnation.
func (c *testCluster) rejoin(name string) { //nolint:unparam // a script names its node, as for expel
	previous := c.getNode(name)
	previous.crashed = true
	c.addMember(clustermap.Member{Name: name, Zone: name, Process: previous.member.GetProcess()}, previous.store)
}

// tryLoad is load for sources that may not suffice.
func (c *testCluster) tryLoad(sources string) (result loadResult, isLoaded bool) {
	owner := c.getNode("p")
	c.lastSequence = max(c.lastSequence, 100) + 1
	delete(owner.loaded, "key")
	owner.client.Load("key", c.lastSequence, nil)
	c.deliver(matchNodes(sources + "p"))
	owner.client.Cancel("key")
	c.packets = slices.DeleteFunc(c.packets, func(p packet) bool { return p.kind == KindLoadRequest })
	result, isLoaded = owner.loaded["key"]
	return result, isLoaded
}

func (c *testCluster) requireLoaded(sources, expectedValue string) {
	c.t.Helper()
	result, isLoaded := c.tryLoad(sources)
	require.True(c.t, isLoaded, "%s suffice for a load", sources)
	require.Equal(c.t, expectedValue, result.copied.Value)
}

func (c *testCluster) requireLoadWaits(sources string) {
	c.t.Helper()
	result, isLoaded := c.tryLoad(sources)
	require.False(c.t, isLoaded, "loaded %+v from %s", result, sources)
}

// scanSets returns the first page that node p scans from sources, or nil if it times out.
func (c *testCluster) scanSets(sources string) (page *ScanPage) {
	c.getNode("p").client.Scan(0, "", ScanOptions{WithValues: true}, time.Second, func(result ScanPage, err error) {
		if err == nil {
			page = &result
		}
	})
	c.runFor(time.Second, matchNodes(sources+"p"))
	return page
}
