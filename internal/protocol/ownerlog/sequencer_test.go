package ownerlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// newAppenders returns the two shards of an owner that has one log.
func newAppenders() (first, second *Appender) {
	config := DefaultConfig()
	config.Sequencer = NewSequencer(config, 2)
	var appenders [2]*Appender
	for index := range appenders {
		config.Shard = sharding.Assignment{Index: index, Count: len(appenders)}
		appenders[index] = NewAppender(config, &holderNode{}, discardingListener{})
		appenders[index].InstallLogs([]clustermap.Log{{Holders: make([]clustermap.Replica, 3)}})
	}
	return appenders[0], appenders[1]
}

func (a *Appender) appendRecord(partition clustermap.PartitionID, now time.Duration) *Record {
	record := &Record{Key: "key", Partition: partition}
	a.AppendWrite(record, &versioned.Copy{}, &versioned.Patch{}, now)
	return record
}

func TestStartPositionWaitsForEveryShard(t *testing.T) {
	first, second := newAppenders()
	record := first.appendRecord(0, 0)
	position := first.open.position
	sendFromSecond := func() (start uint64) {
		second.appendRecord(1, 0).ReleaseThrough(versioned.Version{})
		second.SendBatch(0)
		return second.message.Start
	}

	require.Equal(t, position, sendFromSecond(), "the batch is open")
	first.SendBatch(0)
	require.Equal(t, position, sendFromSecond(), "the entry is live")
	record.ReleaseThrough(versioned.Version{})
	first.Tick(0, 0)
	require.Greater(t, sendFromSecond(), position)
}

func TestBatchesOfAllShardsLeaveInOneRound(t *testing.T) {
	first, second := newAppenders()
	sequencer, sentAt := first.sequencer, time.Second
	first.appendRecord(0, sentAt)
	require.EqualValues(t, 0b01, sequencer.BeginRound(sentAt))
	first.SendBatch(sentAt)

	second.appendRecord(1, sentAt)
	first.appendRecord(0, sentAt)

	dueAt := sentAt + first.config.BatchInterval
	require.Equal(t, dueAt, sequencer.GetSendTime(), "another shard's batch is in flight")
	require.Zero(t, sequencer.BeginRound(dueAt-1))
	require.EqualValues(t, 0b11, sequencer.BeginRound(dueAt))
	require.Zero(t, sequencer.GetSendTime())
}

func TestSizeLimitCoversAllShards(t *testing.T) {
	first, second := newAppenders()
	first.AppendWrite(&Record{}, &versioned.Copy{Value: string(make([]byte, first.config.MaxLogBytes))}, &versioned.Patch{}, 0)
	require.False(t, second.HasCapacity())
}

func TestBarrierNamesOnlyPartitionsThatEveryShardHasReached(t *testing.T) {
	const partitionCount = 4
	first, second := newAppenders()
	first.appendRecord(0, 0)
	second.appendRecord(3, 0)

	answer := NewBarrierAnswer(BarrierRequest{End: first.sequencer.getEnd()})
	first.AnswerBarrier(answer, partitionCount)
	second.AnswerBarrier(answer, partitionCount)

	require.False(t, answer.Reply.IsReached)
	require.EqualValues(t, "\x06", answer.Reply.ReachedPartitions)
}
