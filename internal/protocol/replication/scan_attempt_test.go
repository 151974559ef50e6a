package replication

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// R16: a change of the members restarts a scan under the same number, and another voter is then asked for the values.
func TestRaceScanReplyWithoutValuesArrivesInNextAttempt(t *testing.T) {
	for name, window := range map[string]TimeWindow{"records": {}, "changes": {After: 5, Before: math.MaxInt64}} {
		t.Run(name, func(t *testing.T) {
			c, committed := newSetCluster(t), Entry{Key: "key", Copy: makeTimedCopy(1, 10)}
			c.write("abc", committed.Key, committed.Copy)
			c.switchSet("abd")
			changeDemotions := func(demotedName, otherName string) {
				demoted, other := *c.getMap().FindMemberByName(demotedName), *c.getMap().FindMemberByName(otherName)
				demoted.Demotion, other.Demotion = clustermap.SlowDisk, 0
				c.applyDelta(clustermap.Delta{Members: []clustermap.Member{demoted, other}})
			}
			changeDemotions("a", "b")
			c.installEverywhere()

			var page ScanPage
			c.getNode("p").client.Scan(0, "", ScanOptions{WithValues: true, Changes: window}, time.Second, func(result ScanPage, err error) {
				require.NoError(t, err)
				page = result
			})
			c.deliver(excludeKind(KindScanReply))
			changeDemotions("b", "a")
			c.crash("f")
			c.installEverywhere()
			c.deliver(matchNodes("ap"))
			c.runUntilIdle(allPackets)
			require.Equal(t, []Entry{committed}, page.Entries)
		})
	}
}
