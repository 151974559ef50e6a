package faulttest

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

// Each client library runs rounds at its default settings. A round with the key PREFIX:INDEX pipelines
// ROAM.ACQUIRE of KEY:device, INCR of KEY:plain and ROAM.ONCE INCR of KEY:once. It then sets KEY:watched under WATCH.

const (
	clientScriptDirectory = "../../internal/frontend/resp/testdata/clients"
	roundSucceeded        = "OK"
)

// libraryClient has the outcome of each round of one library.
type libraryClient struct {
	prefix string
	stop   func()

	mutex    sync.Mutex
	outcomes []string
}

func (l *libraryClient) addOutcome(outcome string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.outcomes = append(l.outcomes, outcome)
}

func (l *libraryClient) listOutcomes() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.outcomes)
}

func startScriptedLibrary(t *testing.T, name, address string, command ...string) *libraryClient {
	l := &libraryClient{prefix: newKey(name)}
	ctx, cancel := context.WithCancel(t.Context())
	script := exec.CommandContext(ctx, command[0], append(command[1:], address, l.prefix)...)
	script.Dir, script.Stderr = clientScriptDirectory, t.Output()
	output, err := script.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, script.Start())
	var reader sync.WaitGroup
	reader.Go(func() {
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			l.addOutcome(scanner.Text())
		}
		_ = script.Wait() // reports the kill
	})
	l.stop = func() { cancel(); reader.Wait() }
	return l
}

func startGoRedis(address string) *libraryClient {
	l, client, ctx := &libraryClient{prefix: newKey("go-redis")}, redis.NewClient(&redis.Options{Addr: address}), context.Background()
	stopRounds := repeatUntilStopped(func() {
		key, pipeline := fmt.Sprint(l.prefix, ":", len(l.listOutcomes())), client.Pipeline()
		pipeline.Do(ctx, "ROAM.ACQUIRE", key+":device")
		pipeline.Incr(ctx, key+":plain")
		pipeline.Do(ctx, "ROAM.ONCE", newRequestID(), "INCR", key+":once")
		_, pipelineErr := pipeline.Exec(ctx)
		watchErr := client.Watch(ctx, func(watching *redis.Tx) error {
			_, err := watching.TxPipelined(ctx, func(queued redis.Pipeliner) error { return queued.Set(ctx, key+":watched", 1, 0).Err() })
			return err
		}, key+":watched")
		if err := cmp.Or(pipelineErr, watchErr); err != nil {
			l.addOutcome(err.Error())
		} else {
			l.addOutcome(roundSucceeded)
		}
		time.Sleep(10 * time.Millisecond)
	})
	l.stop = sync.OnceFunc(func() { stopRounds(); _ = client.Close() })
	return l
}

func (l *libraryClient) waitForSuccessfulRounds(c *cluster) {
	const roundCount = 10
	start := len(l.listOutcomes())
	c.waitUntil(l.prefix+" has successful rounds", func() bool {
		recent := l.listOutcomes()[start:]
		return len(recent) >= roundCount && !slices.ContainsFunc(recent[len(recent)-roundCount:], func(outcome string) bool { return outcome != roundSucceeded })
	})
}

// checkRounds allows one plain INCR to run twice, because a library resends it if its connection closes.
func (l *libraryClient) checkRounds(reader *node) {
	t, outcomes := reader.cluster.t, l.listOutcomes()
	var reads [][]any
	for index := range outcomes {
		for _, suffix := range []string{"plain", "once", "watched"} {
			reads = append(reads, []any{"MGET", fmt.Sprint(l.prefix, ":", index, ":", suffix)})
		}
	}
	values, repeatCount := reader.runCommands(reads...), 0
	for index, read := range reads {
		switch value, outcome := values[index].([]any)[0], outcomes[index/3]; {
		case value == "2" && index%3 == 0:
			repeatCount++
		case value != nil || outcome == roundSucceeded:
			require.Equal(t, "1", value, "%v after %s", read[1], outcome)
		}
	}
	require.LessOrEqual(t, repeatCount, 1, l.prefix)
	reader.cluster.logEvent("%s had %d rounds: %.200q", l.prefix, len(outcomes), slices.Compact(outcomes))
}

func findNodeWithLibraries(t *testing.T) string {
	path, err := exec.LookPath("node")
	if err == nil {
		_, err = os.Stat(clientScriptDirectory + "/node_modules")
	}
	if err != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), "CI must install Node.js, and run npm ci in "+clientScriptDirectory)
		t.Skip("Node.js or its client libraries are not installed")
	}
	return path
}

func TestClientLibrariesAtDefaultsSurviveFaults(t *testing.T) {
	python, nodeJS := findPythonWithRedis(t), findNodeWithLibraries(t)
	runScenario(t, clusterOptions{}, func(c *cluster) {
		nodes := c.listRedisNodes()
		target, reader := nodes[0], nodes[1]
		address := target.getRedisClient().Options().Addr
		target.fixedClientAddress = address
		for _, injectFault := range []func(){
			func() { target.beginDrain(); target.waitForExit() },
			func() { target.kill(); c.waitUntilExpelled(target) },
			func() { c.network.isolateNodes(linkDropping, target); time.Sleep(4 * faultDuration) },
		} {
			libraries := []*libraryClient{
				startGoRedis(address),
				startScriptedLibrary(t, "redis-py", address, python, "rounds.py"),
				startScriptedLibrary(t, "ioredis", address, nodeJS, "rounds.js", "ioredis"),
				startScriptedLibrary(t, "node-redis", address, nodeJS, "rounds.js", "node-redis"),
			}
			for _, library := range libraries {
				t.Cleanup(library.stop)
			}
			for _, library := range libraries {
				library.waitForSuccessfulRounds(c)
			}
			injectFault()
			c.repairAll()
			for _, library := range libraries {
				library.waitForSuccessfulRounds(c)
				library.stop()
				library.checkRounds(reader)
			}
		}
	})
}
