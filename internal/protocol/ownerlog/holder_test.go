package ownerlog

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// holderNode runs a Holder on a file in memory, and queues the messages that it sends.
type holderNode struct {
	*Holder
	file [][]byte
	sent []sentMessage
	now  time.Duration
	// consumedAt is the time before which its peers have handled or lost what it has sent.
	consumedAt time.Duration
}

type sentMessage struct {
	to      clustermap.Incarnation
	message wire.Message
}

func (n *holderNode) Now() clock.Instant { return clock.Instant{Monotonic: n.now} }

func (n *holderNode) Send(to clustermap.Incarnation, _ wire.Lane, message wire.Message) {
	n.sent = append(n.sent, sentMessage{to, message})
}

func (n *holderNode) HasConsumed(_ clustermap.Incarnation, sentAt time.Duration) bool {
	return sentAt < n.consumedAt
}

func (n *holderNode) start(t *testing.T, name string) {
	var err error
	n.Holder, err = NewHolder(DefaultConfig(), name, n, n.file)
	require.NoError(t, err)
}

// installEverywhere gives current to its members, and delivers their messages until none is left.
func installEverywhere(nodes map[string]*holderNode, current *clustermap.Map) {
	for _, member := range current.Members {
		nodes[member.Name].sent = nil
		nodes[member.Name].InstallMap(current, member.Incarnation)
	}
	for isBusy := true; isBusy; {
		isBusy = false
		for _, member := range current.Members {
			for sender := nodes[member.Name]; len(sender.sent) > 0; sender.sent, isBusy = sender.sent[1:], true {
				nodes[current.FindMember(sender.sent[0].to).Name].Receive(member.Incarnation, sender.sent[0].message)
			}
		}
	}
}

// L8: one zone loses power before its holders have synced a batch, and the third holder is paused.
func TestMemoryDurabilityMergesCopiesOfTwoZones(t *testing.T) {
	log, batch := clustermap.Log{ID: clustermap.LogID{Owner: 1}}, Batch{Position: 1, Payload: "entries"}
	current, nodes := &clustermap.Map{Settings: clustermap.Settings{MemoryDurability: true, LogEpoch: 1}}, map[string]*holderNode{}
	for index, name := range []string{"a1", "a2", "b1"} {
		replica := clustermap.Replica{Incarnation: clustermap.Incarnation(index + 1), Name: name, Zone: name[:1]}
		replica.Process = replica.Incarnation
		log.Holders = append(log.Holders, replica)
		current.Members, nodes[name] = append(current.Members, clustermap.Member{Incarnation: replica.Incarnation, Name: name}), new(holderNode)
		nodes[name].start(t, name)
	}
	current.Logs = []clustermap.Log{log}
	installEverywhere(nodes, current)
	for _, n := range nodes {
		n.file = append(n.file, slices.Clone(n.TakeWrite().Data))
		n.FinishWrite(nil)
		n.Receive(log.ID.Owner, &Append{Log: log.ID, Start: 1, Batch: batch})
		require.Len(t, n.sent, 1, "the acknowledgement")
	}

	nodes["a1"].start(t, "a1")
	nodes["a2"].start(t, "a2")
	current.Members = []clustermap.Member{{Incarnation: 4, Name: "a1"}, {Incarnation: 5, Name: "a2"}}
	installEverywhere(nodes, current)
	require.Empty(t, nodes["a1"].GetStatus().Tails)

	current.Members = append(current.Members, clustermap.Member{Incarnation: 6, Process: 3, Name: "b1"})
	installEverywhere(nodes, current)
	require.Equal(t, []Tail{{log.ID, []Batch{batch}}}, nodes["a1"].GetStatus().Tails)
}

// L8: all holders restart and merge their copies, and one cannot store its seal record.
func TestUnsyncedSealOfRemovedLogIsNotDoubtful(t *testing.T) {
	log := clustermap.Log{ID: clustermap.LogID{Owner: 1}}
	current, nodes := &clustermap.Map{Settings: clustermap.Settings{LogEpoch: 1}}, map[string]*holderNode{}
	for index, name := range []string{"a", "b", "c"} {
		member := clustermap.Member{Incarnation: clustermap.Incarnation(index + 1), Name: name, Zone: name}
		log.Holders = append(log.Holders, clustermap.Replica{Incarnation: member.Incarnation, Name: member.Name, Zone: member.Zone, Process: member.Incarnation})
		current.Members, nodes[name] = append(current.Members, member), new(holderNode)
		nodes[name].start(t, name)
	}
	current.Logs = []clustermap.Log{log}
	installEverywhere(nodes, current)
	for index, member := range current.Members {
		n := nodes[member.Name]
		n.file = append(n.file, slices.Clone(n.TakeWrite().Data))
		n.start(t, member.Name)
		current.Members[index].Incarnation += 3
	}
	installEverywhere(nodes, current)
	failing := nodes["a"]
	failing.TakeWrite()
	failing.FinishWrite(syscall.EIO)
	installEverywhere(nodes, current)
	require.Len(t, failing.GetStatus().Tails, 1)
	require.True(t, failing.GetStatus().HasDoubtfulCopy, "the seal record is not durable")

	current.Logs = nil
	installEverywhere(nodes, current)

	require.False(t, failing.GetStatus().HasDoubtfulCopy)
}

func TestHolderWaitsOnlyForLogsInUse(t *testing.T) {
	n, current := &holderNode{now: time.Second}, &clustermap.Map{Members: []clustermap.Member{{Incarnation: 1, Name: "a"}, {Incarnation: 2, Name: "b"}}}
	for _, member := range current.Members {
		current.Logs = append(current.Logs, clustermap.Log{ID: clustermap.LogID{Owner: member.Incarnation}, Holders: []clustermap.Replica{{Incarnation: 1, Name: "a"}}})
	}
	n.start(t, "a")
	n.InstallMap(current, 1)
	receiveAppend := func(owner clustermap.Incarnation) (writeAt time.Duration) {
		n.now += time.Microsecond
		n.Receive(owner, &Append{Log: clustermap.LogID{Owner: owner}, Batch: Batch{Position: uint64(n.now), Payload: "entries"}})
		return n.GetWriteTime()
	}
	finishWrite := func() {
		n.TakeWrite()
		n.FinishWrite(nil)
		require.Zero(t, n.GetWriteTime())
	}
	finishWrite()

	require.Zero(t, receiveAppend(2), "log 1 has had no append")
	finishWrite()
	writeAt := receiveAppend(1)
	require.Equal(t, n.now+n.config.MaxSyncDelay, writeAt)
	require.Equal(t, writeAt, receiveAppend(1), "a further append does not extend the delay")
	require.Zero(t, receiveAppend(2), "every log has an append")
	finishWrite()
	n.now += activeLogIntervals * n.config.BatchInterval
	require.Zero(t, receiveAppend(1), "log 2 is idle")
}
