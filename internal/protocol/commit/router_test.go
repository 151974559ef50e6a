package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// firstLog is the log of a new routerNode, and holders are its holders.
var (
	firstLog = clustermap.LogID{Owner: 1}
	holders  = []clustermap.Incarnation{1, 2, 3}
)

// routerNode is the host and the listener of a Router whose owner has no lease.
type routerNode struct {
	replication.Listener
	router       *Router
	now          time.Duration
	sent         []wire.Message
	confirmedIDs []uint64
	loadedKeys   []string
	commitCount  int
}

// newRouterNode returns member 1 of three, which are the voters of every key and the holders of its log.
func newRouterNode() *routerNode {
	n, partition, log := new(routerNode), &clustermap.Partition{ConfigNumber: 1}, clustermap.Log{ID: firstLog}
	current := &clustermap.Map{Partitions: []*clustermap.Partition{partition}}
	for index, name := range []string{"a", "b", "c"} {
		member := clustermap.Member{Incarnation: clustermap.Incarnation(index + 1), Name: name, Zone: name}
		current.Members, partition.Voters = append(current.Members, member), append(partition.Voters, member.MakeReplica())
		log.Holders = append(log.Holders, member.MakeReplica())
	}
	current.Logs = []clustermap.Log{log}
	n.router = NewRouter(DefaultConfig(), ownerlog.DefaultConfig(), 1, current, n, replication.NewClient(replication.DefaultConfig(), 1, current, n))
	n.router.Listener = n
	return n
}

func (n *routerNode) Now() clock.Instant                                   { return clock.Instant{Monotonic: n.now} }
func (*routerNode) HasLease(clock.Instant) bool                            { return false }
func (*routerNode) IsCongested(clustermap.Incarnation) bool                { return false }
func (*routerNode) HasConsumed(clustermap.Incarnation, time.Duration) bool { return true }
func (n *routerNode) OnConfirmed(_ string, id uint64)                      { n.confirmedIDs = append(n.confirmedIDs, id) }

func (n *routerNode) OnCommitted(string, versioned.Version) { n.commitCount++ }

func (n *routerNode) OnLoaded(key string, _ uint64, _ versioned.Copy, _ bool) {
	n.loadedKeys = append(n.loadedKeys, key)
}

// Send keeps the messages to the first holder. It copies appends, because the Appender reuses their memory.
func (n *routerNode) Send(to clustermap.Incarnation, _ wire.Lane, message wire.Message) {
	if sent, isAppend := message.(*ownerlog.Append); isAppend {
		message = new(*sent)
	}
	if to == holders[0] {
		n.sent = append(n.sent, message)
	}
}

// sendBatch sends the open batch, and returns the reply of a holder.
func (n *routerNode) sendBatch() *ownerlog.AppendReply {
	n.router.appender.SendBatch(n.now)
	return &ownerlog.AppendReply{Log: firstLog, Positions: []uint64{n.sent[len(n.sent)-1].(*ownerlog.Append).Batch.Position}}
}

// encodeGrant returns the entries of a grant whose one tail has payload.
func (n *routerNode) encodeGrant(payload string) string {
	tails := ownerlog.NewTails(sharding.Assignment{}, n.router.clusterMap, n)
	tails.HandleReport(holders[0], &ownerlog.TailReport{TailReply: ownerlog.TailReply{Log: firstLog}, Records: []ownerlog.TailRecord{{Key: "key", Payload: payload}}})
	return tails.EncodeEntries("key")
}

// sendsConfirmationWithin runs for duration, in which nobody answers.
func (n *routerNode) sendsConfirmationWithin(duration time.Duration) bool {
	n.sent = nil
	for end := n.now + duration; n.now < end; n.now += 10 * time.Millisecond {
		n.router.client.Tick()
		n.router.Tick()
	}
	return slices.ContainsFunc(n.sent, func(sent wire.Message) bool { return sent.Kind() == replication.KindConfirmRequest })
}

// L3: the voters would refuse the stale confirmation after the record has left and returned.
func TestAnswerOfLateBatchEndsDirectConfirmation(t *testing.T) {
	const confirmationID = 7
	n := newRouterNode()
	n.router.Confirm("key", 1, confirmationID)
	reply := n.sendBatch()
	n.router.HandleAppendReply(holders[0], reply)
	n.router.HandleAppendReply(holders[1], reply)
	require.True(t, n.sendsConfirmationWithin(2*ownerlog.DefaultConfig().HedgeTimeout), "the late batch is bypassed")

	n.router.HandleAppendReply(holders[2], reply)

	require.Equal(t, []uint64{confirmationID}, n.confirmedIDs)
	require.False(t, n.sendsConfirmationWithin(5*time.Second))
}

// L11: a load without its entries would lose their writes.
func TestInvalidGrantFailsOnlyItsLoad(t *testing.T) {
	n := newRouterNode()
	var failedKeys []string
	n.router.OnInvalidLoad = func(key string, _ uint64, _ error) { failedKeys = append(failedKeys, key) }
	for _, load := range []struct{ key, entries string }{
		{"invalid grant", "\xff"},
		{"invalid entry", n.encodeGrant("\xff")},
		{"valid", n.encodeGrant(string(wire.Append(nil, &ownerlog.Entry{Key: "valid"})))},
	} {
		n.router.Load(load.key, 1, load.entries, nil)
		n.router.OnLoaded(load.key, 1, versioned.Copy{}, false)
	}

	require.Equal(t, []string{"invalid grant", "invalid entry"}, failedKeys)
	require.Equal(t, []string{"valid"}, n.loadedKeys)
}

// L2: while the voters may lack a quorum, a record has at most one whole value and MaxRecordBytes of patches, plus the newest entry.
func TestEntriesOfRecordStayBoundedWithoutVoters(t *testing.T) {
	const patchBytes = 200
	maxRecordBytes := DefaultConfig().MaxRecordBytes
	for _, valueBytes := range []int{1 << 10, 2 * maxRecordBytes} {
		n, base := newRouterNode(), versioned.Copy{}
		for counter := range uint64(1000) {
			copied := versioned.Copy{
				Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: counter + 1}},
				Value:  strings.Repeat("x", valueBytes) + strings.Repeat(fmt.Sprint(counter%10), patchBytes),
			}
			n.router.Commit("key", base, copied, versioned.Committed)
			require.True(t, n.router.HasOpenBatch(), "write %d of %d bytes is direct", counter, valueBytes)
			reply := n.sendBatch()
			for _, holder := range holders {
				n.router.HandleAppendReply(holder, reply)
			}
			require.LessOrEqual(t, n.router.records["key"].countBytes(), copied.CountBytes()+maxRecordBytes+2*patchBytes)
			base = copied
		}
	}
}

// L2: large records fill the log, and small ones then its reserve.
func TestLogHasBoundedReserveWithoutVoters(t *testing.T) {
	config, n := ownerlog.DefaultConfig(), newRouterNode()
	fillLog := func(valueBytes int) (logBytes int) {
		copied := versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: 1}}, Value: strings.Repeat("x", valueBytes)}
		for index := range 4 * config.MaxLogBytes / valueBytes {
			n.router.Commit(fmt.Sprint(valueBytes, ":", index), versioned.Copy{}, copied, versioned.Committed)
		}
		return n.router.Stats().Bytes
	}
	const largeBytes, smallBytes = 5 << 20, 16 << 10

	require.InDelta(t, config.MaxLogBytes+largeBytes/2, fillLog(largeBytes), largeBytes/2)
	require.InDelta(t, 2*config.MaxLogBytes+smallBytes, fillLog(smallBytes), smallBytes)
}

// R24: the loss may have taken the log that has the record's earlier entries.
func TestFirstEntryOfDirtyRecordAfterLossIsWhole(t *testing.T) {
	n, base := newRouterNode(), versioned.Copy{}
	commitWrite := func() (entryBytes int) {
		copied := base
		copied.Version = versioned.Version{Sequence: 1, Counter: base.Version.Counter + 1}
		copied.Value = fmt.Sprint(strings.Repeat("x", 1000), copied.Version.Counter)
		entryBytes, base = n.router.Commit("key", base, copied, versioned.Committed), copied
		return entryBytes
	}
	commitWrite()
	require.Less(t, commitWrite(), 1000)
	next := *n.router.clusterMap
	next.Epoch, next.Settings.FeedResetEpoch = 1, 1
	n.router.InstallMap(&next)
	require.Greater(t, commitWrite(), 1000)
	require.Less(t, commitWrite(), 1000)
}
