package knownissues

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
	"github.com/roamkv/roamkv/internal/testing/release"
)

func buildRelease(t *testing.T, commit string) (path string) {
	path = filepath.Join(t.TempDir(), "roamkv")
	release.RunCommand(t, release.Extract(t, commit), "go", "build", "-trimpath", "-o", path, "./cmd/roamkv")
	return path
}

func createClusterOfRelease(t *testing.T, commit string, nodeCount int) *cluster {
	skipIfShort(t)
	t.Parallel()
	path := buildRelease(t, commit)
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

// In the second case, the previous release has just replaced the third, so the handshake succeeds and the format is still 4.
func TestNodeRefusesRunningClusterOfOlderFormat(t *testing.T) {
	t.Parallel()
	for _, runningCommit := range []string{release.ThirdCommit, release.Commit} {
		t.Run(runningCommit[:7], func(t *testing.T) {
			c := createClusterOfRelease(t, release.ThirdCommit, 4)
			c.startAll()
			runningPath := buildRelease(t, runningCommit)
			// The last node keeps the format from rising.
			for _, n := range c.nodes[:3] {
				n.stop(syscall.SIGTERM)
				n.executablePath = runningPath
				n.start()
				c.waitUntilHealthy()
			}

			// Without the third release among its seeds, only the map tells the node of the format.
			upgraded := c.nodes[0]
			if runningCommit == release.Commit {
				c.nodes[3].kill()
			}
			upgraded.stop(syscall.SIGTERM)
			upgraded.executablePath = defaultExecutable.getPath(t)
			upgraded.start()
			c.waitUntil("the node exits", func() bool { return !upgraded.isRunning() })
			require.Contains(t, upgraded.log.String(), "wait until 'roamkv status' shows format 5")

			upgraded.executablePath = runningPath
			upgraded.start()
			c.waitUntil("the node serves again", func() bool {
				statusCode, _ := upgraded.getHTTP("/readyz")
				return statusCode == http.StatusOK
			})
			require.EqualValues(t, 4, upgraded.getStatus().FormatVersion)
		})
	}
}

func TestFormatAwaitsNodeThatCrashedBeforeRoll(t *testing.T) {
	requireFormatAwaitsNode(t, (*node).kill)
}

func TestFormatAwaitsNodeThatLeftBeforeRoll(t *testing.T) {
	requireFormatAwaitsNode(t, func(n *node) { n.stop(syscall.SIGTERM) })
}

func requireFormatAwaitsNode(t *testing.T, stopNode func(*node)) {
	const formatRaiseDelay = time.Minute
	c := createClusterOfRelease(t, release.Commit, 4)
	c.startAll()
	absent := c.nodes[len(c.nodes)-1]
	stopNode(absent)
	c.waitUntilExpelled(absent, c.nodes[0])
	for _, n := range c.listRunning() {
		n.stop(syscall.SIGTERM)
		n.executablePath = defaultExecutable.getPath(t)
		n.start()
		c.waitUntil("the upgraded node knows the departure", func() bool {
			statusCode, _ := n.getHTTP("/readyz")
			return statusCode == http.StatusOK && slices.ContainsFunc(n.getStatus().Departures, func(d admin.Departure) bool { return d.Name == absent.name })
		})
	}

	isRaised := func() bool { return int(c.nodes[0].getStatus().FormatVersion) > release.FormatVersion }
	require.False(t, pollUntil(formatRaiseDelay*5/4, isRaised))
}

func TestUpgradeFromFirstReleaseKeepsSizeLimits(t *testing.T) {
	c := createClusterOfRelease(t, release.FirstCommit, 1)
	n, longKey := c.nodes[0], strings.Repeat("k", 2000)
	c.options.serveFlags = []string{"--max-key-bytes", "4096"}
	n.start()
	n.connect().runCommand("SET", longKey, "value")
	n.kill()

	c.options.serveFlags, n.executablePath = nil, defaultExecutable.getPath(t)
	n.start()

	reply := n.connect().runUntilAnswered(command{"GET", longKey})[0]
	knownissue.ExpectFailure(t, "K1609", func(t knownissue.T) { require.Equal(t, "value", reply) })
}
