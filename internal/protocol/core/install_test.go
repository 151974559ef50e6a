package core

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// S1: the first shard stays locked, as by a long call or a descheduled thread.
func TestLockedShardDelaysNoOtherInstallation(t *testing.T) {
	n, _ := newBusyNode(t)
	next := *n.Map()
	next.Epoch++
	n.announced.Store(&announcement{&next, n.Self()})
	n.shards[0].lock()
	installed := make(chan struct{})
	go func() {
		defer close(installed)
		n.InstallMap()
	}()

	hasInstalled := func(shard installingPlane, state *endpoint) bool {
		shard.lock()
		defer shard.unlock()
		return state.view.clusterMap == &next
	}
	for !hasInstalled(n.shards[1], &n.shards[1].endpoint) || !hasInstalled(n.voter.shards[0], &n.voter.shards[0].endpoint) {
		runtime.Gosched()
	}

	require.Less(t, n.installed.Load().getEpoch(), next.Epoch, "frames of the new epoch wait for every shard")
	n.shards[0].unlock()
	require.True(t, hasInstalled(n.shards[0], &n.shards[0].endpoint), "the next call of a shard installs the map first")
	<-installed
	require.Equal(t, next.Epoch, n.installed.Load().getEpoch())
}
