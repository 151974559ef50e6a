package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestEightNodesWithSmallZonesSurviveLossOfTwoCoordinators(t *testing.T) {
	c := startZonedCluster(t, "abcaaaaa")
	for _, node := range c.listFollowers()[:2] {
		node.crash()
	}
	c.run(10 * time.Second)
	knownissue.ExpectFailure(t, "K1560", func(t knownissue.T) { require.True(t, c.hasLeaderAndLeases()) })
}
