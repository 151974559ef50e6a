package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadReusesKeptCopyOnlyIfItsVersionIsTheHighest(t *testing.T) {
	kept, later := makeCopy(1, 2, "kept"), makeCopy(1, 3, "later")
	for name, writersOfLater := range map[string]string{"unchanged": "", "written since": "abc"} {
		t.Run(name, func(t *testing.T) {
			c, expected := newSetCluster(t), kept
			c.write("abc", "key", kept)
			if writersOfLater != "" {
				expected = later
				c.write(writersOfLater, "key", later)
			}
			owner, source := c.getNode("p"), c.getNode("a")
			source.holdsReads = true

			owner.client.Load("key", 2, &kept)
			c.deliver(matchNodes("ap"))
			require.Equal(t, expected != kept, source.voter.HasQueuedRead())
			source.finishReads()
			c.deliver(matchNodes("ap"))

			require.Equal(t, loadResult{expected, true}, owner.loaded["key"])
		})
	}
}
