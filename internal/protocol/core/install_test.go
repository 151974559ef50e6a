package core

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// beginInstallation installs a map of the next epoch for self in the background, while the test has the mutex of locked.
func beginInstallation(n *testNode, self clustermap.Incarnation, locked installingPlane) (hasInstalled func(installingPlane, *endpoint) bool, finished chan struct{}) {
	next := *n.Map()
	next.Epoch++
	n.announced.Store(&announcement{&next, self})
	locked.lock()
	finished = make(chan struct{})
	go func() {
		defer close(finished)
		n.InstallMap()
	}()
	return func(shard installingPlane, state *endpoint) bool {
		shard.lock()
		defer shard.unlock()
		return state.view.clusterMap == &next
	}, finished
}

// R8: the first shard stores the disk's marks.
func TestFirstShardOfVoterInstallsBeforeItsOthers(t *testing.T) {
	n, _ := newBusyNode(t)
	first, second := n.voter.shards[0], n.voter.shards[1]
	hasInstalled, finished := beginInstallation(n, n.Self(), first)

	for first.next.Load() == nil {
		runtime.Gosched()
	}
	for range 100 {
		require.False(t, hasInstalled(second, &second.endpoint))
		runtime.Gosched()
	}

	first.unlock()
	<-finished
	require.True(t, hasInstalled(second, &second.endpoint))
}

// S1: the first shard stays locked, as by a long call or a descheduled thread.
func TestLockedShardDelaysNoOtherInstallation(t *testing.T) {
	n, _ := newBusyNode(t)
	hasInstalled, finished := beginInstallation(n, n.Self(), n.shards[0])

	for !hasInstalled(n.shards[1], &n.shards[1].endpoint) || !hasInstalled(n.voter.shards[0], &n.voter.shards[0].endpoint) {
		runtime.Gosched()
	}

	require.Less(t, n.installed.Load().getEpoch(), n.Map().Epoch, "frames of the new epoch wait for every shard")
	n.shards[0].unlock()
	require.True(t, hasInstalled(n.shards[0], &n.shards[0].endpoint), "the next call of a shard installs the map first")
	<-finished
	require.Equal(t, n.Map().Epoch, n.installed.Load().getEpoch())
}

// K1323: the first shard stays locked, as by a long queue of callers.
func TestLockedShardDelaysNoOtherEndOfIncarnation(t *testing.T) {
	n, _ := newBusyNode(t)
	require.NotNil(t, n.shards[1].published.Load())
	_, finished := beginInstallation(n, 0, n.shards[0])

	assert.Eventually(t, func() bool { return n.shards[1].published.Load() == nil }, 10*time.Second, time.Millisecond)

	n.shards[0].unlock()
	n.shards[0].lock()
	assert.Nil(t, n.shards[0].shard, "the next call of a shard ends its incarnation first")
	n.shards[0].unlock()
	<-finished
}
