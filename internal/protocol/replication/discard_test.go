package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// fullStore never syncs.
type fullStore struct{ Store }

func (fullStore) IsBacklogged() bool { return true }

func TestFailedDiskIsDiscardedDespiteBacklog(t *testing.T) {
	const keyCount = 50
	config := DefaultConfig()
	config.DiscardDelay = time.Second
	c := newCluster(t, config)
	c.fillVoters(keyCount)
	c.reconfigure("bc")
	former := c.getNode("a")
	former.voter.store = fullStore{former.store}
	c.runFor(2*config.DiscardDelay, allPackets)
	require.Zero(t, former.voter.Stats().DiscardedCopies, "a slow disk gets no further work")

	demoted := former.member
	demoted.Demotion = clustermap.FailedDisk
	c.applyDelta(clustermap.Delta{Members: []clustermap.Member{demoted}})
	c.installEverywhere()
	c.runFor(config.DiscardDelay, allPackets)

	require.EqualValues(t, keyCount, former.voter.Stats().DiscardedCopies)
	require.Zero(t, former.store.GetSyncMark(0))
}
