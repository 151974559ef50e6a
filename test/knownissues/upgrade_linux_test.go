package knownissues

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/release"
)

func createClusterOfRelease(t *testing.T, commit string, nodeCount int) *cluster {
	skipIfShort(t)
	t.Parallel()
	path := filepath.Join(t.TempDir(), "roamkv")
	release.RunCommand(t, release.Extract(t, commit), "go", "build", "-trimpath", "-o", path, "./cmd/roamkv")
	return createCluster(t, clusterOptions{nodeCount: nodeCount, executable: func() (string, error) { return path, nil }, keepsDefaultLease: commit == release.FirstCommit})
}

func TestNodeWithoutJoinCanReturnToFirstRelease(t *testing.T) {
	c := createClusterOfRelease(t, release.FirstCommit, 3)
	upgraded := c.nodes[0]
	upgraded.omitsJoin = true
	isReady := func() bool {
		statusCode, _ := upgraded.getHTTP("/readyz")
		return statusCode == http.StatusOK
	}
	for _, n := range c.nodes {
		n.start()
	}
	c.waitUntil("the first release is ready", isReady)
	readIdentity := func() string {
		content, err := os.ReadFile(filepath.Join(upgraded.getDataDirectory(), "identity.json"))
		require.NoError(t, err)
		return string(content)
	}
	upgraded.kill()
	identity := readIdentity()

	upgraded.executablePath = defaultExecutable.getPath(t)
	upgraded.start()
	c.waitUntil("the node refuses to start, or converts its directory", func() bool { return !upgraded.isRunning() || readIdentity() != identity })
	require.Equal(t, identity, readIdentity())
}

func TestFormatAwaitsNodeThatCrashedBeforeRoll(t *testing.T) {
	const formatRaiseDelay = time.Minute
	c := createClusterOfRelease(t, release.Commit, 4)
	c.startAll()
	absent := c.nodes[len(c.nodes)-1]
	absent.kill()
	c.waitUntilExpelled(absent, c.nodes[0])
	for _, n := range c.listRunning() {
		n.stop(syscall.SIGTERM)
		n.executablePath = defaultExecutable.getPath(t)
		n.start()
		c.waitUntil("the upgraded node knows the absence", func() bool {
			statusCode, _ := n.getHTTP("/readyz")
			return statusCode == http.StatusOK && slices.ContainsFunc(n.getStatus().Absent, func(a admin.Absence) bool { return a.Name == absent.name && !a.Time.IsZero() })
		})
	}

	isRaised := pollUntil(formatRaiseDelay*5/4, func() bool { return int(c.nodes[0].getStatus().FormatVersion) > release.FormatVersion })
	require.False(t, isRaised)
}
