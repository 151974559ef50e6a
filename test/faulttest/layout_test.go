package faulttest

import (
	"os"
	"path/filepath"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/mutation"
)

// Some scenarios choose the targets of their first fault by their roles. A stall of the machine can demote or
// expel a node before that fault, which then hits other roles than intended. So such a scenario pins the layout:
// until that fault, the leader treats every member as healthy, as in a node.Group. It then behaves as in production.

// pinFileName names the file in the cluster's directory that exists while the layout is pinned.
const pinFileName = "pinned"

// readPinFile is in every build of the current source. It has no effect without the file.
var readPinFile = []mutation.Patch{
	{Scope: "runtime/node", Old: ")\n\n// Group holds", New: "\"os\"\n\"path/filepath\"\n)\n\n// Group holds"},
	{
		Scope: "runtime/node#newHealthCheck",
		Old:   "return isMemberHealthy(n, incarnation)",
		New:   "_, err := os.Stat(filepath.Join(n.config.DataDir, `..`, `" + pinFileName + "`)); return err == nil",
	},
	// A silent coordinator keeps its vote too. The check above ignores its argument.
	{Scope: "protocol/membership/leader#isDead", Old: "*5/4", New: "*5/4 && !l.isKnownHealthy(0)"},
}

func (c *cluster) getPinPath() string { return filepath.Join(c.directory, pinFileName) }

// pinLayout lasts until the next kill or unpinLayout.
func (c *cluster) pinLayout() {
	require.NoError(c.t, os.WriteFile(c.getPinPath(), nil, 0o600))
	c.isPinned.Store(true)
}

// unpinLayout is safe on any goroutine.
func (c *cluster) unpinLayout() {
	if c.isPinned.Swap(false) {
		assert.NoError(c.t, os.Remove(c.getPinPath()))
	}
}
