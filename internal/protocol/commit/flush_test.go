package commit

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/replication"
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

func TestFlushReusesLoggedPatchOnlyBetweenItsOwnVersions(t *testing.T) {
	n, padding := newOutageNode(), strings.Repeat("x", 500)
	n.latest["key"] = versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: 1}}, Value: padding + "1"}
	n.writeValue("key", padding+"2")
	record, second := n.router.records["key"], n.latest["key"].Version
	require.NotZero(t, record.findPatch(second))
	require.Zero(t, record.findPatch(versioned.Version{Sequence: 1, Counter: 3}), "a direct write follows the logged one")

	n.writeValue("key", padding+"3")
	require.Zero(t, record.findPatch(n.latest["key"].Version), "the voters lack the base of the last patch")
}

// L4: the first batch still refers to the record, and both writes have the same version.
func TestLateBatchDoesNotCommitNextKeyOfReusedRecord(t *testing.T) {
	n := newOutageNode()
	n.writeValue("first", "value")
	n.writeValue("other", "value")
	record, reply := n.router.records["first"], n.sendBatch()
	n.now += n.router.logConfig.FlushInterval
	n.router.flushDueGroups(n.now)
	n.router.OnCommitted("first", n.latest["first"].Version)
	n.writeValue("second", "value")
	require.Same(t, record, n.router.records["second"])

	for _, holder := range holders {
		n.router.HandleAppendReply(holder, reply)
	}

	require.Equal(t, 2, n.commitCount, "the writes of first and other")
	require.False(t, record.HasCommitted(n.latest["second"].Version))
}

func TestRewrittenValueIsComparedOnce(t *testing.T) {
	n, comparisonCount := newOutageNode(), 0
	countComparison := func(string, string) (int, int) { comparisonCount++; return 0, 0 }
	config := replication.DefaultConfig()
	config.AlignValues, n.router.config.AlignValues = countComparison, countComparison
	n.router.client = replication.NewClient(config, 1, n.router.clusterMap, n)
	n.latest["key"] = versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: 1}}, Value: strings.Repeat("x", 500)}
	n.writeValue("key", strings.Repeat("y", 500))
	require.True(t, n.router.Flush("key"))
	require.Equal(t, 1, comparisonCount)
}
