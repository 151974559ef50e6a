package replication

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/versioned"
)

const largeValueBytes = 10_000

func makeLargeCopy(sequence, counter uint64) versioned.Copy {
	return makeCopy(sequence, counter, fmt.Sprint(sequence, counter)+strings.Repeat("v", largeValueBytes))
}

func TestPatchSendsOnlyTheChange(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeLargeCopy(1, 1))
	c.sentBytes = 0
	owner := c.getNode("p")
	owner.overwrite("key", makeLargeCopy(1, 1), makeLargeCopy(2, 1))
	c.deliver(allPackets)
	require.Empty(t, owner.committed, "a patch must be synced too")
	c.runUntilIdle(allPackets)
	require.Equal(t, makeLargeCopy(2, 1).Version, owner.committed["key"])
	require.Less(t, c.sentBytes, 300)
	c.requireHeld("abc", "key", makeLargeCopy(2, 1))
}

func TestReplicaWithoutBaseAcknowledgesOnlyWholeValue(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeLargeCopy(1, 1))
	c.write("ab", "key", makeLargeCopy(1, 2))
	owner := c.getNode("o")
	owner.overwrite("key", makeLargeCopy(1, 2), makeLargeCopy(1, 3))
	c.runUntilIdle(func(p packet) bool { return matchNodes("aco")(p) && p.kind != KindBaseMissing })
	require.Equal(t, makeLargeCopy(1, 2).Version, owner.committed["key"])
	c.requireHeld("c", "key", makeLargeCopy(1, 1))

	c.takePackets() // The refusal is lost, so a retransmission must cause another.
	c.runFor(2*c.config.RetransmitTimeout, matchNodes("aco"))
	require.Equal(t, makeLargeCopy(1, 3).Version, owner.committed["key"])
	c.requireHeld("ac", "key", makeLargeCopy(1, 3))
}

func TestNewMemberGetsOneWholeValueAlthoughEachRefusalIsLate(t *testing.T) {
	c := newSetCluster(t)
	c.write("abc", "key", makeLargeCopy(1, 1))
	c.switchSet("abd")
	owner := c.getNode("o")
	for counter := range uint64(3) {
		owner.overwrite("key", makeLargeCopy(1, counter+1), makeLargeCopy(1, counter+2))
		c.runUntilIdle(excludeKind(KindBaseMissing))
	}
	refusals := c.takePackets()
	require.Len(t, refusals, 3)
	c.sentBytes, c.packets = 0, refusals[:2]
	c.runUntilIdle(allPackets)
	require.Equal(t, makeLargeCopy(1, 4).Version, owner.committed["key"])
	c.requireHeld("abd", "key", makeLargeCopy(1, 4))
	require.Less(t, c.sentBytes, 2*largeValueBytes)
}

func TestNewMemberGetsSmallValueWithoutRefusal(t *testing.T) {
	c := newSetCluster(t)
	base, next := makeCopy(1, 1, "1"+kilobyteValue), makeCopy(1, 2, "2"+kilobyteValue)
	c.write("abc", "key", base)
	c.switchSet("abd")
	c.sentBytes = 0

	c.getNode("o").overwrite("key", base, next)
	c.runUntilIdle(allPackets)

	c.requireHeld("abd", "key", next)
	require.Zero(t, c.sentCounts[KindBaseMissing])
	require.Less(t, c.sentBytes, 2*len(kilobyteValue), "the other members get the patch")
}

func TestRaceRefusedPatchDoesNotCountAsAcceptedWrite(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeLargeCopy(1, 1))
	c.write("ab", "key", makeLargeCopy(1, 2))
	c.reconfigure("cef")
	c.reconfigure("abe")
	c.getNode("c").store.Put(0, "key", makeLargeCopy(1, 3)) // It never committed.
	c.setNext("abc")
	c.installEverywhere()
	copyRequests := c.takePackets()

	owner := c.getNode("p")
	owner.overwrite("key", makeLargeCopy(1, 2), makeLargeCopy(2, 1))
	owner.client.Cancel("key")
	c.deliver(matchNodes("cp"))
	c.packets = copyRequests
	c.finishReconfiguration()
	c.requireHeld("c", "key", makeLargeCopy(1, 2))
}

func TestOwnerEndsChainsBeforeStoresRefuseThem(t *testing.T) {
	client := newCluster(t, DefaultConfig()).getNode("o").client
	for _, valueBytes := range []int{300, 1024, 100_000} {
		contents, costs := strings.Repeat("v", valueBytes), []int{0}
		for counter := range uint64(2000) {
			base, copied := makeCopy(7, counter, fmt.Sprint(counter)+contents), makeCopy(7, counter+1, fmt.Sprint(counter+1)+contents)
			if patch := client.makePatch(&base, &copied, versioned.Patch{}); patch.IsZero() {
				costs = append(costs, 0)
			} else {
				costs[len(costs)-1] += patch.ComputeCost(&copied) / versioned.CostScale
			}
		}
		require.LessOrEqual(t, slices.Max(costs), versioned.MaxChainCost)
		require.Less(t, len(costs), 700)
	}
}

// makeLogCopy returns a copy whose log has gained and lost one entry with each write.
func makeLogCopy(counter uint64) versioned.Copy {
	const entryBytes, entryCount = 32, 500
	copied := makeCopy(1, counter, fmt.Sprint(counter))
	var data []byte
	for entry := counter; entry < counter+entryCount; entry++ {
		data = fmt.Appendf(data, "%*d", entryBytes, entry)
	}
	copied.Log = versioned.Log{Data: string(data), End: (counter + entryCount) * entryBytes}
	return copied
}

func TestOwnerDoesNotResendLongLog(t *testing.T) {
	client := newCluster(t, DefaultConfig()).getNode("o").client
	for counter := uint64(1); counter < 500; counter++ {
		require.NotZero(t, client.makePatch(new(makeLogCopy(counter)), new(makeLogCopy(counter+1)), versioned.Patch{}))
	}
}

// B4: a marker that was sent before the whole value does not show that the value is lost.
func TestWholeValueRestartsRetransmissionTimeout(t *testing.T) {
	c := newCluster(t, DefaultConfig())
	c.write("abc", "key", makeLargeCopy(1, 1))
	c.write("ab", "key", makeLargeCopy(1, 2))
	owner := c.getNode("o")
	owner.overwrite("key", makeLargeCopy(1, 2), makeLargeCopy(1, 3))
	c.takePackets()
	c.getNode("a").isCongested, c.getNode("b").isCongested = true, true
	c.runFor(c.config.RetransmitTimeout/2, allPackets)

	write := owner.client.writesAndLoads["key"]
	refusal := &BaseMissing{ConfigNumber: write.number, KeyVersion: KeyVersion{Key: "key", Version: write.copied.Version}}
	owner.client.handleBaseMissing(c.getNode("c").member.Incarnation, refusal)
	require.Len(t, c.takePackets(), 1)
	c.runFor(c.config.RetransmitTimeout*3/4, allPackets)
	require.Zero(t, owner.client.Stats().Retransmissions)

	c.getNode("a").isCongested = false
	c.runFor(4*c.config.RetransmitTimeout, allPackets)
	require.Equal(t, makeLargeCopy(1, 3).Version, owner.committed["key"])
}
