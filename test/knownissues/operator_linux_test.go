package knownissues

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// exitRefused is the exit code of a command whose precondition does not hold.
const exitRefused = 3

func TestProcessWithLastRunningCopyOutlastsDrainCommand(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 9, serveFlags: []string{"--drain-timeout", "8s"}})
	_, voters := c.findKeyWithFewCoordinators()
	survivor := voters[2]
	c.killVoters(c.listRunning(voters...)[0], voters)
	survivor.start()
	c.waitUntil("the restarted voter is a member", func() bool { return new(survivor.getStatus()).FindMember(survivor.name) != nil })

	exitCode, output := survivor.runProgram("drain", survivor.name)
	hasExited := exitCode != exitRefused && pollUntil(10*time.Second, func() bool { return !survivor.isRunning() })
	require.False(t, hasExited, "the last running voter has exited: %s", output)
}
