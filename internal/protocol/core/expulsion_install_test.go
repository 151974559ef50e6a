package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// The first shard stays locked, as by a long queue of callers.
func TestLockedShardDelaysNoOtherEndOfIncarnation(t *testing.T) {
	n, _ := newBusyNode(t)
	next := *n.Map()
	next.Epoch++
	n.announced.Store(&announcement{&next, 0})
	n.shards[0].lock()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		n.InstallMap()
	}()
	hasEnded := func() bool {
		n.shards[1].lock()
		defer n.shards[1].unlock()
		return n.shards[1].shard == nil
	}
	for deadline := time.Now().Add(200 * time.Millisecond); !hasEnded() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	hasEndedEarly := hasEnded()
	n.shards[0].unlock()
	<-finished
	require.True(t, hasEnded())

	knownissue.ExpectFailure(t, "K1323", func(t knownissue.T) { require.True(t, hasEndedEarly) })
}
