package commit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOwnerLearnsOfFlushThatItAwaitsOrThatCommitsFirst(t *testing.T) {
	for name, c := range map[string]struct {
		isLogged, isAwaited bool
		expectedCount       int
	}{
		"the log has committed the write": {isLogged: true, expectedCount: 1},
		"the owner awaits the flush":      {isLogged: true, isAwaited: true, expectedCount: 2},
		"the holders have not answered":   {expectedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := newOutageNode()
			n.writeValue("key", "value")
			if reply := n.sendBatch(); c.isLogged {
				for _, holder := range holders {
					n.router.HandleAppendReply(holder, reply)
				}
			}
			if c.isAwaited {
				require.True(t, n.router.Flush("key"))
			}
			n.router.OnCommitted("key", n.latest["key"].Version)
			require.Equal(t, c.expectedCount, n.commitCount)
			require.False(t, n.router.Flush("key"))
		})
	}
}
