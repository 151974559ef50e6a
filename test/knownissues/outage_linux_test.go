package knownissues

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

// killVoters returns once the map of observer shows a partition without a running voter.
func (c *cluster) killVoters(observer *node, voters []*node) {
	c.killTogether(voters...)
	for _, n := range voters {
		c.waitUntilExpelled(n, observer)
	}
	c.skipUnlessTriggered(observer.getStatus().Health.UnavailablePartitions > 0, "the voters were replaced")
}

// startLoggingCluster returns the holders of each node's log.
func startLoggingCluster(t *testing.T) (*cluster, map[*node][]*node) {
	// With six voters, some log has two holders that are none. Nine coordinators keep a majority without any three.
	const nodeCount = 18
	c := startCluster(t, clusterOptions{
		nodeCount: nodeCount, executable: loggingExecutable, initFlags: []string{"--nodes-per-voter", "3"}, serveFlags: []string{"--timeout", "2s"},
	})
	c.waitUntil("every node has a log", func() bool { return c.nodes[0].getStatus().Health.Logs == nodeCount })
	holders := map[*node][]*node{}
	for _, member := range c.waitUntilBalanced().Nodes {
		holders[c.findNodes(member.Name)[0]] = c.findNodes(member.LogHolders...)
	}
	return c, holders
}

func containsAny(nodes, candidates []*node) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return slices.Contains(candidates, n) })
}

// findHoldersWithFewVoters returns the holders of a log. The first two are no voters.
func (c *cluster) findHoldersWithFewVoters(holders map[*node][]*node) []*node {
	status := c.waitUntilHealthy()
	for _, owner := range c.nodes {
		var nonVoters, others []*node
		for _, holder := range holders[owner] {
			if status.FindMember(holder.name).Replicas == 0 {
				nonVoters = append(nonVoters, holder)
			} else {
				others = append(others, holder)
			}
		}
		if len(nonVoters) >= 2 {
			return append(nonVoters, others...)
		}
	}
	c.skipUnlessTriggered(false, "no log has two holders that are no voters")
	return nil
}

// listKeysAvoiding returns those of keys whose home and voters are not among avoided.
func (n *node) listKeysAvoiding(keys []string, avoided []*node) []string {
	return slices.DeleteFunc(keys, func(key string) bool {
		home, voters := n.locateKey(key)
		return containsAny(append(voters, home), avoided)
	})
}

func TestBlockedLogDelaysNeitherWillsNorScans(t *testing.T) {
	c, holders := startLoggingCluster(t)
	crashed := c.findHoldersWithFewVoters(holders)
	owner := c.listRunning(crashed...)[0]
	keys, holder := owner.listKeysAvoiding(listKeys("device", 50), crashed), owner.connect()
	c.skipUnlessTriggered(len(keys) > 0, "every key needs a holder of the log")
	token := holder.runCommand("ROAM.ACQUIRE", keys[0], "ONLOSS", "will", "GRACE", 2000)
	c.killTogether(crashed...)
	c.skipUnlessTriggered(pollUntil(time.Minute, func() bool { return owner.getStatus().Health.BlockedLogs > 0 }), "no log is blocked")
	holder.runCommand("ROAM.FENCED", token, "SET", keys[0], "value")
	holder.runCommand("ROAM.RELEASE", keys[0], token, "DETACH")

	require.NotEmpty(t, holder.listRows("ROAM.EVENTS", 30_000), "the will of a writable record with a grace period of 2 s")
	holder.runCommand("DEL", keys[len(keys)-1])
	for key, expected := range map[string]bool{keys[0]: true, keys[len(keys)-1]: false} {
		_, body := owner.getHTTP("/v1/exists?key=" + key)
		require.JSONEq(t, fmt.Sprintf(`{"exists": %t}`, expected), body)
	}
	reply := holder.attemptCommand("DBSIZE")
	knownissue.AllowFailure(t, "K22", func(t knownissue.T) { require.False(t, isError(reply), reply) })
}

func TestReadinessFailsWhileBlockedLogStopsEveryKey(t *testing.T) {
	c, holders := startLoggingCluster(t)
	restarted := c.listRunning(c.findHoldersWithFewVoters(holders)[:2]...)
	c.killTogether(c.nodes...)
	for _, n := range restarted {
		n.start()
	}
	observer := restarted[0]
	c.skipUnlessTriggered(pollUntil(time.Minute, func() bool {
		health := observer.getStatus().Health
		return health.BlockedLogs > 0 && health.UnavailablePartitions == 0 && len(observer.getStatus().Nodes) == len(restarted)
	}), "the partitions have not recovered beside a blocked log")
	time.Sleep(2 * leaseDuration)

	replies := observer.connect().attemptPipeline(buildCommands("SET", listKeys("key", 50), "value")...)
	c.skipUnlessTriggered(!slices.Contains(replies, "OK"), "the blocked log does not stop every key")

	for _, n := range restarted {
		c.waitUntil(n.name+" fails its probes because of the log", func() bool {
			readyCode, _ := n.getHTTP("/readyz")
			probeCode, _ := n.getHTTP("/probe")
			status := n.getStatus()
			return readyCode == http.StatusServiceUnavailable && probeCode == http.StatusNotFound && 2*status.FailingPartitions > status.Partitions
		})
	}
}

// blockPartitionOfLoggingOwner returns a key of a blocked partition, and its owner, whose log has all holders.
func blockPartitionOfLoggingOwner(t *testing.T) (owner *node, blockedKey string, otherKeys []string) {
	c, holders := startLoggingCluster(t)
	blockedKey, voters := c.findKeyWithFewCoordinators()
	candidates := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return containsAny(holders[n], voters) })
	c.skipUnlessTriggered(len(candidates) > 0, "every log has one of the voters as a holder")
	owner = candidates[0]
	otherKeys = owner.listKeysAvoiding(listKeys("other", 20), voters)
	c.skipUnlessTriggered(len(otherKeys) > 0, "every key needs one of the voters")
	owner.connect().runCommands(command{"ROAM.ACQUIRE", blockedKey}, command{"SET", blockedKey, "first"}, command{"SET", otherKeys[0], "first"})
	c.killVoters(owner, voters)
	c.skipUnlessTriggered(owner.connect().attemptCommand("SET", blockedKey, "second") == "OK", "the log did not take the write")
	return owner, blockedKey, otherKeys
}

func TestBlockedPartitionStopsNoOtherExistenceCheck(t *testing.T) {
	owner, _, otherKeys := blockPartitionOfLoggingOwner(t)
	require.Equal(t, "first", owner.connect().runCommand("GET", otherKeys[0]))

	_, body := owner.getHTTP("/v1/exists?key=" + otherKeys[0])
	require.JSONEq(t, `{"exists": true}`, body)
}

func TestWaitingDevicesBlockNoOtherAcquire(t *testing.T) {
	const waitingCount, batchSize = 3500, 50
	c := startCluster(t, clusterOptions{nodeCount: 12})
	blockedKey, voters := c.findKeyWithFewCoordinators()
	server := c.listRunning(voters...)[0]
	client := server.connect()
	otherKeys := server.listKeysAvoiding(listKeys("other", 200), voters)
	c.skipUnlessTriggered(len(otherKeys) > 20, "most keys need one of the voters")
	var blockedKeys []string
	readReplicas := func(location any) any { return location.([]any)[slices.Index(location.([]any), "replicas")+1] }
	blockedReplicas, keys := readReplicas(client.runCommand("ROAM.LOCATE", blockedKey)), listKeys("device", 3*waitingCount)
	for index, location := range client.runForEach("ROAM.LOCATE", keys) {
		if replicas := readReplicas(location).([]any); slices.Contains(replicas, any(voters[0].name)) && slices.Contains(replicas, any(voters[1].name)) {
			blockedKeys = append(blockedKeys, keys[index])
		}
	}
	c.skipUnlessTriggered(len(blockedKeys) >= waitingCount, fmt.Sprint("few keys have the voters ", blockedReplicas))
	c.killVoters(server, voters)

	var devices sync.WaitGroup
	t.Cleanup(devices.Wait)
	repeatCommands := func(commands ...command) {
		devices.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				client.attemptPipeline(commands...)
			}
		})
	}
	repeatCommands(command{"SET", otherKeys[0], "active"})
	for batch := range slices.Chunk(blockedKeys[:waitingCount], batchSize) {
		repeatCommands(buildCommands("ROAM.ACQUIRE", batch)...)
		time.Sleep(5 * time.Second * batchSize / waitingCount)
	}
	var reply any
	for _, key := range otherKeys[1:21] {
		time.Sleep(time.Second)
		if reply = client.attemptCommand("ROAM.ACQUIRE", key); isError(reply) {
			break
		}
	}
	require.NotContains(t, fmt.Sprint(reply), "overloaded")
}
