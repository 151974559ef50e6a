package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

func TestDetachmentIsRepeatedUntilAnswered(t *testing.T) {
	c := newTestCluster(t)
	handle := c.acquire(nodeA)
	c.submit(nodeB, Request{Action: clientapi.Acquire})
	c.loseWrite(nodeB)
	c.expel(nodeB)
	require.True(t, c.nodes[nodeA].Detach(testKey, handle.Token()))
	for range 30 {
		c.packets = nil
		c.tick(time.Second)
	}

	c.runFor(3 * time.Second)

	require.False(t, isAttached(c.stored[testKey].Holder))
}
