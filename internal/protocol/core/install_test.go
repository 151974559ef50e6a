package core

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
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

	<-finished

	require.Equal(t, n.Map().Epoch, n.installed.Load().getEpoch(), "no reader of frames waits for the locked shard")
	require.Same(t, n.Map(), n.shards[1].view.clusterMap)
	require.Same(t, n.Map(), n.voter.shards[1].view.clusterMap)
	require.True(t, n.TakeShardsToWake().Contains(0))
	n.shards[0].unlock()
	require.True(t, hasInstalled(n.shards[0], &n.shards[0].endpoint), "the next call of a shard installs the map first")
}

// M1: the shard's goroutine has its mutex, but not yet its batch, when the map and one of its frames arrive.
func TestQueuedFrameOfNewEpochFollowsItsMap(t *testing.T) {
	n, header := newBusyNode(t)
	plane, next := n.shards[0], *n.Map()
	next.Epoch++
	header.Epoch++
	n.announced.Store(&announcement{&next, n.Self()})
	plane.queue.mutex.Lock()
	handled := make(chan struct{})
	go func() {
		defer close(handled)
		plane.handleQueuedMessages()
	}()
	for !isBlockedIn("takeBatch") {
		runtime.Gosched()
	}

	n.publishAnnouncedMap()
	plane.queue.queued = append(plane.queue.queued, delivery{header: header, message: &lookup.Audit{Claims: []lookup.Claim{{Key: findKeyOfShard(0)}}}})
	plane.queue.mutex.Unlock()
	<-handled

	frames := n.frames.takeAll()
	require.Len(t, frames, 1)
	answerHeader, _, err := DecodeFrame(frames[0])
	require.NoError(t, err)
	require.Equal(t, next.Epoch, answerHeader.Epoch)
}

// S1: a step that replaced one in progress would be lost when that ends.
func TestNextMapWaitsForPendingStep(t *testing.T) {
	n, _ := newBusyNode(t)
	_, finished := beginInstallation(n, n.Self(), n.shards[0])
	<-finished
	pending, last := n.shards[0].next.Load(), *n.Map()
	last.Epoch++
	n.announced.Store(&announcement{&last, n.Self()})
	var installations sync.WaitGroup

	installations.Go(n.InstallMap)
	for !isBlockedIn("awaitSteps") && n.HasUninstalledMap() {
		runtime.Gosched()
	}

	assert.Same(t, pending, n.shards[0].next.Load())
	n.shards[0].unlock()
	installations.Wait()
	require.Same(t, &last, n.shards[0].view.clusterMap)
}

// isBlockedIn reports whether a goroutine waits for a mutex within the function of the given name.
func isBlockedIn(functionName string) bool {
	stacks := make([]byte, 1<<20)
	return slices.ContainsFunc(strings.Split(string(stacks[:runtime.Stack(stacks, true)]), "\n\n"), func(stack string) bool {
		return strings.Contains(stack, "[sync.Mutex.Lock") && strings.Contains(stack, "."+functionName)
	})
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
