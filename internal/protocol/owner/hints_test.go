package owner

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/admission"
)

func TestExpiryHintWaitsForNoOtherClass(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups, config.MaxHints = 1, 1 })
	node := c.nodes[nodeB]
	for index := range 3 {
		c.submit(nodeB, Request{Key: strconv.Itoa(index), Payload: &Execute{}})
	}
	node.Hint("logged", func(error) {})
	require.Positive(t, node.scheduler.CountWaiting(admission.Forwards))
	require.Zero(t, node.CountFreeHintSlots())
	lookupCount := node.Stats().Lookups

	node.ExpireRecord("first")
	node.ExpireRecord("second")

	require.Equal(t, lookupCount+1, node.Stats().Lookups)
	require.Zero(t, node.PaceExpiryHints(1))
	c.runUntilIdle()
	require.Equal(t, 3, node.PaceExpiryHints(1), "a window, and as many as were answered")
	require.Equal(t, 4, node.PaceExpiryHints(4))
}

func TestWaitingAcquiresSlowExpiryHints(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxLookups = 1 })
	for _, key := range []string{"first", "second"} {
		c.submit(nodeB, Request{Key: key, Payload: &Acquire{}})
	}
	require.Equal(t, hintsPerTickInTakeovers, c.nodes[nodeB].PaceExpiryHints(1))

	c.runUntilIdle()
	require.Equal(t, DefaultConfig().MaxHints, c.nodes[nodeB].PaceExpiryHints(1))
}
