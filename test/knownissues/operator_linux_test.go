package knownissues

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// exitRefused is the exit code of a command whose precondition does not hold.
const exitRefused = 3

func TestSafeToStopCountsNodeInDrainDelay(t *testing.T) {
	c := startCluster(t, clusterOptions{serveFlags: []string{"--drain-delay", "2m"}})
	leaving := c.nodes[0]
	leaving.connect().runCommand("ROAM.ACQUIRE", "device")
	leaving.sendSignal(syscall.SIGTERM)
	c.waitUntil("the drain has begun", func() bool {
		statusCode, _ := leaving.getHTTP("/readyz")
		return statusCode == http.StatusServiceUnavailable
	})
	time.Sleep(time.Second)

	exitCode, output := c.nodes[2].runProgram("safe-to-stop", c.nodes[1].name)
	knownissue.AllowFailure(t, "K95", func(t knownissue.T) { require.NotZero(t, exitCode, output) })
}

func TestSafeToStopCountsFrozenNodeWithLongLease(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 9})
	leader := c.findNodes(c.waitUntilHealthy().Leader)[0]
	_, voters := c.findKeyWithFewCoordinators()
	voters = slices.DeleteFunc(voters, func(n *node) bool { return n == leader })
	frozen, stopped := voters[0], voters[1]
	c.requireSuccess("configure", "--lease-duration", "30s", "--address", leader.httpAddress)
	time.Sleep(leaseDuration)
	frozen.sendSignal(syscall.SIGSTOP)
	c.waitUntil("the status names the frozen node", func() bool { return strings.Contains(leader.describeProblems(), frozen.name) })

	exitCode, output := leader.runProgram("safe-to-stop", stopped.name)
	knownissue.AllowFailure(t, "K97", func(t knownissue.T) { require.NotZero(t, exitCode, output) })
}

func TestDrainRefusesLastRunningCopy(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 9, serveFlags: []string{"--drain-timeout", "8s"}})
	_, voters := c.findKeyWithFewCoordinators()
	survivor := voters[2]
	c.killVoters(survivor, voters[:2])

	exitCode, output := survivor.runProgram("drain", survivor.name)
	hasExited := exitCode != exitRefused && pollUntil(10*time.Second, func() bool { return !survivor.isRunning() })
	knownissue.AllowFailure(t, "K98", func(t knownissue.T) { require.False(t, hasExited, "the last running voter has exited: %s", output) })
}

func TestRollRestartsNodeThatWasBrieflyOut(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 4, serveFlags: []string{"--drain-period", "100ms"}})
	observer, paused := c.nodes[0], c.nodes[3]
	pausedProcess := paused.process
	paused.sendSignal(syscall.SIGSTOP)
	c.waitUntilExpelled(paused, observer)
	roll := c.newCommand(observer.executablePath, "roll", "--address", observer.httpAddress, "--", "touch", filepath.Join(c.directory, "{node}.restart"))
	var output strings.Builder
	roll.Stdout, roll.Stderr = &output, &output
	exited := c.startProcess(roll)
	time.Sleep(2 * time.Second)
	paused.sendSignal(syscall.SIGCONT)
	c.waitUntil("the roll has ended", func() bool {
		for _, n := range c.nodes {
			if os.Remove(n.getDataDirectory()+".restart") == nil {
				n.stop(syscall.SIGTERM)
				n.start()
			}
		}
		return isClosed(exited)
	})

	isSkipped := roll.ProcessState.Success() && paused.process == pausedProcess
	knownissue.AllowFailure(t, "K99", func(t knownissue.T) {
		require.False(t, isSkipped, "the roll succeeded without a restart of %s: %s", paused.name, &output)
	})
}

func TestStatusPromisesNoRecoveryOnceAllDisksAreLost(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 9})
	_, voters := c.findKeyWithFewCoordinators()
	observer := c.listRunning(voters...)[0]
	c.killVoters(observer, voters)
	for _, n := range voters {
		require.NoError(t, os.RemoveAll(n.getDataDirectory()))
		n.start()
	}
	for _, n := range voters {
		c.waitUntil(n.name+" has joined", func() bool { return observer.seesMember(n) })
	}
	for _, n := range voters {
		exitCode, output := observer.runProgram("remove", n.name, "--disk-lost")
		c.skipUnlessTriggered(exitCode == 0, "the declaration was refused: "+output)
	}

	const promise = "they recover once"
	var problems string
	pollUntil(15*time.Second, func() bool {
		problems = observer.describeProblems()
		return !strings.Contains(problems, promise)
	})
	c.skipUnlessTriggered(observer.getStatus().Health.UnavailablePartitions > 0, "no partition is lost")
	knownissue.AllowFailure(t, "K101", func(t knownissue.T) { require.NotContains(t, problems, promise) })
}

func TestStatusNamesNodeThatMissedRenewal(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	c := createCluster(t, clusterOptions{})
	outdated, copiedDirectory := c.nodes[2], filepath.Join(c.directory, "copied")
	require.NoError(t, os.CopyFS(copiedDirectory, os.DirFS(c.getCredentialsDirectory())))
	require.NoError(t, os.Chmod(filepath.Join(copiedDirectory, "node.key"), 0o600))
	outdated.extraFlags = []string{"--credentials-dir", copiedDirectory}
	c.startAll()
	c.requireSuccess("credentials", "renew", c.getCredentialsDirectory())

	var problems string
	pattern := regexp.MustCompile(outdated.name + `.*certificate|certificate.*` + outdated.name)
	pollUntil(10*time.Second, func() bool {
		problems = c.nodes[0].describeProblems()
		return pattern.MatchString(problems)
	})
	knownissue.ExpectFailure(t, "K108", func(t knownissue.T) { require.Regexp(t, pattern, problems) })
}
