package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// F8: c alone is a read quorum of the closed set, but cannot show that its write never committed.
func TestCopyMarksVersionThatVoterOfAllSetsLacks(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "committed", makeTimedCopy(1, 10))
	c.getNode("c").store.Put(0, "orphan", makeTimedCopy(1, 10))
	c.switchSet("abd")
	c.changeSets((*clustermap.Partition).StartCopy)
	c.installEverywhere()
	c.runFor(time.Second, matchNodes("cd"))
	require.Zero(t, c.getNode("d").store.GetSummary(0).KeyCount)

	c.finishReconfiguration()
	store := c.getNode("d").store
	committed, _ := store.GetHeader(0, "committed")
	require.EqualValues(t, 10, committed.Time)
	orphan, found := store.GetHeader(0, "orphan")
	require.True(t, !found || orphan.Time == versioned.UnconfirmedTime)
}

func TestUnconfirmedTombstoneIsNotPurged(t *testing.T) {
	c := newSetCluster(t)
	tombstone := makeTombstone(1, 1)
	c.write("abc", "confirmed", tombstone)
	tombstone.Time = versioned.UnconfirmedTime
	c.write("abc", "unconfirmed", tombstone)
	c.copySets()
	require.Equal(t, []string{"unconfirmed"}, c.getNode("a").store.ListKeys(0))
	c.runFor(time.Second, allPackets)
	require.Contains(t, c.getNode("a").hints, "unconfirmed")
}
