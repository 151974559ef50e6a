package ownerlog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// writerNode is the host and the listener of a Writer whose owner has no lease.
type writerNode struct {
	replication.Listener
	writer       *Writer
	now          time.Duration
	sent         []sentMessage
	confirmedIDs []uint64
	loadedKeys   []string
}

// newWriterNode returns member 1 of three, which are the voters of every key and the holders of its log.
func newWriterNode() *writerNode {
	n, partition, log := new(writerNode), &clustermap.Partition{ConfigNumber: 1}, clustermap.Log{ID: clustermap.LogID{Owner: 1}}
	current := &clustermap.Map{Partitions: []*clustermap.Partition{partition}}
	for index, name := range []string{"a", "b", "c"} {
		member := clustermap.Member{Incarnation: clustermap.Incarnation(index + 1), Name: name, Zone: name}
		current.Members, partition.Voters = append(current.Members, member), append(partition.Voters, member.MakeReplica())
		log.Holders = append(log.Holders, member.MakeReplica())
	}
	current.Logs = []clustermap.Log{log}
	n.writer = NewWriter(DefaultConfig(), 1, current, n, replication.NewClient(replication.DefaultConfig(), 1, current, n))
	n.writer.Listener = n
	return n
}

func (n *writerNode) Now() clock.Instant                                   { return clock.Instant{Monotonic: n.now} }
func (*writerNode) HasLease(clock.Instant) bool                            { return false }
func (*writerNode) IsCongested(clustermap.Incarnation) bool                { return false }
func (*writerNode) HasConsumed(clustermap.Incarnation, time.Duration) bool { return true }
func (n *writerNode) OnConfirmed(_ string, id uint64)                      { n.confirmedIDs = append(n.confirmedIDs, id) }

func (*writerNode) OnCommitted(string, versioned.Version) {}

func (n *writerNode) OnLoaded(key string, _ uint64, _ versioned.Copy, _ bool) {
	n.loadedKeys = append(n.loadedKeys, key)
}

func (n *writerNode) Send(to clustermap.Incarnation, _ wire.Lane, message wire.Message) {
	n.sent = append(n.sent, sentMessage{to, message})
}

// sendsConfirmationWithin runs for duration, in which nobody answers.
func (n *writerNode) sendsConfirmationWithin(duration time.Duration) bool {
	n.sent = nil
	for end := n.now + duration; n.now < end; n.now += 10 * time.Millisecond {
		n.writer.client.Tick()
		n.writer.Tick()
	}
	return slices.ContainsFunc(n.sent, func(sent sentMessage) bool { return sent.message.Kind() == replication.KindConfirmRequest })
}

// L3: the voters would refuse the stale confirmation after the record has left and returned.
func TestAnswerOfLateBatchEndsDirectConfirmation(t *testing.T) {
	const confirmationID = 7
	n := newWriterNode()
	n.writer.Confirm("key", 1, confirmationID)
	batch := n.writer.appender.open
	n.writer.SendBatch()
	log := n.writer.appender.current
	reply := &AppendReply{Log: log.id, Positions: []uint64{batch.position}}
	n.writer.Receive(log.holders[0], reply)
	n.writer.Receive(log.holders[1], reply)
	require.True(t, n.sendsConfirmationWithin(2*DefaultConfig().HedgeTimeout), "the late batch is bypassed")

	n.writer.Receive(log.holders[2], reply)

	require.Equal(t, []uint64{confirmationID}, n.confirmedIDs)
	require.False(t, n.sendsConfirmationWithin(5*time.Second))
}

// L11: a load without its entries would lose their writes.
func TestInvalidGrantFailsOnlyItsLoad(t *testing.T) {
	n := newWriterNode()
	var failedKeys []string
	n.writer.OnInvalidLoad = func(key string, _ uint64, _ error) { failedKeys = append(failedKeys, key) }
	id := n.writer.appender.current.id
	for _, load := range []struct{ key, entries string }{
		{"invalid grant", "\xff"},
		{"invalid entry", string(wire.Append(nil, &grantedEntries{{id, "\xff"}}))},
		{"valid", string(wire.Append(nil, &grantedEntries{{id, string(wire.Append(nil, &Entry{Key: "valid"}))}}))},
	} {
		n.writer.Load(load.key, 1, load.entries)
		n.writer.OnLoaded(load.key, 1, versioned.Copy{}, false)
	}

	require.Equal(t, []string{"invalid grant", "invalid entry"}, failedKeys)
	require.Equal(t, []string{"valid"}, n.loadedKeys)
}

// L2: while the voters may lack a quorum, a record has at most one whole value and MaxRecordBytes of patches, plus the newest entry.
func TestEntriesOfRecordStayBoundedWithoutVoters(t *testing.T) {
	const patchBytes = 200
	maxRecordBytes := DefaultConfig().MaxRecordBytes
	for _, valueBytes := range []int{1 << 10, 2 * maxRecordBytes} {
		n, base := newWriterNode(), versioned.Copy{}
		log := n.writer.appender.current
		for counter := range uint64(1000) {
			copied := versioned.Copy{
				Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: counter + 1}},
				Value:  strings.Repeat("x", valueBytes) + strings.Repeat(fmt.Sprint(counter%10), patchBytes),
			}
			n.writer.Commit("key", base, copied, versioned.Committed)
			batch := n.writer.appender.open
			require.NotNil(t, batch, "write %d of %d bytes is direct", counter, valueBytes)
			n.writer.appender.sendBatch(n.now)
			for _, holder := range log.holders {
				n.writer.Receive(holder, &AppendReply{Log: log.id, Positions: []uint64{batch.position}})
			}
			require.LessOrEqual(t, n.writer.records["key"].countBytes(), copied.CountBytes()+maxRecordBytes+2*patchBytes)
			base = copied
		}
	}
}

// L2: large records fill the log, and small ones then its reserve.
func TestLogHasBoundedReserveWithoutVoters(t *testing.T) {
	config, n := DefaultConfig(), newWriterNode()
	fillLog := func(valueBytes int) (logBytes int) {
		copied := versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: 1, Counter: 1}}, Value: strings.Repeat("x", valueBytes)}
		for index := range 4 * config.MaxLogBytes / valueBytes {
			n.writer.Commit(fmt.Sprint(valueBytes, ":", index), versioned.Copy{}, copied, versioned.Committed)
		}
		return n.writer.Stats().Bytes
	}
	const largeBytes, smallBytes = 5 << 20, 16 << 10

	require.InDelta(t, config.MaxLogBytes+largeBytes/2, fillLog(largeBytes), largeBytes/2)
	require.InDelta(t, 2*config.MaxLogBytes+smallBytes, fillLog(smallBytes), smallBytes)
}
