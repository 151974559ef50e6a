package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestCopyVisitsEachKeyConstantlyOften(t *testing.T) {
	countVisitsPerKey := func(keyCount int) int {
		config := DefaultConfig()
		config.MaxPageKeys = 50
		c := newCluster(t, config)
		c.fillVoters(keyCount)
		source := c.getNode("a").store
		source.VisitedKeyCount = 0
		c.reconfigure("abd")
		require.EqualValues(t, keyCount, c.getNode("d").voter.Stats().FetchedCopies)
		return source.VisitedKeyCount / keyCount
	}
	smallCount, largeCount := countVisitsPerKey(500), countVisitsPerKey(2000)
	knownissue.ExpectFailure(t, "K33", func(t knownissue.T) { require.Less(t, largeCount, 2*smallCount) })
}
