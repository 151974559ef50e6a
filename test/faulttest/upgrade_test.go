package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/testing/mutation"
)

// nextReleasePatches make a release whose format adds a field to a stored value and
// to a message, and that raises the cluster's format after a second.
var nextReleasePatches = []mutation.Patch{
	{Scope: "model/wire", Old: "\tVersion = ", New: "\tVersion = 1 + "},
	{Scope: "protocol/membership", Old: "config.FormatRaiseDelay", New: "config.FormatRaiseDelay/60"},
	addField("model/clustermap", "wire.Uint(c, &m.MaxFormatVersion)"),
	addField("protocol/replication", "wire.Bool(c, &m.OmitsValue)"),
}

func addField(scope, followingStatement string) mutation.Patch {
	return mutation.Patch{Scope: scope, Old: followingStatement, New: "if c.Version() >= wire.Version { wire.Uint(c, new(uint64(1000))) }\n" + followingStatement}
}

// M12. The timeout is long, as in TestRollingRestartWithDrain.
func TestRollingUpgradeToNextFormat(t *testing.T) {
	nextReleaseDirectory := buildPatchedBinaries(t, slices.Concat(nextReleasePatches, listDefaultPatches())...)
	runScenario(t, clusterOptions{nodeCount: 4, timeout: retryWindow / 2}, func(c *cluster) {
		rollNodes := func(directory string, nodes ...*node) {
			c.options.binaryDirectory = directory
			for _, n := range nodes {
				c.drainWithoutErrors(n)
			}
		}
		c.waitUntilHealthy()
		last := c.pickNode()
		others := excludeNodes(c.nodes, last)
		rollNodes(nextReleaseDirectory, others...)

		// One old node keeps the format, through a crash too, so a node can still go back.
		others[0].kill()
		c.repairAll()
		time.Sleep(faultDuration)
		require.EqualValues(t, wire.Version, c.waitUntilHealthy().FormatVersion)
		rollNodes(binaryDirectory, others[0])

		rollNodes(nextReleaseDirectory, others[0], last)
		c.waitUntil("the format rises", func() bool { return c.waitUntilHealthy().FormatVersion == wire.Version+1 })
		c.waitForProgress()
		// The control logs now have entries of both formats.
		c.killAll()
	})
}
